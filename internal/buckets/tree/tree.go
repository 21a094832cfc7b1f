// Package tree stores a bucket's whole state as a manifest and a few fields of a snapshot's record.
// It does no I/O beyond reading and emitting manifest nodes. docs/formats/bucket.md specifies the bytes.
//
// Each write has a number, which is a record.Dot. Whatever a write adds has a life, named by that number.
// The invariants:
//
//   - No two writes to a bucket have the same number, and the numbers of one log increase.
//   - A state that includes a write includes all that the write's site showed before it.
//   - A state has the lives that its writes began, less those that they ended. So [Merge] needs no
//     tombstones, and states with the same writes show the same bucket, however they were merged.
//   - A removed version moves to a hidden folder, which only [Empty] shrinks.
package tree

import (
	"context"
	"fmt"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// State is a bucket after some writes. It is small, and can be stored as CBOR.
// The zero value is a bucket that has never been written. No function changes a State that it is given.
type State struct {
	// Root is the top node of the manifest.
	Root   chunk.Name `cbor:"1,keyasint,omitzero"`
	Writes Writes     `cbor:"2,keyasint"`
	// Setups are the lives of the bucket itself. Info and Exists say what they amount to.
	Setups []Setup `cbor:"3,keyasint,omitempty"`
	Totals Totals  `cbor:"4,keyasint"`
}

// Totals count what a state has, so that nobody needs to walk its tree.
type Totals struct {
	// Versions includes delete markers. Objects and Bytes are those of the other versions.
	Versions int64 `cbor:"1,keyasint,omitempty"`
	Objects  int64 `cbor:"2,keyasint,omitempty"`
	Bytes    int64 `cbor:"3,keyasint,omitempty"`
	// Named counts the versions that are not null, and Locked those that have a lock, in force or not.
	Named  int64 `cbor:"4,keyasint,omitempty"`
	Locked int64 `cbor:"5,keyasint,omitempty"`
	// Removed and RemovedBytes are those of the hidden folder.
	Removed      int64 `cbor:"6,keyasint,omitempty"`
	RemovedBytes int64 `cbor:"7,keyasint,omitempty"`
}

// count adds a version n times, where n is 1 or -1. The version may be nil.
func (t *Totals) count(v *version, n int64) {
	if v == nil || v.hidden() {
		return
	}
	t.Versions += n
	if !v.DeleteMarker {
		t.Objects += n
		t.Bytes += n * int64(v.content.Size)
	}
	if !v.null() {
		t.Named += n
	}
	if v.locked() {
		t.Locked += n
	}
}

// countRemoved is count for the hidden folder.
func (t *Totals) countRemoved(v *version, n int64) {
	if v != nil {
		t.Removed += n
		t.RemovedBytes += n * int64(v.content.Size)
	}
}

// folders are the three directories below a state's Root.
type folders struct{ logs, removed, versions manifest.Entry }

// all returns them in order of name.
func (f *folders) all() []*manifest.Entry { return []*manifest.Entry{&f.logs, &f.removed, &f.versions} }

func namedFolders() *folders {
	dir := func(name string) manifest.Entry { return manifest.Entry{Name: name, Type: manifest.Dir, Mode: 0o700} }
	return &folders{dir("logs"), dir("removed"), dir("versions")}
}

func readFolders(ctx context.Context, src chunk.Source, root chunk.Name) (*folders, error) {
	f := namedFolders()
	var finger manifest.Finger
	for _, dir := range f.all() {
		found, err := finger.Find(ctx, src, manifest.Root(root), dir.Name)
		if err != nil {
			return nil, fmt.Errorf("folder %s of a bucket: %w", dir.Name, err)
		}
		*dir = *found
	}
	return f, nil
}

// write emits the top node, and returns its name.
func (f *folders) write(emit manifest.Emit) (chunk.Name, error) {
	b := manifest.NewDirBuilder(nil, emit)
	for _, dir := range f.all() {
		if err := b.Add(dir); err != nil {
			return chunk.Name{}, err
		}
	}
	return b.Finish()
}

// editKeys applies edits, in order of name, to a key list that may not exist yet.
func editKeys(ctx context.Context, src chunk.Source, dir *manifest.Entry, edits []manifest.Edit, emit manifest.Emit) (err error) {
	if !dir.Tree.IsZero() {
		if len(edits) > 0 {
			dir.Tree, err = manifest.EditDir(ctx, src, dir, edits, emit)
		}
		return err
	}
	b := manifest.NewKeyListBuilder(nil, emit)
	for _, edit := range edits {
		if edit.Entry == nil {
			continue
		}
		if err := b.Add(edit.Entry); err != nil {
			return err
		}
	}
	dir.Tree, err = b.Finish()
	return err
}
