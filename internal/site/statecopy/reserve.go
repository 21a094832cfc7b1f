package statecopy

import (
	"context"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/statefile"
)

// Each copy has a reserve on its disk, so that a site can record deletes after another program has filled the disks.
// A copy that misses one change can take no later one. So deletes are refused before they would use the reserve up.
// They leave room for the new base that a restart needs, and a share for the operator's commands and for collection.

// operatorsShare says that one part in so many of the reserve for changes is not for deletes.
const operatorsShare = 4

// roomPerByte is how much room a byte of deletes needs. It takes one in the copy and one in the next base,
// and the third allows for a low estimate of their size.
const roomPerByte = 3

// OnReserve reports whether too few copies could take a change but for their reserves.
func (c *Copies) OnReserve() bool {
	return tooFewTake(c.Roster.View(), func(n *roster.Node) bool { return n.Report.Space.Overrun && n.Report.Space.Reserve == 0 })
}

// AdmitDeletes reports whether the copies have room for deletes that take so many bytes of them, beside
// those that any node is making. If so, the caller must call done once the deletes are settled or have failed.
func (c *Copies) AdmitDeletes(ctx context.Context, bytes int64) (done func(), ok bool) {
	// The reports that follow reflect all that was done before this. So of two nodes that ask at once, at least one sees the other's deletes.
	admitted := c.admitted.Add(bytes)
	v := c.Roster.Refresh(ctx)
	for _, n := range v.Nodes {
		if n.Up && n.ID != c.Group.Self().ID {
			admitted += n.Report.Deleting
		}
	}
	short := func(n *roster.Node) bool {
		return refusesCopy(n) || n.Report.RoomForDeletes != nil && *n.Report.RoomForDeletes < admitted*roomPerByte
	}
	if tooFewTake(v, short) || c.Refused(ctx) {
		c.admitted.Add(-bytes)
		return nil, false
	}
	return func() { c.admitted.Add(-bytes) }, true
}

// Deleting returns the bytes of the deletes that this node is asking for or has admitted, and that are not done.
func (c *Copies) Deleting() int64 { return c.admitted.Load() }

// RoomForDeletes returns how many more bytes of deletes this node's copy takes, or nil if it has no copy.
func (c *Copies) RoomForDeletes() *int64 {
	o := c.own
	o.mu.Lock()
	if o.present == nil {
		o.mu.Unlock()
		return nil
	}
	dir, room := o.present.dir, o.present.room-o.present.nextBase-o.changes.sizeAfter(o.present.at.Index)
	o.mu.Unlock()
	return new(room + o.Shards.Registry.UnusedAt(dir) - o.Shards.Registry.StateReserve(dir)/operatorsShare)
}

// Lend has put store so many bytes on the disk of a folder, in room that it takes from the copy's reserve. It leaves
// half of the operator's share, with which what the deletes have freed can still be forgotten and collected.
func (c *Copies) Lend(ctx context.Context, bytes int64, put func(dir string) error) error {
	o := c.own
	select {
	case o.writing <- struct{}{}:
		defer func() { <-o.writing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	o.mu.Lock()
	f := o.present
	o.mu.Unlock()
	if room := c.RoomForDeletes(); f == nil || room == nil || *room+o.Shards.Registry.StateReserve(f.dir)/operatorsShare/2 < bytes {
		return shard.ErrFull
	}
	reserved := f.Room()
	defer func() {
		o.reserve(f, min(reserved, f.Room()+o.Shards.Registry.UnusedAt(f.dir)))
		o.topUp(f, 0)
	}()
	if err := f.Release(o.turnAt(f)); err != nil {
		return fmt.Errorf("%w: %w", shard.ErrFull, err)
	}
	return put(f.dir)
}

// topUp renews a file's reserve once an eighth of that for changes has gone. freed is what earlier files have just given
// up on its disk. Beyond that it takes only free room, so that collection keeps its own. Nobody else may be using the file.
func (o *ownCopy) topUp(f *file, freed int64) {
	forChanges := o.Shards.Registry.StateReserve(f.dir)
	if want := f.NextBase() + forChanges; f.Room() < want-forChanges/8 {
		o.reserve(f, min(want, f.Room()+freed+o.Shards.Registry.FreeAt(f.dir)))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	f.room, f.nextBase = f.Room(), f.NextBase()
}

func (o *ownCopy) turnAt(f *file) statefile.Turn {
	return func(_ bool, work func() error) error { return o.Shards.Registry.InTurn(o.life, f.dir, work) }
}

func (o *ownCopy) reserve(f *file, room int64) {
	if err := f.Reserve(room, o.turnAt(f)); err != nil { // Some file systems can't allocate ahead. A full disk then refuses deletes too.
		o.Log.Debug("can't reserve room for the copy of the site's state", "error", err)
	}
}

// freeing returns how much space some work gives up in one of the node's folders for copies.
func (o *ownCopy) freeing(home string, work func()) int64 {
	space := func() int64 {
		measured := make(chan int64, 1)
		if o.Shards.Registry.InTurn(o.life, home, func() error { measured <- statefile.SpaceIn(o.FS, home); return nil }) != nil {
			return 0
		}
		return <-measured
	}
	before := space()
	work()
	return max(before-space(), 0)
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

// fitsBeside reports whether some disk has room for a file that replaces one which still works.
func (o *ownCopy) fitsBeside(nextBase int64, homes []string) bool {
	return slices.ContainsFunc(homes, func(dir string) bool { return o.Shards.Registry.UnusedAt(dir) > statefile.SpaceFor(nextBase) })
}
