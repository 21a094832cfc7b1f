package front

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// likeness is what shows of an entry that can't be read, and stays when it is moved.
type likeness struct {
	name    string
	kind    manifest.Type
	modTime manifest.Time
	// child is the name of an entry of which nothing else shows. The rest then describes its folder.
	child string
}

func likenessOf(e *manifest.Entry) likeness {
	return likeness{name: e.Name, kind: e.Type, modTime: e.ModTime}
}

// nameless is what stays of an entry that is itself renamed.
func nameless(e *manifest.Entry) likeness { return likeness{kind: e.Type, modTime: e.ModTime} }

// isKnownByTime reports whether e is an unreadable folder with a time so exact that few others have it.
func isKnownByTime(e *manifest.Entry) bool {
	return e != nil && e.Type == manifest.Dir && e.Omitted != "" && e.ModTime.Nsec != 0
}

// trail is the folders from the root to an entry below it, and then that entry.
type trail []*manifest.Entry

// listed is what shows of the entry if its folder can be listed but not entered.
func (t trail) listed() likeness {
	like := likenessOf(t[len(t)-2])
	like.child = t[len(t)-1].Name
	return like
}

// arrivals are entries that can't be read, and may have been moved to where they are.
type arrivals map[likeness]bool

// mayHave reports whether an entry that has left its path may be among them.
func (a arrivals) mayHave(gone trail) bool {
	e := gone[len(gone)-1]
	return a[likenessOf(e)] || a[nameless(e)] || a[gone.listed()]
}

// unreadArrivals returns the entries that s could not read at paths that was lacks.
func (f *front) unreadArrivals(ctx context.Context, s, was *record.Snapshot) (arrivals, error) {
	arrived := arrivals{}
	var now trail
	// A time that was on an unreadable folder already is that of a line of copies, and would spare each night's snapshot.
	shared := map[likeness]bool{}
	err := f.comparePaths(ctx, was, s, func(c manifest.Change) error {
		now = append(now[:c.Path.Depth()], c.New)
		if isKnownByTime(c.Old) && len(shared) < plenty {
			shared[nameless(c.Old)] = true
		}
		if c.Old != nil || c.New.Omitted == "" || len(arrived) >= 2*plenty { // Each has up to two likenesses.
			return nil
		}
		arrived[likenessOf(c.New)] = true
		if c.New.Type == manifest.Unknown {
			arrived[now.listed()] = true
		} else if isKnownByTime(c.New) {
			arrived[nameless(c.New)] = true
		}
		return nil
	})
	for like := range shared {
		delete(arrived, like)
	}
	return arrived, err
}
