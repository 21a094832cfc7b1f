package gate

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

const (
	// nodesAtOnce is how many nodes of one level of a file's tree are read together.
	nodesAtOnce = 64
	// sentFor is how long the bytes that a client has sent need no new check for rot. A backup's new packs count as long.
	sentFor = time.Hour
)

// File is content that is in no tree yet, such as an object on its way into a bucket's journal.
type File struct {
	manifest.Content
	// Sent is when a client began to send the bytes, if the site stored or inspected each chunk as it came.
	Sent time.Time
	// Parts, if the file was joined from others, have all of its bytes.
	Parts []File
}

// IsOld reports whether Confirm will look for rot under the file, which takes as long as the disks need.
func (f File) IsOld() bool { return len(oldRefs([]File{f})) > 0 }

// oldRefs returns the contents that no client has just sent.
func oldRefs(files []File) (refs []manifest.Ref) {
	for _, f := range files {
		if len(f.Parts) > 0 {
			refs = append(refs, oldRefs(f.Parts)...)
		} else if clock.Now().Sub(f.Sent).Abs() > sentFor {
			refs = append(refs, f.Refs()...)
		}
	}
	return refs
}

// CheckFiles is Check for files. This node must have applied the writes of their chunks. The Proof has no Root.
func (g *Gate) CheckFiles(ctx context.Context, files []File) (*Proof, error) {
	c := &checker{Gate: g, at: g.group.Applied(), packs: map[packtable.Number]bool{}}
	c.Check = Check{FromHost: true, Found: func(manifest.Item, bool) error { return nil }}
	var refs []manifest.Ref
	for _, f := range files {
		refs = append(refs, f.Refs()...)
	}
	err := descend(ctx, c, refs, func(ref manifest.Ref) error {
		if c.batch = append(c.batch, manifest.Item{Ref: ref}); len(c.batch) < lookupBatch {
			return nil
		}
		return c.flush(ctx)
	})
	if errors.Is(err, errNodeGone) {
		return nil, nil
	} else if err == nil {
		err = c.flush(ctx)
	}
	if err != nil || c.incomplete {
		return nil, err
	}
	return &Proof{At: c.at, Packs: slices.Sorted(maps.Keys(c.packs)), old: oldRefs(files)}, nil
}

var errNodeGone = rpc.Errorf(rpc.Busy, "the list of a file's chunks can't be read now")

// descend visits refs, and all that is below those that are nodes.
func descend(ctx context.Context, source chunk.Source, refs []manifest.Ref, visit func(manifest.Ref) error) error {
	var nodes []chunk.Name
	for _, ref := range refs {
		if err := visit(ref); err != nil {
			return err
		}
		if ref.Node {
			nodes = append(nodes, ref.Name)
		}
	}
	for names := range slices.Chunk(nodes, nodesAtOnce) {
		found, err := source.Get(ctx, names)
		if err != nil {
			return err
		}
		for _, node := range found {
			if node == nil {
				return errNodeGone
			}
			children, err := manifest.Children(node)
			if err != nil {
				return rpc.Errorf(rpc.Invalid, "%w", err)
			}
			if err := descend(ctx, source, children, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// Present has propose put the claim that a tree of host is whole into an entry of the site's log, once the nodes that
// hold the data have answered. It calls propose again, with a renewed claim, if that returns ErrOvertaken and the proof still holds.
func (g *Gate) Present(ctx context.Context, host string, proof *Proof, propose func(Claim) error) error {
	if err := g.mayTakeBackups(); err != nil {
		return err
	}
	return g.PresentConfirmed(ctx, host, proof, propose)
}

// PresentConfirmed is Present for data that the site has confirmed already. A retired site and old machines must still hand that over.
func (g *Gate) PresentConfirmed(ctx context.Context, host string, proof *Proof, propose func(Claim) error) error {
	return g.present(ctx, host, proof, func(use *packtable.Use) error {
		v, err := g.store.Health.Witnesses(ctx, func(v *roster.View) bool { return g.keepsSpares(v, proof) })
		if err != nil {
			return err
		}
		c, err := g.claim(v, proof, use)
		if err != nil {
			return err
		}
		return propose(c)
	})
}

// Accept must be called by a command that makes a claim's chunks a root for collection, before it writes anything.
// It returns ErrOvertaken if they may no longer be safe.
func (u Rules) Accept(tx kv.Tx, c Claim) error {
	if !u.stands(tx, c) {
		return ErrOvertaken
	}
	u.recordUse(tx, c)
	return nil
}

// Copied returns the tree of the newest snapshot of the same job that another site lists too, or zero. Rot in that costs only a fetch.
func (g *Gate) Copied(ctx context.Context, s *record.Snapshot) chunk.Name {
	return g.copiedElsewhere(ctx, Reuse{Snapshot: s}, false).Snapshot.Root
}
