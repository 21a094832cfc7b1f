package restore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// Action is what became of an entry.
type Action string

// Every selected entry ends in one of these, and may also be Inexact, Unsteady or Carried.
const (
	Restored  Action = "restored"  // it was not there
	Updated   Action = "updated"   // it was there, and differed
	Unchanged Action = "unchanged" // it was there already; its metadata was put right
	Kept      Action = "kept"      // the overwrite policy protects what is there
	Deleted   Action = "deleted"   // the snapshot doesn't have it
	Omitted   Action = "omitted"   // the backup could not read it
	Failed    Action = "failed"

	// Inexact means that this user or file system can't have some of its metadata, or its type.
	Inexact Action = "inexact"
	// Unsteady means that the file changed while it was backed up.
	Unsteady Action = "unsteady"
	// Carried means that it, with all below it, is from an earlier backup. It is written only where the target has nothing.
	Carried Action = "carried"
	// Metadata means, in a dry run, that its mode, owner or attributes would change.
	Metadata Action = "metadata"
	// Noted is anything else that the user should hear of.
	Noted Action = "noted"
)

// Outcome is news of one path in the target.
type Outcome struct {
	Action Action
	// Err is the reason, for Omitted, Failed, Inexact, Carried and Noted.
	Err error

	restorer *restorer
	path     *manifest.Path
}

// Path returns where on this machine it happened.
func (o Outcome) Path() string { return o.restorer.local(o.path) }

// Summary counts outcomes.
type Summary struct {
	// Files counts everything but folders that was restored or updated.
	Files     uint64 `json:"files"`
	Dirs      uint64 `json:"dirs"`
	Unchanged uint64 `json:"unchanged"`
	Kept      uint64 `json:"kept"`
	Deleted   uint64 `json:"deleted"`
	Omitted   uint64 `json:"omitted"`
	Carried   uint64 `json:"carried"`
	Inexact   uint64 `json:"inexact"`
	Failed    uint64 `json:"failed"`
	// Displaced counts what is no folder in DisplacedFolder, which is empty if none was needed. Files and Dirs leave that folder out.
	Displaced       uint64 `json:"displaced"`
	DisplacedFolder string `json:"displaced_folder,omitempty"`
	// Bytes is how much content has been dealt with, and FetchedBytes how much
	// of it had to come from the site, before compression.
	Bytes        uint64 `json:"bytes"`
	FetchedBytes uint64 `json:"fetched_bytes"`
}

// Tally is a Summary that can be read while it grows. The zero value is ready.
type Tally struct {
	mu             sync.Mutex
	sum            Summary
	bytes, fetched atomic.Uint64
}

// Summary returns the counts so far.
func (t *Tally) Summary() Summary {
	t.mu.Lock()
	defer t.mu.Unlock()
	sum := t.sum
	sum.Bytes, sum.FetchedBytes = t.bytes.Load(), t.fetched.Load()
	return sum
}

func (s *Summary) count(action Action, typ manifest.Type) {
	switch action {
	case Restored, Updated:
		if typ == manifest.Dir {
			s.Dirs++
		} else {
			s.Files++
		}
	case Unchanged:
		s.Unchanged++
	case Kept:
		s.Kept++
	case Deleted:
		s.Deleted++
	case Omitted:
		s.Omitted++
	case Carried:
		s.Carried++
	case Inexact:
		s.Inexact++
	case Failed:
		s.Failed++
	case Unsteady, Metadata, Noted:
	}
}

// report records what became of the entry of type typ at a snapshot path.
func (r *restorer) report(path *manifest.Path, typ manifest.Type, action Action, err error) {
	if action == "" {
		return // the target itself
	}
	if r.verifying {
		switch action {
		case Restored:
			action, err = Failed, errors.New("verify: it is missing")
		case Updated:
			action, err = Failed, errors.New("verify: it differs from the snapshot")
			if r.Spared.has(path) {
				action, err = Noted, errors.New("it was there before and is kept, but differs from the snapshot's file of the same time")
			}
		case Omitted, Carried, Inexact, Unsteady, Noted:
			return // the restore has said so
		default:
		}
	}
	r.tally.mu.Lock()
	if !r.countDisplaced(path, typ, action) {
		r.tally.sum.count(action, typ)
	}
	if r.Report != nil {
		r.Report(Outcome{action, err, r, path})
	}
	r.tally.mu.Unlock()
}

// inexactError is a shortfall that is no failure: the content is right, or
// there is none, and the rest is beyond this user or file system.
type inexactError struct{ error }

func (e inexactError) Unwrap() error { return e.error }

// conclude reports action, or the error that prevented or qualifies it.
func (r *restorer) conclude(path *manifest.Path, typ manifest.Type, action Action, err error) {
	_, inexact := err.(inexactError) //nolint:errorlint // only the outermost verdict counts
	switch {
	case err == nil:
		r.report(path, typ, action, nil)
	case inexact:
		r.report(path, typ, action, nil)
		r.report(path, typ, Inexact, err)
	case dirfs.IsFull(err):
		r.abort(fmt.Errorf("%s: %w; make room and run the restore again, and it will resume", r.local(path), err))
	default:
		r.report(path, typ, Failed, err)
	}
}
