package backup

import (
	"bytes"
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/cache"
)

// maxPrefetch bounds the nodes that one stretch asks for ahead of need.
const maxPrefetch = 128

// oldNodes reads an earlier snapshot's nodes: from the cache's record of one folder, or else from the site.
type oldNodes struct {
	pass   *pass
	site   chunk.Source
	record *cache.Folder
	// top is the folder's top node, while the folder is being opened.
	top chunk.Chunk
}

// Get fails the pass if the site is unreachable. Callers treat any other
// failure as the lack of an old version.
func (o oldNodes) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	found := make([][]byte, len(names))
	var ask []chunk.Name
	for i, name := range names {
		if name == o.top.Name {
			found[i] = o.top.Data
		} else if found[i] = o.record.Node(name); found[i] == nil {
			ask = append(ask, name)
		}
	}
	if len(ask) == 0 {
		return found, nil
	}
	fetched, err := o.site.Get(ctx, ask)
	if err != nil {
		if errors.Is(err, client.ErrUnreachable) {
			o.pass.fail(err)
		}
		return nil, err
	}
	for i := range found {
		if found[i] == nil {
			found[i], fetched = fetched[0], fetched[1:]
		}
	}
	return found, nil
}

// prefetch gets the top nodes of the subfolders that the cache doesn't know as
// the base has them. After a lost cache, that is one call in place of one for each.
func (o oldNodes) prefetch(s *stretch) {
	var names []chunk.Name
	for i, was := range s.was {
		if was != nil && was.Type == manifest.Dir && (s.item[i] == nil || s.item[i].Tree != was.Tree) && len(names) < maxPrefetch {
			names = append(names, was.Tree)
		}
	}
	if found, err := o.Get(o.pass.ctx, names); err == nil && len(found) > 0 {
		s.tops = make(chunk.Map, len(names))
		for i, name := range names {
			if s.loan.Take(len(found[i])) {
				s.tops[name] = bytes.Clone(found[i]) // so as not to hold on to the whole reply
			}
		}
	}
}
