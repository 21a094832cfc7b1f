// Package door puts S3 on a node's port, and joins it to the mesh's credentials.
//
// A request is S3's if it has an AWS signature, whatever its path, so no bucket's name is reserved.
package door

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/s3/sigv4"
	"github.com/meshvault/meshvault/internal/trust"
)

// Config is what the door needs of its node.
type Config struct {
	Node  *config.Node
	Mux   *rpc.Mux
	Store bucket.Store
	// CheckKey returns rpc.Denied for a key that has ended, and another error if the node cannot tell.
	CheckKey func(ctx context.Context, key trust.AccessKey, host string) error
	// Observe is as in s3.Config.
	Observe func(method, code string)
	Log     *slog.Logger
}

// door is an rpc.Guest.
type door struct {
	http.Handler
	own *ownCertificate // nil unless the operator has one
}

// Serve makes the Mux serve S3.
func Serve(c Config) error {
	own, err := loadCertificate(c.Node, c.Log)
	if err != nil {
		return err
	}
	c.Mux.Guest = door{s3.NewHandler(s3.Config{Store: c.Store, Keys: c.key, Authorize: c.authorize, Domains: c.Node.S3.Domains, Observe: c.Observe, Log: c.Log}), own}
	return nil
}

func (door) Claims(r *http.Request) bool { return sigv4.IsSigned(r) }

func (d door) Certificate(hello *tls.ClientHelloInfo) *tls.Certificate {
	if d.own == nil {
		return nil
	}
	return d.own.offer(hello)
}

func (c Config) key(_ context.Context, accessKey string) (s3.Key, error) {
	key := trust.AccessKey(accessKey)
	host, ok := key.Host()
	if !ok {
		return s3.Key{}, s3err.InvalidAccessKeyID
	}
	return s3.Key{Owner: host, Secret: c.Node.Credentials.SecretKey(key)}, nil
}

func (c Config) authorize(ctx context.Context, accessKey, host string) error {
	switch err := c.CheckKey(ctx, trust.AccessKey(accessKey), host); {
	case rpc.CodeOf(err) == rpc.Denied:
		return s3err.InvalidAccessKeyID.Withf("Ask an administrator for a new key: %v.", err)
	case err != nil:
		return s3err.Rebuilding.Withf("Try again later: %v.", err)
	}
	rpc.Authenticated(ctx, host)
	return nil
}
