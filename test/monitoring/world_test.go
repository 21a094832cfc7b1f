//go:build linux

// Package monitoring_test checks what operators are shown of failed backups and of the night, on real processes.
package monitoring_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/cookiejar"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestMain(m *testing.M) { harness.Main(m) }

// say returns what a command prints for people.
func say(t testing.TB, site *mesh.Site, args ...string) string {
	t.Helper()
	result, err := site.Place.Run(t.Context(), site.Command(nil, append(args, "--site", site.Name)...))
	if err != nil || result.Exit != 0 {
		t.Fatalf("%q exited with %d: %v %s", args, result.Exit, err, result.Stderr)
	}
	return string(result.Stdout)
}

func contains(t testing.TB, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Fatalf("%q is missing from:\n%.9000s", part, text)
		}
	}
}

// writeNoise writes a file that does not compress, and returns its folder.
func writeNoise(t testing.TB, dir, name string, seed uint64, size int) string {
	t.Helper()
	harness.Check(t, os.MkdirAll(dir, 0o750))
	harness.Check(t, os.WriteFile(filepath.Join(dir, name), sample.Noise(seed, size), 0o600))
	return dir
}

// browse signs in at a site on loopback, and returns a function that gets a page, or the metrics.
func browse(t testing.TB, site *mesh.Site, flags ...string) (get func(page string) string) {
	t.Helper()
	dir := t.TempDir()
	say(t, site, append([]string{"credential", "export", "--out", dir}, flags...)...)
	ca, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	harness.Check(t, err)
	cert, err := tls.LoadX509KeyPair(filepath.Join(dir, "client.pem"), filepath.Join(dir, "client.pem"))
	harness.Check(t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{cert}}
	config.RootCAs.AppendCertsFromPEM(ca)
	jar, _ := cookiejar.New(nil) // It never fails.
	client := http.Client{Jar: jar, Transport: &http.Transport{TLSClientConfig: config}}
	send := func(method, address string) string {
		req, err := http.NewRequestWithContext(t.Context(), method, address, http.NoBody)
		harness.Check(t, err)
		resp, err := client.Do(req)
		harness.Check(t, err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		if err != nil || resp.StatusCode != http.StatusOK {
			t.Fatalf("%s: %s, %v: %.2000s", address, resp.Status, err, body)
		}
		return string(body)
	}
	send(http.MethodPost, strings.TrimSpace(say(t, site, append([]string{"console"}, flags...)...)))
	return func(page string) string { return send(http.MethodGet, "https://"+site.Nodes[0].Address+page) }
}
