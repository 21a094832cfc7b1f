package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/host/upload"
)

// The base is chosen for speed. It may be older than the job's last snapshot, be another job's, or be from a night when a
// disk was missing. So the last saved version of what can't be read is looked for in the dataset's other snapshots too.
// A commit may name only what is in its base or was uploaded, so such a version is fetched and sent again.

// copyBatch is how many bytes of it are fetched at once.
const copyBatch = 2 << 20

// version is a saved version of what can't be read.
type version struct {
	// entry is a copy, and dir is the folder around it, or nil.
	entry, dir *manifest.Entry
	lastRead   manifest.Time
	// from is nil for the base.
	from *earlier
}

// earlier is a snapshot of the dataset.
type earlier struct {
	*record.Snapshot
	nodes          oldNodes
	ownJob, isBase bool
}

// listHistory returns the snapshots that the site has of the dataset: the job's own first, and each kind newest first.
func (p *pass) listHistory(site *client.Site, commit *api.CommitRequest) ([]*earlier, error) {
	var own, others []*earlier
	machine := p.machine()
	for info, err := range site.Snapshots(p.ctx, api.SnapshotsRequest{Host: p.Host, Dataset: p.Dataset}) {
		if errors.Is(err, client.ErrUnreachable) {
			p.fail(err)
		}
		if err != nil {
			return nil, err
		}
		if info.Snapshot.OfCloneOf(machine) { // Its files are not this machine's.
			continue
		}
		s := &earlier{Snapshot: &info.Snapshot, nodes: p.siteNodes(), ownJob: info.Snapshot.Job() == commit.Job, isBase: info.ID == commit.Base}
		if s.nodes.site = site.Source(info.ID); s.ownJob {
			own = append(own, s)
		} else {
			others = append(others, s)
		}
	}
	newestFirst := func(a, b *earlier) int { return b.Compare(a.Snapshot) }
	slices.SortFunc(own, newestFirst)
	slices.SortFunc(others, newestFirst)
	return append(own, others...), nil
}

// covers reports whether a path lies in one of the snapshot's sources.
func (s *earlier) covers(path string) bool {
	return slices.ContainsFunc(s.Paths, func(source []byte) bool {
		return strings.HasPrefix(path+"/", strings.TrimSuffix(string(source), "/")+"/")
	})
}

// earlierFolder is a folder as one snapshot has it.
type earlierFolder struct {
	once   sync.Once
	origin origin
	err    error
	finger manifest.Finger
	// mounts counts the mount points on the way to origin, which after an error is the nearest folder above.
	mounts int
}

// versionIn returns what a snapshot has under a name in f, or an error that is manifest.ErrNotFound if it has nothing.
func (f *folder) versionIn(s *earlier, name string) (version, error) {
	ctx := client.At(f.ctx, f.path.Child(name).String(), 0, 0)
	known, _ := f.earlier.LoadOrStore(s, new(earlierFolder))
	dir := known.(*earlierFolder)
	dir.once.Do(func() {
		dir.origin = origin{entry: manifest.Root(s.Root), lastRead: manifest.TimeOf(s.Time)}
		for _, step := range filter.Components(f.path.String()) {
			var e *manifest.Entry
			if e, dir.err = dir.finger.Find(ctx, s.nodes, dir.origin.entry, step); dir.err != nil {
				return
			}
			dir.origin = origin{entry: e, lastRead: dir.origin.lastReadOf(e)}
			if e.Mount {
				dir.mounts++
			}
		}
	})
	if dir.err != nil {
		return version{}, dir.err
	}
	e, err := dir.finger.Find(ctx, s.nodes, dir.origin.entry, name)
	if err != nil {
		return version{}, err
	}
	return version{entry: new(*e), dir: dir.origin.entry, lastRead: dir.origin.lastReadOf(e), from: s}, nil
}

// folderIn returns f as a snapshot has it, once versionIn has looked there.
func (f *folder) folderIn(s *earlier) *earlierFolder {
	dir, _ := f.earlier.Load(s)
	return dir.(*earlierFolder)
}

// showsDeleted reports whether a snapshot that lacks at's name proves that at has not just replaced an earlier file.
// An empty folder proves nothing, since a disk may have been missing.
func (f *folder) showsDeleted(s *earlier, at *target) bool {
	dir := f.folderIn(s).origin.entry
	return s.ownJob && at.info.BirthTime.Time().After(s.Time) && !dir.Partial && dir.Omitted == "" && dir.Carried == nil && !dir.IsEmptyDir()
}

// search is the outcome of looking for the last saved version.
type search struct {
	// version has no entry if none was found.
	version
	// unsure means that a snapshot which could not be searched may have a later one.
	unsure bool
	// givenUp means that one of the job's snapshots since then has already done without it.
	givenUp bool
}

// newestVersion looks for a later version of at than the base's, which may have no entry.
func (t *task) newestVersion(at *target, inBase version) (found search) {
	history, err := t.history()
	found.unsure = err != nil
	path := t.path.Child(at.out.Name).String()
	// Snapshots with the same Unread have omitted and carried the same, so one stands for all.
	searched := map[uint64]bool{}
	// deletedBy is the newest snapshot that shows the name's earlier files to be deleted, or nil.
	var deletedBy *earlier
	for _, s := range history {
		// Another job may exclude more, so its version of a folder is no substitute for this job's.
		outranked := found.entry != nil && (!s.Time.After(found.lastRead.Time()) || !s.ownJob && found.entry.Type == manifest.Dir)
		if outranked || searched[s.Unread] || !s.ownJob && !s.covers(path) {
			continue
		}
		v := inBase
		if !s.isBase || v.entry == nil || deletedBy != nil {
			if v, err = t.versionIn(s, at.out.Name); err != nil {
				found.unsure = found.unsure || found.entry == nil && !errors.Is(err, manifest.ErrNotFound)
				if deletedBy == nil && errors.Is(err, manifest.ErrNotFound) && t.showsDeleted(s, at) {
					deletedBy = s
				}
				continue
			}
		}
		if deletedBy != nil && v.lastRead.Time().Before(deletedBy.Time) && t.folderIn(s).mounts == t.folderIn(deletedBy).mounts {
			continue
		}
		searched[s.Unread] = s.Unread != 0 && (v.entry.Omitted != "" || v.lastRead != manifest.TimeOf(s.Time))
		if !at.canBeCarriedFrom(v.entry) {
			found.givenUp = found.givenUp || found.entry == nil && s.ownJob && v.entry.Omitted != ""
		} else if found.entry == nil || v.lastRead.Time().After(found.lastRead.Time()) {
			found.version = v
		}
	}
	if found.entry == nil && deletedBy == nil {
		found.version = inBase
	}
	return found
}

// sendAgain uploads what the trimmed entry of v has, and the base's entry lacks. That may be nil. made has the nodes of the trim.
func (p *pass) sendAgain(v version, inBase *manifest.Entry, made chunk.Map) error {
	// Diff compares folders, so each entry gets one of its own.
	wrap := func(e *manifest.Entry) (chunk.Name, error) {
		builder := manifest.NewDirBuilder(nil, keepIn(made))
		if e != nil {
			if err := builder.Add(&manifest.Entry{Name: v.entry.Name, Type: e.Type, Content: e.Content}); err != nil {
				return chunk.Name{}, err
			}
		}
		return builder.Finish()
	}
	base, baseErr := wrap(inBase)
	target, err := wrap(v.entry)
	if err := cmp.Or(baseErr, err); err != nil {
		return err
	}
	c := copier{pass: p, from: firstOf{made, v.from.nodes}}
	if inBase != nil {
		c.from = append(c.from, p.siteNodes())
	}
	if err := manifest.Diff(p.ctx, c.from, base, target, c.add); err != nil {
		return err
	}
	return c.flush()
}

func keepIn(nodes chunk.Map) func(manifest.Node) error {
	return func(node manifest.Node) error {
		nodes[node.Name] = node.Data
		return nil
	}
}

// copier uploads chunks and nodes that it fetches from the site.
type copier struct {
	*pass
	from  firstOf
	batch []manifest.Ref
	size  uint64
}

func (c *copier) add(item manifest.Item) error {
	c.batch, c.size = append(c.batch, item.Ref), c.size+cmp.Or(item.Size, chunk.MinCut) // A node's size is unknown.
	if c.size < copyBatch {
		return nil
	}
	return c.flush()
}

func (c *copier) flush() error {
	names := make([]chunk.Name, len(c.batch))
	for i, ref := range c.batch {
		names[i] = ref.Name
	}
	found, err := c.from.Get(c.ctx, names)
	if err != nil {
		return err
	}
	var data []upload.Piece
	for i, ref := range c.batch {
		switch piece := (upload.Piece{Chunk: chunk.Chunk{Name: ref.Name, Data: found[i]}}); {
		case found[i] == nil:
			return errLostAtSite
		case ref.Node:
			c.uploads.AddNode(piece)
		default:
			data = append(data, piece)
		}
	}
	c.uploads.AddData(data)
	c.batch, c.size = c.batch[:0], 0
	return nil
}

// firstOf reads each chunk from the first of its sources that has it.
type firstOf []chunk.Source

func (sources firstOf) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	found, lacking := chunk.Map{}, slices.Clone(names)
	for _, src := range sources {
		got, err := src.Get(ctx, lacking)
		if err != nil {
			return nil, err
		}
		for i, data := range got {
			found[lacking[i]] = data
		}
		lacking = slices.DeleteFunc(lacking, func(name chunk.Name) bool { return found[name] != nil })
	}
	return found.Get(ctx, names)
}
