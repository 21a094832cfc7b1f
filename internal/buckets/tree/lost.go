package tree

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// WithoutLost returns s without the versions in its hidden folder that need one of the lost chunks. Like Empty, that is no write.
// It calls stays for each version outside that folder that needs one, since only a client may remove those.
func WithoutLost(ctx context.Context, nodes Nodes, s State, lost map[chunk.Name]bool, stays func(bucket.Version)) (State, error) {
	f, err := readFolders(ctx, nodes, s.Root)
	if err != nil {
		return State{}, err
	}
	isLost := func(v *version) (bool, error) { return needsAny(ctx, nodes, v.content.Refs(), lost) }
	for v, err := range versionsFrom(ctx, nodes, &f.versions, "") {
		var found bool
		if err == nil {
			found, err = isLost(v)
		}
		if err != nil {
			return State{}, err
		}
		if found {
			stays(v.item().Version)
		}
	}
	return dropRemoved(ctx, nodes, s, isLost)
}

// needsAny reports whether one of the names is among refs, or below them.
func needsAny(ctx context.Context, src chunk.Source, refs []manifest.Ref, names map[chunk.Name]bool) (bool, error) {
	var below []chunk.Name
	for _, ref := range refs {
		if names[ref.Name] {
			return true, nil
		}
		if ref.Node {
			below = append(below, ref.Name)
		}
	}
	if len(below) == 0 {
		return false, nil
	}
	nodes, err := src.Get(ctx, below)
	if err != nil {
		return false, err
	}
	for _, node := range nodes {
		if node == nil { // Nothing is known of it yet.
			continue
		}
		children, err := manifest.Children(node)
		if err != nil {
			return false, err
		}
		if found, err := needsAny(ctx, src, children, names); found || err != nil {
			return found, err
		}
	}
	return false, nil
}
