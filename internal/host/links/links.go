// Package links pairs the later names of hard-linked files with their first,
// during one walk of a snapshot and in bounded memory.
package links

import (
	"fmt"
	"maps"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// inMemory is how many files may wait for further names before they go to disk.
const inMemory = 50_000

// First is the first name of a file.
type First struct {
	Path *manifest.Path
	// done is closed once outcome is set.
	done    chan struct{}
	outcome string

	print manifest.Fingerprint
}

// Finish says what became of the first name, in words that hold no NUL.
func (f *First) Finish(outcome string) {
	f.outcome = outcome
	close(f.done)
}

// Outcome waits for Finish, and returns what it was given.
func (f *First) Outcome() string {
	<-f.done
	return f.outcome
}

func (f *First) finished() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

// Table holds every file that has several names, since a folder that is in a snapshot
// twice gives one more names than it had links. The zero value is ready.
// It is not safe for concurrent use, but a First is.
type Table struct {
	recent map[uint64]*First
	// added counts the files since the last spill.
	added int
	older spill
}

// Join returns the first name of e's file, and whether that is an earlier one than e.
// If it is e itself, the caller must Finish it. It is nil if e shares its file with no other.
func (t *Table) Join(path *manifest.Path, e *manifest.Entry) (first *First, earlier bool, err error) {
	if e.Link == 0 {
		return nil, false, nil
	}
	if first = t.recent[e.Link]; first == nil {
		if first, err = t.older.find(e.Link); err != nil {
			return nil, false, fmt.Errorf("read the list of hard links: %w", err)
		}
	}
	switch {
	case first == nil:
		first = &First{Path: path, done: make(chan struct{}), print: e.Fingerprint()}
		t.add(e.Link, first)
		return first, false, nil
	case first.print != e.Fingerprint():
		return nil, false, nil // A file that changed between the reading of two names is two files.
	}
	return first, true, nil
}

func (t *Table) add(link uint64, first *First) {
	if t.recent == nil {
		t.recent = map[uint64]*First{}
	}
	t.added++
	if t.added >= inMemory && len(t.recent) >= inMemory {
		// What can't be written stays in memory.
		t.added = 0
		maps.DeleteFunc(t.recent, func(link uint64, f *First) bool { return f.finished() && t.older.put(link, f) == nil })
	}
	t.recent[link] = first
}

// Close removes the table's temporary file.
func (t *Table) Close() { t.older.close() }
