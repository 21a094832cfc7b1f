package verify

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
	"github.com/meshvault/meshvault/internal/trust"
)

type nameSet = map[chunk.Name]bool

const (
	// lookupBatch is how many names go to the index at once.
	lookupBatch = 8192
	// readBatch is the bytes of chunks that a check reads at once.
	readBatch = 8 << 20
	// A damaged snapshot's record names at most mostPaths, each cut to longestPath.
	mostPaths, longestPath = 20, 1024
	// mostNamed bounds the snapshots of one walk whose files are named.
	mostNamed = 10_000
)

// missing returns those of the chunks of data that the site can't supply, and counts what it reads.
func (t *task) missing(ctx context.Context, refs []manifest.Ref) (nameSet, error) {
	refs = slices.DeleteFunc(slices.Clone(refs), func(r manifest.Ref) bool {
		// A node has been read already, and has no size if that failed.
		return r.Node && r.Size > 0 || t.depth == readAll && t.memo.IsWhole(r.Name, false)
	})
	missing, toRead := nameSet{}, []manifest.Ref(nil)
	for batch := range slices.Chunk(refs, lookupBatch) {
		presence, err := t.Store.Conclusive.Have(ctx, treewalk.Names(batch), t.Group.Applied())
		if err != nil {
			return nil, err
		}
		for i, p := range presence {
			t.result.Absent = t.result.Absent || p.State == store.Absent
			_, listed := missing[batch[i].Name]
			missing[batch[i].Name] = p.State == store.Absent
			if !listed && p.State != store.Absent && (t.depth == readAll || t.depth == readWeak && p.State == store.Weak) {
				toRead = append(toRead, batch[i])
			}
		}
	}
	for len(toRead) > 0 {
		n, size := 0, uint64(0)
		for ; n < min(len(toRead), lookupBatch) && size < readBatch; n++ {
			size += toRead[n].Size
		}
		t.pacer.Spend(ctx, int(size), pace.PerByteRead)
		found, err := t.Store.Conclusive.Get(ctx, treewalk.Names(toRead[:n]))
		if err != nil {
			return nil, err
		}
		for i, data := range found {
			t.result.Read += uint64(len(data))
			if data == nil {
				missing[toRead[i].Name] = true
			} else if t.depth == readAll {
				t.memo.NoteRead(toRead[i].Name)
			}
		}
		toRead = toRead[n:]
	}
	return missing, nil
}

// casualties names the first few files of a snapshot that lack data.
type casualties struct {
	Paths []string
	More  bool
	// Sealed takes the place of Paths in the site's state, except in what earlier releases have stored.
	Sealed []byte `cbor:",omitempty"`
}

func (c casualties) seal(sealer trust.Sealer) casualties {
	return casualties{More: c.More, Sealed: sealer.Seal(kv.Encode(c.Paths))}
}

func (c casualties) open(sealer trust.Sealer) casualties {
	if c.Sealed != nil {
		if text, err := sealer.Open(c.Sealed); err != nil || kv.Unmarshal(text, &c.Paths) != nil {
			return casualties{More: true}
		}
	}
	return c
}

var errEnough = errors.New("enough files are named")

func (c *casualties) add(path string) error {
	path = path[:min(len(path), longestPath)]
	if !utf8.ValidString(path) {
		path = strconv.Quote(path)
	}
	switch {
	case slices.Contains(c.Paths, path):
	case len(c.Paths) == mostPaths:
		c.More = true
		return errEnough
	default:
		c.Paths = append(c.Paths, path)
	}
	return nil
}

// casualtiesOf names what is missing from a broken tree. It opens no subtree that is known to be whole.
func casualtiesOf(ctx context.Context, w *treewalk.Walker, tree chunk.Name) (c casualties, err error) {
	var refs []manifest.Ref
	var paths []*manifest.Path
	flush := func() error {
		missing, err := w.Visit(ctx, refs)
		for i := 0; i < len(refs) && err == nil; i++ {
			if missing[refs[i].Name] {
				err = c.add(paths[i].String())
			}
		}
		refs, paths = refs[:0], paths[:0]
		return err
	}
	choose := func(_ *manifest.Path, e *manifest.Entry) manifest.Choice {
		if !e.Tree.IsZero() && w.Memo.IsWhole(e.Tree, true) {
			return manifest.Skip
		}
		return manifest.Open
	}
	err = manifest.Walk(ctx, w.Source, "/", manifest.Root(tree), choose, func(ev manifest.Event) error {
		if ev.Kind == manifest.Fault {
			return c.add(ev.Path.String())
		}
		for _, x := range ev.Extents {
			if !x.Hole() {
				refs = append(refs, manifest.Ref{Name: x.Name, Size: x.Size})
				paths = append(paths, ev.Path)
			}
		}
		if len(refs) < lookupBatch {
			return nil
		}
		return flush()
	})
	if err == nil {
		err = flush()
	}
	slices.Sort(c.Paths)
	if errors.Is(err, errEnough) {
		err = nil
	}
	return c, err
}
