package fetch

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

// Holders has the address of the node from which each chunk is best read.
type Holders map[chunk.Name]string

// Prepare tells a site of up to api.MaxPrepared chunks that are about to be read. It only saves time, so a failure yields no holders.
// Neither does a site beyond the LAN, where each further connection would start slowly.
func Prepare(ctx context.Context, site *client.Site, snapshot record.ID, names []chunk.Name) Holders {
	resp, err := client.Call(ctx, site, api.Prepare, &api.PrepareRequest{Snapshot: snapshot, Names: names})
	if err != nil || !site.Near() {
		return nil
	}
	holders := make(Holders, len(names))
	for addr, held := range resp.Holders {
		for _, name := range held {
			holders[name] = addr
		}
	}
	return holders
}

type holdersKey struct{}

// From returns a context in which a Source asks each chunk's holder first, if all chunks of the request have one.
func From(ctx context.Context, holders Holders) context.Context {
	return context.WithValue(ctx, holdersKey{}, holders)
}

// byHolder cuts a request into a part for each holder, or returns nil.
func byHolder(ctx context.Context, names []chunk.Name) (parts []*part) {
	holders, _ := ctx.Value(holdersKey{}).(Holders)
	byNode := map[string]*part{}
	for i, name := range names {
		node, known := holders[name]
		if !known {
			return nil
		}
		if byNode[node] == nil {
			byNode[node] = &part{node: node}
			parts = append(parts, byNode[node])
		}
		byNode[node].add(i, name)
	}
	return parts
}
