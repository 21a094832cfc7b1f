package journal

import (
	"context"
	"fmt"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// parallelSeeks is how many places Prefetch looks up at once.
const parallelSeeks = 32

// View is a bucket in one state of the site. It has the lists of a bucket.State, and is valid as long as its reader and context.
type View struct {
	Head
	journal *Journal
	ctx     context.Context
	reader  kv.Reader
	id      bucket.ID

	versions layer[tree.Item]
	// A Draft adds to these too.
	uploads layer[bucket.Upload]
	parts   layer[Part]
	// fetched has the tree's first item from each of some places on, or nil if there is none.
	fetched map[bucket.Position]*tree.Item
	// sorted is the stretch of the stored uploads that was last put in order, or nil.
	sorted *uploadStretch
}

// View returns a bucket, which need not exist, as of r.
func (j *Journal) View(ctx context.Context, r kv.Reader, id bucket.ID) *View {
	v := &View{Head: Load(r, id), journal: j, ctx: ctx, reader: r, id: id}
	v.versions = j.overlay(r, id, &v.Head)
	return v
}

// Describe is Journal.Info.
func (v *View) Describe() (info bucket.Info, exists bool) {
	return v.journal.Info(v.reader, v.id, v.Setup)
}

// Items yields the versions from a place on.
func (v *View) Items(key, id string) iter.Seq2[tree.Item, error] {
	from := bucket.Position{Key: key, ID: id}
	if v.Shown != nil {
		return v.shownItems(from)
	}
	return v.versions.over(v.sealed(from), from, func(item tree.Item) bucket.Position { return placeOf(&item.Version) })
}

// sealed yields the tree's versions from a place on.
func (v *View) sealed(start bucket.Position) iter.Seq2[tree.Item, error] {
	return func(yield func(tree.Item, error) bool) {
		from := start
		if first, known := v.fetched[from]; known {
			if first == nil || !yield(*first, nil) {
				return
			}
			from = after(placeOf(&first.Version))
		}
		v.State.Versions(v.ctx, v.journal.nodes, from.Key, from.ID)(yield)
	}
}

// Prefetch reads the tree at many places at once, so that decisions need not wait for the disks one after another.
func (v *View) Prefetch(places map[bucket.Position]bool) {
	v.fetched = make(map[bucket.Position]*tree.Item, len(places))
	var mu sync.Mutex
	var seeks errgroup.Group
	seeks.SetLimit(parallelSeeks)
	for at := range places {
		seeks.Go(func() error {
			var first *tree.Item
			for item, err := range v.State.Versions(v.ctx, v.journal.nodes, at.Key, at.ID) {
				if err != nil {
					return err
				}
				first = &item
				break
			}
			mu.Lock()
			defer mu.Unlock()
			v.fetched[at] = first
			return nil
		})
	}
	_ = seeks.Wait() // Whoever needs the place meets the error again.
}

// ContentOf returns where the bytes of one of the view's versions are.
func (v *View) ContentOf(version *bucket.Version) (manifest.Content, error) {
	for item, err := range v.Items(version.Key, version.ID) {
		if err != nil || placeOf(&item.Version) == placeOf(version) {
			return item.Content, err
		}
		break
	}
	return manifest.Content{}, fmt.Errorf("bucket %s has no version %s of %q", v.id.Name, version.ID, version.Key)
}

// Uploads yields the uploads from a place on.
func (v *View) Uploads(key, id string) iter.Seq2[bucket.Upload, error] {
	from := bucket.Position{Key: key, ID: id}
	return v.uploads.over(v.storedUploads(from), from, uploadPlace)
}

// Upload returns one upload, or nil.
func (v *View) Upload(key, id string) *bucket.Upload {
	at := bucket.Position{Key: key, ID: id}
	if v.uploads.changes != nil {
		if c, found := v.uploads.first(at); found && c.at == at {
			return c.item
		}
	}
	if stored, found := v.uploadRow(at); found {
		return new(codeUpload(v.journal.decrypt, stored))
	}
	return nil
}

// StoredParts yields the parts of an upload from a number on.
func (v *View) StoredParts(upload string, number int) iter.Seq2[Part, error] {
	stored := rows[Part](v.reader, numbered(partsKey(v.id, upload), uint64(max(number, 0))), partsKey(v.id, upload))
	return v.parts.over(stored, partPlace(Part{Part: bucket.Part{UploadID: upload, Number: number}}), partPlace)
}
