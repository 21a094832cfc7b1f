// Package ondisks reads a site's catalog from its disks alone, with no node running. It changes nothing there.
package ondisks

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/statefile"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// catalogRows begins the keys of the catalog in a site's state, headRows those that say how much of each log it holds,
// and bucketRows those of the buckets' journals.
const catalogRows, headRows, bucketRows = "c", "cv", "b"

// ErrNoCatalog says that none of the folders has a copy of a catalog.
var ErrNoCatalog = errors.New("no copy of a site's catalog is there; name the folders that its nodes were given with --disk")

// Catalog is the newest copy of a site's catalog that some disks hold whole. Its Lineage names the
// folders that have its volumes. If its Later is set, damage hides what the site did last.
type Catalog struct {
	*statefile.Copy
	rows kv.Memory
}

// Read reads the catalog in some --disk folders of one site. secret is the one that seals the mesh's packs.
func Read(ctx context.Context, fs vfs.FS, disks []string, secret [32]byte) (*Catalog, error) {
	return read(ctx, fs, shard.StateDirs(fs, disks, ""), secret)
}

// ReadLineage is Read for the folders of one lineage on some disks.
func ReadLineage(ctx context.Context, fs vfs.FS, folders []string, secret [32]byte) (*Catalog, error) {
	var dirs []string
	for _, folder := range folders {
		if names, _ := fs.List(shard.StateDirIn(fs, folder)); len(names) > 0 { // Most disks have none.
			dirs = append(dirs, shard.StateDirIn(fs, folder))
		}
	}
	return read(ctx, fs, dirs, secret)
}

// OtherLineages yields the catalogs that the same disks hold from before the site formed afresh.
func (c *Catalog) OtherLineages(ctx context.Context, fs vfs.FS, disks []string, secret [32]byte) iter.Seq2[*Catalog, error] {
	lineageOf := func(stateDir string) string { return fs.PathBase(fs.PathDir(stateDir)) }
	dirs := map[string][]string{}
	for _, dir := range shard.StateDirs(fs, disks, "") {
		dirs[lineageOf(dir)] = append(dirs[lineageOf(dir)], dir)
	}
	delete(dirs, lineageOf(fs.PathDir(c.Path)))
	return func(yield func(*Catalog, error) bool) {
		for _, lineage := range slices.Sorted(maps.Keys(dirs)) {
			if !yield(read(ctx, fs, dirs[lineage], secret)) {
				return
			}
		}
	}
}

func read(ctx context.Context, fs vfs.FS, stateDirs []string, secret [32]byte) (*Catalog, error) {
	newest, err := statefile.Newest(ctx, fs, stateDirs, secret)
	if err != nil {
		return nil, fmt.Errorf("read the catalog on the disks: %w", err)
	} else if newest == nil {
		return nil, ErrNoCatalog
	}
	c := &Catalog{Copy: newest}
	return c, c.loadAll(ctx)
}

// loadAll reads all that the site had confirmed, and its format, on which the catalog's rules depend.
func (c *Catalog) loadAll(ctx context.Context) error {
	return c.load(ctx, catalogRows, bucketRows, kv.FormatKey)
}

func (c *Catalog) load(ctx context.Context, prefixes ...string) error {
	return c.RowsOf(ctx, prefixes, func(key, value []byte) error {
		c.rows.Set(key, value)
		return nil
	})
}

// Snapshots yields every snapshot that the site had not freed, by ID. One that is Expired was in the trash. One that is
// not Listed was on its way from another site. It is whole if the site listed it in its last seconds, which only its chunks can show.
// One that the site had hidden for its damage counts as Listed, and a copy that it had dropped does not.
func (c *Catalog) Snapshots() iter.Seq[catalog.Entry] {
	return func(yield func(catalog.Entry) bool) {
		all := c.queries()
		for e := range all.Roots(&c.rows) {
			if !e.Listed() && !e.Elsewhere() && all.Withdrawn(&c.rows, e.ID) {
				e.State = e.WithListed(true)
			}
			if !yield(e) {
				return
			}
		}
	}
}

// StandsIn is catalog.Snapshots.StandsIn.
func (c *Catalog) StandsIn(id record.ID) bool { return c.queries().StandsIn(&c.rows, id) }

// UnknownTo yields the snapshots of which a later catalog has not heard all. That one has the others, or has freed them.
func (c *Catalog) UnknownTo(later *Catalog) iter.Seq[catalog.Entry] {
	return c.Beyond(ledger.Vector(&later.rows))
}

// Beyond is UnknownTo for a catalog that has heard some records.
func (c *Catalog) Beyond(heard record.Vector) iter.Seq[catalog.Entry] {
	return func(yield func(catalog.Entry) bool) {
		all := c.queries()
		for e := range c.Snapshots() {
			if !all.BornWithin(&c.rows, e.ID, heard) && !yield(e) {
				return
			}
		}
	}
}

// Forks yields the catalogs of the same lineage that the disks hold from before the site went on without their last changes.
func (c *Catalog) Forks(ctx context.Context, fs vfs.FS, disks []string, secret [32]byte) iter.Seq2[*Catalog, error] {
	return func(yield func(*Catalog, error) bool) {
		files, _ := statefile.FilesIn(fs, shard.StateDirs(fs, disks, "")) // StateDirs has just listed them.
		for _, f := range files {
			// A file of the same term has no more than this one.
			if end, err := statefile.ReadEnd(ctx, f, secret); err != nil || end.Lineage != c.Lineage || end.Term == c.Term {
				continue
			}
			found, err := statefile.NewestOf(ctx, []statefile.File{f}, secret, statefile.Stamp{})
			fork := &Catalog{Copy: found}
			if found != nil {
				err = fork.loadAll(ctx)
			} else if err == nil {
				continue
			}
			if !yield(fork, err) {
				return
			}
		}
	}
}

func (c *Catalog) queries() *catalog.Snapshots {
	return catalog.New(members.Mesh{Site: c.Site}, nil, nil).Snapshots
}

// CompareRecords returns a test for whether a site's state has every record, and every write to a bucket, that a copy has.
func CompareRecords(ctx context.Context, of *statefile.Copy) (func(kv.Reader) bool, error) {
	c := &Catalog{Copy: of}
	if err := c.load(ctx, headRows, bucketRows); err != nil {
		return nil, err
	}
	return coverTest(&c.rows), nil
}

func coverTest(copied kv.Reader) func(kv.Reader) bool {
	had, written := record.Vector{}, lastWritesOf(copied)
	for log, head := range ledger.Heads(copied) {
		had[log] = head.Seq
	}
	return func(r kv.Reader) bool { return ledger.Vector(r).Covers(had) && written.within(r) }
}
