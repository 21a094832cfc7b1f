//go:build linux

package buckets

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// fetch makes a GET that has no signature, unless its URL has one.
func fetch(t *testing.T, c *http.Client, url string) (status int, body string) {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	harness.Check(t, err)
	resp, err := c.Do(req)
	harness.Check(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	harness.Check(t, err)
	return resp.StatusCode, string(text)
}

func TestBucketsMayHaveTheNamesOfPages(t *testing.T) {
	t.Parallel()
	site := shared(t).Sites[0]
	k, node := newKey(t, site, newHost()), site.Nodes[1]
	c, browser := k.at(t, node), web(t, node, k.CA)
	keys := []string{"a//b/../c", "style.css"}
	for _, name := range []string{"metrics", "healthz", "login", "static", "hosts"} {
		c.create(name)
		for _, key := range keys {
			c.put(name, key, noise(name, 100_000))
			c.has(name, key, noise(name, 100_000))
		}
		if got := c.names(name); !slices.Equal(got, keys) {
			t.Errorf("%s lists %q", name, got)
		}
	}
	link, err := sdk.NewPresignClient(c.Client).PresignGetObject(t.Context(), &sdk.GetObjectInput{Bucket: new("static"), Key: new("style.css")})
	harness.Check(t, err)
	for url, want := range map[string]string{
		link.URL:                                         string(noise("static", 100_000)),
		"https://" + node.Address + "/healthz":           "ok",
		"https://" + node.Address + "/metrics":           "metrics need an operator's certificate",
		"https://" + node.Address + "/metrics/style.css": "<Code>AccessDenied</Code>",
	} {
		if status, body := fetch(t, browser, url); !strings.Contains(body, want) {
			t.Errorf("%s answers %d, %.200q", url, status, body)
		}
	}
}

// Without that answer, aws 2.9 misreads the connection's next response, and waits for a minute.
func TestAnEmptyUploadIsToldToContinue(t *testing.T) {
	t.Parallel()
	site := shared(t).Sites[0]
	k, node := newKey(t, site, newHost()), site.Nodes[0]
	k.at(t, node).create("logs")
	var told atomic.Bool
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(code int, _ textproto.MIMEHeader) error {
		told.Store(code == http.StatusContinue)
		return nil
	}})
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, signedPut(t, k.at(t, node), "empty").URL, nil)
	harness.Check(t, err)
	req.Header.Set("Expect", "100-continue")
	resp, err := web(t, node, k.CA).Do(req)
	harness.Check(t, err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK || !told.Load() {
		t.Errorf("the answer is %s, and a 100 came first: %v", resp.Status, told.Load())
	}
}

func TestAnAddedNodeServesBuckets(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 1})
	site := w.Sites[0]
	k := newKey(t, site, "db")
	k.at(t, site.Nodes[0]).create("logs")
	k.at(t, site.Nodes[0]).put("logs", "first", noise("first", 100_000))

	addresses, err := site.Place.FreeAddresses(1)
	harness.Check(t, err)
	added := site.NewNode(4, addresses[0])
	harness.Exits(t, 0, site, nil, "node", "add", added.Name, added.Address, "--kit", w.Kit)
	site.Nodes = append(site.Nodes, added)
	harness.Check(t, added.Start())
	k.at(t, added).has("logs", "first", noise("first", 100_000))
	harness.Eventually(t, "the new endpoint", func() bool {
		return slices.Contains(newKey(t, site, "db").Endpoints[site.Name], "https://"+added.Address)
	})
}

// certify writes a self-signed certificate and its key into a folder, and returns the certificate.
func certify(t *testing.T, dir string, names ...string) string {
	t.Helper()
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	harness.Check(t, err)
	template := &x509.Certificate{DNSNames: names, NotAfter: time.Now().Add(24 * time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, &private.PublicKey, private)
	harness.Check(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(private)
	harness.Check(t, err)
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	harness.Check(t, os.WriteFile(filepath.Join(dir, "s3.crt"), text, 0o600))
	harness.Check(t, os.WriteFile(filepath.Join(dir, "s3.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
	return string(text)
}

func TestHostStyleAndAnOperatorsCertificate(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 1})
	site, node := w.Sites[0], w.Sites[0].Nodes[0]
	dir := filepath.Join(w.Kit, "nodes", node.Name)
	own := certify(t, dir, "*.public.example")
	settings, err := os.OpenFile(filepath.Join(dir, "node.toml"), os.O_APPEND|os.O_WRONLY, 0)
	harness.Check(t, err)
	_, err = settings.WriteString("\n[s3]\ndomains = ['inner.example', 'public.example']\ncertificate = 's3.crt'\nkey = 's3.key'\n")
	harness.Check(t, err)
	harness.Check(t, settings.Close())
	node.Stop()
	harness.Heal(t, site)

	k := newKey(t, site, "db")
	under := func(domain, authority string) client {
		return k.at(t, node, once, func(o *sdk.Options) {
			o.BaseEndpoint, o.UsePathStyle, o.HTTPClient = new("https://"+domain), false, web(t, node, authority)
		})
	}
	k.at(t, node).create("logs")
	k.at(t, node).put("logs", "a/b", []byte("data"))
	under("inner.example", k.CA).await("logs", "a/b", []byte("data"))
	under("public.example", own).await("logs", "a/b", []byte("data"))
	renewed := certify(t, dir, "*.public.example")
	under("public.example", renewed).await("logs", "a/b", []byte("data"))
}

// connect makes a TLS connection to a node, for the length of the test.
func connect(t *testing.T, node *mesh.Node, authority string) *tls.Conn {
	t.Helper()
	tcp, err := dial(t.Context(), node)
	harness.Check(t, err)
	t.Cleanup(func() { _ = tcp.Close() })
	config := trusting(authority)
	config.ServerName, _, _ = strings.Cut(node.Address, ":")
	c := tls.Client(tcp, config)
	harness.Check(t, c.HandshakeContext(t.Context()))
	return c
}
