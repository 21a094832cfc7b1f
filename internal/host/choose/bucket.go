package choose

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/text"
)

// showObjects gives a bucket's snapshot a tree in which its objects have their keys as paths. The caller will read below s.Folder.
func (s *Chosen) showObjects(ctx context.Context, below string, notify func(string, ...any)) error {
	state := tree.State{Root: s.Snapshot.Root}
	list := state.Files
	if strings.HasPrefix(path.Join(s.Folder, below)+"/", "/"+tree.AllVersions+"/") {
		list = state.OwnFiles
	}
	files, err := list(ctx, s.Src)
	if err != nil {
		return fmt.Errorf("reading the keys of %s: %w; what is left of them is under /%s", s.ID.Short(), err, tree.AllVersions)
	}
	if files.Odd > 0 {
		notify("warning: /%s has %s whose key can't be a path", tree.OddKeys, text.Count(files.Odd, "object"))
	}
	s.Snapshot.Root, s.Src = files.Root, fetch.Chain{files.Nodes, s.Src}
	s.nodesTo = func(context.Context, string, manifest.Depth) chunk.Map { return nil } // No site knows these paths.
	return nil
}
