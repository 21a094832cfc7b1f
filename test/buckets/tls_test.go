//go:build linux

package buckets

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/test/harness"
)

func TestOnlyS3IsServedOverTLS12(t *testing.T) {
	t.Parallel()
	site := shared(t).Sites[0]
	k, node := newKey(t, site, newHost()), site.Nodes[0]
	old := web(t, node, k.CA)
	config := old.Transport.(*http.Transport).TLSClientConfig
	config.MaxVersion = tls.VersionTLS12
	config.ServerName, _, _ = strings.Cut(node.Address, ":")
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		t.Error("the node asks for a certificate, which TLS 1.2 sends in the clear")
		return &tls.Certificate{}, nil
	}
	if status, body := fetch(t, old, "https://"+node.Address+"/login"); status != http.StatusForbidden || !strings.Contains(body, "<Code>AccessDenied<") {
		t.Errorf("the console answers %d: %.200s", status, body)
	}
	c := k.at(t, node, func(o *sdk.Options) { o.HTTPClient = old })
	c.create("repo")
	c.put("repo", "base", noise("old", 3<<20))
	c.has("repo", "base", noise("old", 3<<20))

	for name, change := range map[string]func(*tls.Config){
		"the mesh's own protocol": func(c *tls.Config) { c.NextProtos = []string{"meshvault/4", "http/1.1"} },
		"a cipher in CBC mode":    func(c *tls.Config) { c.CipherSuites = []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA} },
		"TLS 1.1":                 func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS11, tls.VersionTLS11 },
	} {
		tcp, err := dial(t.Context(), node)
		harness.Check(t, err)
		weak := config.Clone()
		change(weak)
		if tls.Client(tcp, weak).HandshakeContext(t.Context()) == nil {
			t.Error("the node accepts", name)
		}
		harness.Check(t, tcp.Close())
	}
}
