package statecopy

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/statefile"
	"github.com/meshvault/meshvault/internal/wait"
)

// A file is ahead if it has changes that the site's history lacks, as when the site went on without its disk, or from before
// its damage. Such a file is the record of that loss. It stays, and the site is not healthy, until the site has
// those changes from other sites or an operator gives them up.

// discardMethod deletes a node's files that are ahead, and returns how many.
var discardMethod = rpc.Method[rpc.Empty, int]{Path: "/store/state/discard", Allow: rpc.SiteNodes}

// Comparer reads a copy, and returns a test for whether a state has all of it that matters.
type Comparer func(context.Context, *statefile.Copy) (func(kv.Reader) bool, error)

// oldFiles judges the files that this process did not write.
type oldFiles struct {
	Config
	// ahead has the paths of those that are, in order.
	ahead atomic.Pointer[[]string]

	mu    sync.Mutex
	known map[string]*oldFile
}

// oldFile is changed only by review, but for spare.
type oldFile struct {
	end *statefile.End
	// covered, once the file has been compared, is the Comparer's test.
	covered func(kv.Reader) bool
	// spare says that the file may go. It never stops being so.
	spare atomic.Bool
}

func (o *oldFiles) at(path string) *oldFile {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.known[path] == nil {
		o.known[path] = new(oldFile)
	}
	return o.known[path]
}

// mayGo reports whether a file may be deleted once a newer one is in place.
func (o *oldFiles) mayGo(ctx context.Context, path string) bool {
	o.mu.Lock()
	f := o.known[path]
	o.mu.Unlock()
	if f != nil && f.spare.Load() {
		return true
	}
	end, err := statefile.ReadEnd(ctx, statefile.FileAt(o.FS, path), o.Secret)
	return errors.Is(err, statefile.ErrDamaged) || err == nil && o.Group.Includes(end)
}

// run looks at the files whenever the node's disks change, and for as long as one of them is in doubt. It ends each turn with looked.
func (o *oldFiles) run(ctx context.Context, looked func(context.Context)) {
	var clean []string
	for ok := true; ok; ok = wait.Sleep(ctx, lag) {
		if dirs := o.Shards.Registry.StateFolders(ctx); !slices.Equal(dirs, clean) || o.ahead.Load() != nil {
			if clean = nil; o.review(ctx, dirs) {
				clean = dirs
			}
		}
		looked(ctx)
	}
}

// review reports whether all the files in some folders may go.
func (o *oldFiles) review(ctx context.Context, dirs []string) (clean bool) {
	files, _ := statefile.FilesIn(o.FS, dirs) // Most disks have no such folder.
	files = slices.DeleteFunc(files, func(f statefile.File) bool { return o.at(f.Path).end == nil && o.mayGo(ctx, f.Path) })
	o.mu.Lock()
	maps.DeleteFunc(o.known, func(_ string, f *oldFile) bool { return f.end == nil && !f.spare.Load() })
	o.mu.Unlock()
	if len(files) == 0 {
		o.ahead.Store(nil)
		return true
	}
	if _, err := o.Group.Barrier(ctx); err != nil { // A node that lags lacks entries too.
		return false
	}
	o.publish(ctx, files)
	for _, file := range files {
		if f := o.at(file.Path); f.end != nil && f.covered == nil && !f.spare.Load() {
			f.covered = o.compare(ctx, file)
		}
	}
	return o.publish(ctx, files)
}

// publish notes which of some files are ahead, and reports whether they may all go.
func (o *oldFiles) publish(ctx context.Context, files []statefile.File) (clean bool) {
	var ahead []string
	clean = true
	for _, file := range files {
		f := o.at(file.Path)
		if f.end == nil {
			end, err := statefile.ReadEnd(ctx, file, o.Secret)
			if err != nil {
				clean = false
				continue
			}
			f.end = end
		}
		spare := f.spare.Load() || o.Group.Includes(f.end)
		if !spare && f.covered != nil {
			o.Group.Look(func(r kv.Reader) { spare = f.covered(r) })
		}
		if spare {
			f.spare.Store(true)
		} else {
			ahead = append(ahead, file.Path)
		}
	}
	if len(ahead) == 0 {
		o.ahead.Store(nil)
		return clean
	}
	o.ahead.Store(&ahead)
	return false
}

// compare reads all of a file. What damage hides is never known to be covered.
func (o *oldFiles) compare(ctx context.Context, file statefile.File) func(kv.Reader) bool {
	if c, _ := statefile.NewestOf(ctx, []statefile.File{file}, o.Secret, statefile.Stamp{}); c != nil && c.Later == nil && o.Compare != nil {
		if covered, err := o.Compare(ctx, c); err == nil {
			return covered
		}
	}
	return func(kv.Reader) bool { return false }
}

// Ahead returns this node's files that have changes which the site lacks.
func (c *Copies) Ahead() []string {
	if paths := c.own.old.ahead.Load(); paths != nil {
		return *paths
	}
	return nil
}

// AnyAhead reports whether some node has such a file, as far as this one has heard.
func (c *Copies) AnyAhead() bool {
	return len(c.Ahead()) > 0 || len(c.Roster.View().Where(hasFilesAhead)) > 0
}

func hasFilesAhead(n *roster.Node) bool { return len(n.Report.CopiesAhead) > 0 }

// AcceptLoss has the nodes that are up delete those files, and returns how many there were.
func (c *Copies) AcceptLoss(ctx context.Context) (files int, _ error) {
	for _, n := range c.Roster.Refresh(ctx).Where(hasFilesAhead) {
		if !n.Up {
			continue
		}
		count, err := discardMethod.Call(ctx, c.Client, n.Addr, &rpc.Empty{})
		if err != nil {
			return files, err
		}
		files += *count
	}
	return files, nil
}

func (c *Copies) discard(context.Context, *rpc.Empty) (*int, error) {
	ahead := c.Ahead()
	c.Log.Warn("an operator gave up the changes that only these copies of the site's state have", "files", ahead)
	return new(len(ahead)), c.Shards.Registry.PruneState(func(path string) bool { return !slices.Contains(ahead, path) })
}
