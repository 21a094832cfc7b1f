package door

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/meshvault/meshvault/internal/config"
)

// rereadAfter is how long a renewed certificate may go unnoticed.
const rereadAfter = 5 * time.Second

// ownCertificate is the operator's certificate, as its files last held it.
type ownCertificate struct {
	file, keyFile string
	log           *slog.Logger
	rereading     rate.Sometimes
	current       atomic.Pointer[tls.Certificate]
}

// loadCertificate returns nil if node.toml names no certificate.
func loadCertificate(node *config.Node, log *slog.Logger) (*ownCertificate, error) {
	if node.S3.Certificate == "" {
		return nil, nil
	}
	resolve := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(node.Dir, path)
	}
	c := &ownCertificate{file: resolve(node.S3.Certificate), keyFile: resolve(node.S3.Key), log: log, rereading: rate.Sometimes{Interval: rereadAfter}}
	return c, c.read()
}

func (c *ownCertificate) read() error {
	pair, err := tls.LoadX509KeyPair(c.file, c.keyFile)
	if err != nil {
		return fmt.Errorf("the certificate %s for S3: %w", c.file, err)
	}
	c.current.Store(&pair)
	return nil
}

// offer returns the certificate if it covers the name or the address that the client has dialled, and otherwise nil.
// So the endpoints that `bucket key` prints go on working with the mesh's root.
func (c *ownCertificate) offer(hello *tls.ClientHelloInfo) *tls.Certificate {
	c.rereading.Do(func() {
		if err := c.read(); err != nil {
			c.log.Warn("keeping the certificate that was read before", "error", err)
		}
	})
	name := hello.ServerName
	if name == "" {
		name, _, _ = net.SplitHostPort(hello.Conn.LocalAddr().String()) // Without a name, nothing is covered.
	}
	if pair := c.current.Load(); pair.Leaf.VerifyHostname(name) == nil {
		return pair
	}
	return nil
}
