// Package door puts S3 on a node's port, and joins it to the mesh's credentials.
//
// A request is S3's if it has an AWS signature, whatever its path, so no bucket's name is reserved.
package door

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/s3/sigv4"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/trust"
)

// Config is what the door needs of its node.
type Config struct {
	Node  *config.Node
	Mux   *rpc.Mux
	Store bucket.Store
	// Group and Client find and reach a node that can answer while this one can't.
	Group  *consensus.Group
	Client *rpc.Client
	// CatchUp is access.Service.CatchUp.
	CatchUp func(context.Context) error
	// Observe is as in s3.Config.
	Observe func(method, code string)
	Log     *slog.Logger
}

// door is an rpc.Door.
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
	c.Mux.Door = door{s3.NewHandler(s3.Config{
		Store: c.Store, Keys: c.key, Authorize: c.authorize, Recheck: c.admit, Domains: c.Node.S3.Domains, Relayed: isRelayed,
		Memory: c.Mux.Memory.Pool(budget.S3Requests), Waited: rpc.Waited, Observe: c.Observe, Log: c.Log,
		Connection: rpc.DoorConnection[s3.Connection],
	}), own}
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

// authorize makes the key's holder the rpc.Caller, whom the leader admits once more when it decides a change.
func (c Config) authorize(ctx context.Context, accessKey, host string) (context.Context, error) {
	if err := c.catchUpOrRelay(ctx, host); err != nil {
		return nil, err
	}
	ctx = rpc.WithCaller(ctx, trust.Identity{Role: trust.BucketKey, Name: host, Key: trust.AccessKey(accessKey).Fingerprint()})
	if err := c.admit(ctx); err != nil {
		return nil, err
	}
	rpc.Authenticated(ctx, host)
	return ctx, nil
}

func (c Config) admit(ctx context.Context) error {
	return content.ExplainAdmission(c.Mux.AdmitDoor(rpc.Caller(ctx)))
}
