package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

// Source reads the chunks of a snapshot. Callers keep each Get near 8 MiB.
func (s *Site) Source(snapshot record.ID) chunk.Source { return source{s, snapshot} }

// At returns a context in which a Source reads only the chunks of the file at path between two offsets,
// and the nodes on the way to them. That costs a site the same anywhere, and all the nodes take one round trip.
func At(ctx context.Context, path string, from, to uint64) context.Context {
	if len(path) > api.MaxPlacePath {
		return ctx
	}
	return context.WithValue(ctx, visitKey{}, &visit{place: &api.Place{Path: []byte(path), From: from, To: to}})
}

type visitKey struct{}

// visit is what the reads at one place share.
type visit struct {
	place *api.Place
	// early maps the names of nodes that came before they were asked for to their bytes.
	early sync.Map
}

type source struct {
	site     *Site
	snapshot record.ID
}

func (src source) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	v, ok := ctx.Value(visitKey{}).(*visit)
	if !ok {
		v = &visit{}
	}
	found := make(chunk.Map, len(names))
	var wanted []chunk.Name
	for _, name := range names {
		if node, ok := v.early.Load(name); ok {
			found[name] = node.([]byte)
		} else if _, repeated := found[name]; !repeated {
			found[name], wanted = nil, append(wanted, name)
		}
	}
	for batch := range slices.Chunk(wanted, api.MaxNames) {
		resp, err := Call(ctx, src.site, api.Read, &api.ReadRequest{Snapshot: src.snapshot, Names: batch, Near: src.site.Near(), Place: v.place})
		if err != nil {
			return nil, err
		}
		blocks, err := block.DecodeAll(resp.Bytes())
		if err != nil {
			return nil, fmt.Errorf("reading from site %s: %w", src.site.Name, err)
		}
		for _, b := range blocks {
			for _, c := range b.Chunks {
				if _, asked := found[c.Name]; asked {
					found[c.Name] = c.Data
				} else {
					v.early.Store(c.Name, c.Data)
				}
			}
		}
	}
	return found.Get(ctx, names)
}
