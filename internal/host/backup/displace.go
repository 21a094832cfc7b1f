package backup

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/filter"
)

// A name has room for one file, and nothing tells whether the one that had it was deleted or has moved. So when a
// second look finds a newcomer under a saved name, the earlier entry goes into the snapshot's folder of displaced entries.
// That folder is built from the bottom up, along with the folders that the second look amends, so it takes no memory for its size.

const (
	// maxNamedDisplaced bounds the displaced paths that a backup names.
	maxNamedDisplaced = 10
	// displacedDepth is how much deeper an entry lies once it is displaced.
	displacedDepth = 2
)

// generations builds the displaced entries of one folder. Each name that is added again goes into the next generation.
// That happens if a folder loses its name in the same second look as something inside it.
type generations struct {
	*pass
	builders []*manifest.DirBuilder
	// last is the latest name, and uses counts the generations that have it.
	last string
	uses int
}

// add takes the entries in order of name.
func (g *generations) add(e *manifest.Entry) {
	if e.Name != g.last {
		g.last, g.uses = e.Name, 0
	}
	if g.uses == len(g.builders) {
		g.builders = append(g.builders, manifest.NewDirBuilder(nil, g.send))
	}
	err := g.builders[g.uses].Add(e)
	if errors.Is(err, manifest.ErrTooLarge) {
		e.Xattrs = acl.Essential(e.Xattrs)
		err = g.builders[g.uses].Add(e)
	}
	if g.uses++; err != nil {
		g.fail(err)
	}
}

// finish returns the tree of each generation.
func (g *generations) finish() (trees []chunk.Name) {
	for _, builder := range g.builders {
		tree, err := builder.Finish()
		if err != nil {
			g.fail(err)
		}
		trees = append(trees, tree)
	}
	return trees
}

// wayToDisplaced returns a made-up folder. It admits only the backup's user, because it can't tell who could enter the real one.
func wayToDisplaced(name string, tree chunk.Name) *manifest.Entry {
	return &manifest.Entry{
		Name: name, Type: manifest.Dir, Mode: 0o700, Partial: true, Content: manifest.Content{Tree: tree},
		UID: uint32(max(0, os.Geteuid())), GID: uint32(max(0, os.Getegid())),
	}
}

// displace keeps the entry that has lost a name to another, unless the snapshot would lack nothing without it.
// was is what the base has under that name, or nil.
func (m *merger) displace(loser, winner *saved, was *manifest.Entry) {
	m.readBack(m.spill.load(loser))
	m.readBack(m.spill.load(winner))
	loser.spilled, winner.spilled = nil, nil
	m.uncount(&loser.Entry, loser.record, was)
	switch wasRead := loser.Omitted == "" || loser.Type == manifest.Dir && !loser.IsEmptyDir(); {
	case !wasRead || loser.SameData(&winner.Entry):
	case m.isNearlyTooDeep.Load():
		m.report(Omitted, m.path, loser.Name, fmt.Sprintf(
			"another file took this name during the backup, and a snapshot that is over %d folders deep can't keep both", manifest.MaxDepth-displacedDepth))
	default:
		m.displaced.add(&loser.Entry)
		if m.counts.Displaced.Add(1) <= maxNamedDisplaced || m.Verbose {
			m.report(Notice, m.path, loser.Name, "another file took this name during the backup, so the snapshot keeps both, one as displaced")
		}
	}
}

// addDisplaced puts the generations of all second looks into root.
func (p *pass) addDisplaced(root *saved, trees []chunk.Name) error {
	builder := manifest.NewDirBuilder(nil, p.send)
	digits := len(strconv.Itoa(len(trees)))
	for i, tree := range trees {
		if err := builder.Add(wayToDisplaced(fmt.Sprintf("%0*d", digits, i+1), tree)); err != nil {
			return err
		}
	}
	tree, err := builder.Finish()
	if err != nil {
		return err
	}
	written, err := p.draft.Written()
	if err != nil {
		return cacheUnreadable(err)
	}
	nodes := written.Folder(root.record)
	defer nodes.Close()
	folder := wayToDisplaced("", tree)
	folder.ModTime = manifest.TimeOf(p.began) // An archive leaves out a made-up folder, and this one must guard the rest.
	root.Tree, err = manifest.AddDisplaced(p.ctx, nodes, root.Tree, *folder, func(node manifest.Node) error {
		node.Like = nil // Those nodes are not of the base.
		return p.send(node)
	})
	return err
}

// uncount takes an entry that has lost its name out of the counts. was is what the base has in its place, if that is known.
func (p *pass) uncount(e *manifest.Entry, record cache.Ref, was *manifest.Entry) {
	c := p.counts
	switch {
	case e.Carried != nil:
		if size, err := p.trim(p.siteNodes(), p.send, new(*e), filter.Cursor{}, true); err == nil {
			c.addCarried(carriedSize{-size.files, -size.bytes, -size.changed})
		}
	case e.Type == manifest.Dir:
		decrement(&c.Folders)
		written, err := p.draft.Written() // This second look may have saved or amended the folder.
		if err != nil {
			return
		}
		items := written.Folder(record)
		defer items.Close()
		for inside, err := range manifest.Entries(p.ctx, manifest.Narrowest(items), e.Tree) {
			if err == nil {
				p.uncount(inside, folderOf(items.Seek(inside.Name)), nil)
			}
		}
	case e.Type == manifest.File && e.Omitted == "":
		decrement(&c.Files)
		c.Bytes.Add(-e.Size)
		if e.Changed {
			decrement(&c.Changed)
		}
		switch {
		case was == nil:
			decrement(&c.New, &c.Unchanged, &c.Modified)
		case was.SameData(e):
			decrement(&c.Unchanged)
		default:
			decrement(&c.Modified)
		}
	}
}

// decrement lowers the first of the counters that is not zero.
func decrement(counters ...*atomic.Uint64) {
	for _, counter := range counters {
		for n := counter.Load(); n > 0; n = counter.Load() {
			if counter.CompareAndSwap(n, n-1) {
				return
			}
		}
	}
}
