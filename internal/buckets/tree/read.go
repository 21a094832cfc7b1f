package tree

import (
	"context"
	"iter"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Versions yields what bucket.State.Versions must. It reads the top node and one node of each level before the first item.
func (s State) Versions(ctx context.Context, src chunk.Source, key, id string) iter.Seq2[Item, error] {
	return s.read(ctx, src, func(f *folders, yield func(Item, error) bool) error {
		for v, err := range versionsFrom(ctx, src, &f.versions, manifest.KeyName(key, id)) {
			if err != nil || !v.hidden() && !yield(v.item(), nil) {
				return err
			}
		}
		return nil
	})
}

// WithRemoved is Versions with the hidden folder's versions in their old places, and without delete markers.
// So each key's current object is the newest that it had. No version is null, since a key may have had several of those.
func (s State) WithRemoved(ctx context.Context, src chunk.Source, key, id string) iter.Seq2[Item, error] {
	return s.read(ctx, src, func(f *folders, yield func(Item, error) bool) error {
		var next [2]func() (*version, error, bool)
		for i, dir := range []*manifest.Entry{&f.versions, &f.removed} {
			pull, stop := iter.Pull2(versionsFrom(ctx, src, dir, manifest.KeyName(key, id)))
			defer stop()
			next[i] = pull
		}
		var waiting [2]*version
		for last := ""; ; {
			var first *version
			for i := range waiting {
				if waiting[i] == nil || waiting[i].name() == last {
					var err error
					if waiting[i], err, _ = next[i](); err != nil {
						return err
					}
				}
				if v := waiting[i]; v != nil && (first == nil || v.name() < first.name()) {
					first = v
				}
			}
			if first == nil {
				return nil
			}
			item := first.item()
			item.Null, last = false, first.name()
			if !item.DeleteMarker && !yield(item, nil) {
				return nil
			}
		}
	})
}

// read makes a sequence of a function that yields items from the folders, and returns any error.
func (s State) read(ctx context.Context, src chunk.Source, items func(*folders, func(Item, error) bool) error) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		if s.Root.IsZero() {
			return
		}
		f, err := readFolders(ctx, src, s.Root)
		if err == nil {
			err = items(f, yield)
		}
		if err != nil {
			yield(Item{}, err)
		}
	}
}

// versionsFrom yields the versions of a key list, which may not exist yet, starting at a name.
func versionsFrom(ctx context.Context, src chunk.Source, dir *manifest.Entry, from string) iter.Seq2[*version, error] {
	return func(yield func(*version, error) bool) {
		if dir.Tree.IsZero() {
			return
		}
		for e, err := range manifest.Seek(ctx, src, dir, from) {
			var v *version
			if err == nil {
				v, err = decodeVersion(e)
			}
			if !yield(v, err) || err != nil {
				return
			}
		}
	}
}
