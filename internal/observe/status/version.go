package status

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/zstandard"
	"github.com/meshvault/meshvault/internal/rpc"
)

// versionPatience is short, since a node that has just been paused still counts as up.
const versionPatience = 500 * time.Millisecond

var askVersion = rpc.Method[rpc.Empty, string]{Path: "/status/version", Allow: rpc.SiteNodes, MaxBytes: 64, Prompt: true}

// askDropped returns the zstd programs that a node does not use, because they have hung.
var askDropped = rpc.Method[rpc.Empty, []string]{Path: "/status/dropped", Allow: rpc.SiteNodes, MaxBytes: 64, Prompt: true}

// askNodes asks each node that runs for its version, its memory and its programs.
func (r *Reporter) askNodes(ctx context.Context, s *api.SiteStatus) {
	ctx, cancel := context.WithTimeout(ctx, versionPatience)
	defer cancel()
	var asking sync.WaitGroup
	dropped := make([]*[]string, len(s.Nodes))
	for i := range s.Nodes {
		switch n := &s.Nodes[i]; {
		case n.Name == s.AnsweredBy:
			n.Version, n.Memory = r.Version, r.memory()
			dropped[i] = new(zstandard.DroppedPrograms())
		case n.State != api.NodeDown:
			asking.Go(func() {
				if version, err := askVersion.Call(ctx, r.Client, n.Addr, nil); err == nil {
					n.Version = *version
				}
			})
			asking.Go(func() { n.Memory, _ = askMemory.Call(ctx, r.Client, n.Addr, nil) })    // Release 0.5 does not know the call.
			asking.Go(func() { dropped[i], _ = askDropped.Call(ctx, r.Client, n.Addr, nil) }) // Nor does 0.6 know this one.
		}
	}
	asking.Wait()
	for i, programs := range dropped {
		if programs != nil && len(*programs) > 0 {
			s.Warn("%s has hung at %s, so zstd files may cross whole; the node tries it again within an hour, or after a restart",
				strings.Join(*programs, " and "), s.Nodes[i].Name)
		}
	}

	var versions []string
	for _, n := range s.Nodes {
		if n.Version != "" && !slices.Contains(versions, n.Version) {
			versions = append(versions, n.Version)
		}
	}
	if len(versions) > 1 {
		s.Warn("the nodes run different versions: %s", strings.Join(versions, ", "))
	}
}
