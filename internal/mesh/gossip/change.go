package gossip

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

func (g *Gossip) beginChange(ctx context.Context, _ *rpc.Empty) (*uint64, error) {
	seen := new(uint64)
	return seen, g.config.Group.Read(ctx, func(r kv.Reader) error {
		*seen = ledger.Version(r)
		return nil
	})
}

type tryKey struct{}

// Changing wraps the handler of a call that changes a setting. It moves the request's Try to the context, for TryOf.
func Changing[Req any, P api.Changing[Req]](g *Gossip, handler func(context.Context, *Req) (*rpc.Empty, error)) func(context.Context, *Req) (*rpc.Empty, error) {
	return func(ctx context.Context, req *Req) (*rpc.Empty, error) {
		change := P(req).AsChange()
		if change.Try == nil || change.Try.Key.IsZero() {
			change.Try = &api.Try{Key: record.NewKey()}
		}
		try := settings.Try(*change.Try)
		change.Try = nil
		resp, err := handler(context.WithValue(ctx, tryKey{}, try), req)
		g.config.Group.Look(func(r kv.Reader) {
			if rpc.CodeOf(err) == rpc.NotFound && settings.TookEffect(r, try) {
				err = nil // The command itself has removed the setting.
			}
		})
		return resp, err
	}
}

// TryOf returns the try that a handler under Changing is serving, or else a new one.
func TryOf(ctx context.Context) settings.Try {
	if try, ok := ctx.Value(tryKey{}).(settings.Try); ok {
		return try
	}
	return settings.Try{Key: record.NewKey()}
}
