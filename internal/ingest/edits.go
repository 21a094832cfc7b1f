package ingest

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
)

// editsAtOnce is how many stretches of the base are looked up at a time.
const editsAtOnce = 8

// splitRaw separates the blocks that the host has left for the site to patch or compress.
func splitRaw(req *api.UploadRequest, blocks []block.Block) (raw, ready []block.Block) {
	if len(req.Edits) == 0 || req.Local {
		return nil, blocks
	}
	for _, b := range blocks {
		b.Uncompressed = len(b.Chunks) == 1 && len(b.Encoded) > b.Size() && block.WorthCompressing(b.Chunks[0].Data)
		if b.Uncompressed {
			raw = append(raw, b)
		} else {
			ready = append(ready, b)
		}
	}
	return raw, ready
}

// provenHints returns the upload's hints that lie in its Edits. Any other might be another
// host's chunk, and the time that a patch saves would tell whether the site has that.
func (in *Service) provenHints(ctx context.Context, req *api.UploadRequest) map[chunk.Name][]chunk.Name {
	root, err := in.ownTree(ctx, req.Host, req.Base)
	if err != nil {
		return nil
	}
	own := in.chunksIn(store.Expecting(ctx, root), root, req.Edits)
	like := hintsOf(req)
	for name, bases := range like {
		like[name] = slices.DeleteFunc(slices.Clone(bases), func(base chunk.Name) bool { return !own[base] })
	}
	return like
}

// chunksIn returns the chunks in some stretches of the tree at root.
func (in *Service) chunksIn(ctx context.Context, root chunk.Name, edits []api.Stretch) map[chunk.Name]bool {
	files := map[string]func() (*manifest.Entry, error){}
	var mu sync.Mutex
	own := map[chunk.Name]bool{}
	var lookups errgroup.Group
	lookups.SetLimit(editsAtOnce)
	for _, edit := range edits {
		path := string(edit.Path)
		if files[path] == nil {
			files[path] = sync.OnceValues(func() (*manifest.Entry, error) {
				return manifest.Lookup(ctx, in.Store.Lenient.Nodes(), root, path)
			})
		}
		lookUp := files[path]
		lookups.Go(func() error {
			file, err := lookUp()
			if err != nil || file.Type != manifest.File {
				return err
			}
			count := 0
			for span, err := range manifest.Extents(ctx, in.Store.Lenient.Nodes(), file, edit.Offset, edit.Offset+edit.Length) {
				if count++; err != nil || count > api.MaxEditLength/chunk.MinCut+2 {
					return err
				}
				mu.Lock()
				own[span.Name] = true
				mu.Unlock()
			}
			return nil
		})
	}
	_ = lookups.Wait() // A failure only costs bytes.
	return own
}

func checkEdits(edits []api.Stretch) error {
	if len(edits) > api.MaxEdits || slices.ContainsFunc(edits, func(e api.Stretch) bool { return e.Length > api.MaxEditLength }) {
		return rpc.Errorf(rpc.Invalid, "an upload may name %d edited stretches of up to %d bytes", api.MaxEdits, api.MaxEditLength)
	}
	return nil
}

// takesRaw reports whether the site would rather compress a host's edited chunks itself.
// A lone site searches for no deltas, and a quota goes by the bytes as they come.
func (in *Service) takesRaw(host string) bool {
	return in.Replicator.HasPeers() && !in.Meter.HasQuota(host)
}
