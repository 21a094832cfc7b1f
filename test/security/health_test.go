//go:build linux

package security_test

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
)

func TestHealthNeedsOnlyTheRootCertificate(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 1)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(admin.exits(0, "credential", "show", "--root").Stdout)
	monitor := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	nodes := m.Nodes()
	health := func() int {
		resp, err := monitor.Get("https://" + nodes[0].Address + "/healthz")
		harness.Check(t, err)
		defer resp.Body.Close()
		return resp.StatusCode
	}
	if got := health(); got != http.StatusOK {
		t.Errorf("a healthy node answered %d", got)
	}
	nodes[1].Kill()
	nodes[2].Kill()
	if got := health(); got != http.StatusServiceUnavailable {
		t.Errorf("a node that is alone answered %d", got)
	}
}
