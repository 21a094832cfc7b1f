package fetch

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

// A request to a distant site is cut into shares of at least minShare names.
const shares, minShare = 2, 8

// Source reads a snapshot from a site. If that is distant, each request goes over
// several connections, since a new one needs a round trip to double its rate.
func Source(site *client.Site, snapshot record.ID) chunk.Source {
	return spread(site.Source(snapshot), site.Distant)
}

// part is some of a request's names, their places in it, and the node to ask first, if any.
type part struct {
	node   string
	names  []chunk.Name
	places []int
}

func (p *part) add(place int, name chunk.Name) {
	p.names, p.places = append(p.names, name), append(p.places, place)
}

func evenly(names []chunk.Name) (parts []*part) {
	n := max(1, min(shares, len(names)/minShare))
	for range n {
		parts = append(parts, &part{})
	}
	for i, name := range names {
		parts[i*n/len(names)].add(i, name)
	}
	return parts
}

func spread(src chunk.Source, distant func() bool) chunk.Source {
	return sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		parts := byHolder(ctx, names)
		if parts == nil && distant() {
			parts = evenly(names)
		} else if parts == nil {
			return src.Get(ctx, names)
		}
		return inParts(len(names), parts, func(p *part) ([][]byte, error) { return src.Get(client.Preferring(ctx, p.node), p.names) })
	})
}

// inParts gets the parts of a request for so many names, all at once.
func inParts(names int, parts []*part, get func(*part) ([][]byte, error)) ([][]byte, error) {
	data := make([][]byte, names)
	var group errgroup.Group
	for _, p := range parts {
		group.Go(func() error {
			got, err := get(p)
			for i, bytes := range got {
				data[p.places[i]] = bytes
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return data, nil
}
