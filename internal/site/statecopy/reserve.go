package statecopy

import (
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/statefile"
)

// Each copy has a reserve on its disk, so that a site can record deletes after another program has filled the disks.

// OnReserve reports whether too few copies could take a change but for their reserves.
func (c *Copies) OnReserve() bool {
	return tooFewTake(c.Roster.View(), func(n *roster.Node) bool { return n.Report.Space.Overrun && n.Report.Space.Reserve == 0 })
}

// topUp renews a file's reserve once an eighth of it has gone. freed is the reserve of the file that this one has
// just replaced. Beyond that it takes only free room, so that collection keeps its own. The caller holds o.writing.
func (o *ownCopy) topUp(f *file, freed int64) error {
	want, has := o.Shards.Registry.StateReserve(f.dir), f.Reserved()
	if has >= want-want/8 {
		return nil
	}
	if want = min(want, has+freed+o.Shards.Registry.FreeAt(f.dir)); want <= has {
		return nil
	}
	return f.Reserve(want, func(_ bool, work func() error) error { return o.Shards.Registry.InTurn(o.life, f.dir, work) })
}

// releaseReserves frees the reserves of the files in a folder, to make room for a new one. The node must have none that it can add to.
func (o *ownCopy) releaseReserves(home string) {
	files, _ := statefile.FilesIn(o.FS, []string{home}) // Most disks have no such folder.
	for _, f := range files {
		o.complain("can't free the reserve of an old copy of the site's state", o.Shards.Registry.InTurn(o.life, home, func() error {
			return statefile.ReleaseReserve(o.FS, f.Path)
		}))
	}
}
