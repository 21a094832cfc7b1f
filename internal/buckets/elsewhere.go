package buckets

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// The client of a write that was held up may have gone on at another site, whose writes take seconds or hours to arrive.
// So the keepers that are in reach are asked. One that is not can't hold the write up: a site that is cut off must take writes.

// elsewherePatience is the time that another site has to answer, beside the round trips.
const elsewherePatience = time.Second

var (
	askChanged         = rpc.Method[someKeys, lastChange]{Path: "/v1/mesh/bucket-changed", Allow: rpc.MeshNodes, MaxBytes: 4 << 20}
	askChangedAtLeader = rpc.Method[someKeys, lastChange]{Path: "/buckets/changed", Allow: rpc.SiteNodes, MaxBytes: 4 << 20}
)

// someKeys are keys of a bucket. The empty one stands for the bucket itself.
type someKeys struct {
	Bucket bucket.ID
	Keys   []string
}

// lastChange says how long Ago a client of a site last changed any of some keys, if its leader Remembers that.
type lastChange struct {
	Remembers bool
	Ago       time.Duration
}

func (s *Store) serveChanged(ctx context.Context, req *someKeys) (*lastChange, error) {
	return consensus.CallLeader(ctx, s.Group, s.Client, askChangedAtLeader, req)
}

func (s *Store) serveChangedAtLeader(_ context.Context, req *someKeys) (*lastChange, error) {
	t := s.term.Load()
	if t == nil || t.ctx.Err() != nil {
		return nil, consensus.ErrNotLeading
	}
	var last mark
	for _, key := range req.Keys {
		m, _ := t.marks.of(target{bucket: req.Bucket, key: key}.object())
		last = last.with(m)
	}
	return &lastChange{Remembers: last.changed > 0, Ago: t.age() - last.at}, nil
}

// changedElsewhere reports whether a client of another site has changed what some orders change, since their own may have left.
func (s *Store) changedElsewhere(ctx context.Context, id bucket.ID, delay bucket.Delay, orders []order) bool {
	if delay.Left.IsZero() {
		return false
	}
	req := &someKeys{Bucket: id}
	for i := range orders {
		if t, ok := orders[i].target(id); ok && t.upload == "" && !orders[i].deletesOneVersion() {
			req.Keys = append(req.Keys, t.key)
		}
	}
	var keepers []string
	s.Group.Look(func(r kv.Reader) { keepers = s.Catalog.Mesh.Keepers(r, id.Owner) })
	asked := func(site string) bool { return len(req.Keys) > 0 && slices.Contains(keepers, site) }
	for _, last := range gossip.Poll(ctx, s.panel, asked, askChanged, req) {
		if last.Remembers && last.Ago < time.Since(delay.Left) {
			return true
		}
	}
	return false
}
