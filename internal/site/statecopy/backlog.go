package statecopy

import (
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/statefile"
)

// mostBacklog bounds the memory of the changes that a file has yet to get. A file that falls further behind is begun anew.
const mostBacklog = 128 << 20

// backlog has what each of the latest entries of the log has changed.
type backlog struct {
	mu sync.Mutex
	// entries are all those after the position from.
	from    consensus.Position
	entries []entry
	size    int
	// held says that a new file may need what the present one has got.
	held bool
}

type entry struct {
	at   statefile.Stamp
	rows []statefile.Row
	size int
}

// note is a consensus.Watcher.
func (b *backlog) note(at statefile.Stamp, rows []statefile.Row) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(rows) == 0 {
		b.from, b.entries, b.size = at.Index, nil, 0
		return
	}
	e := entry{at: at, rows: rows}
	for _, row := range rows {
		e.size += row.Size()
	}
	for b.entries, b.size = append(b.entries, e), b.size+e.size; b.size > mostBacklog; {
		b.dropFirst()
	}
}

func (b *backlog) dropFirst() {
	b.from, b.size = b.entries[0].at.Index, b.size-b.entries[0].size
	b.entries[0], b.entries = entry{}, b.entries[1:]
}

// follows reports whether it has every change since a position.
func (b *backlog) follows(at consensus.Position) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.from <= at
}

// sizeAfter returns the size of the changes that it has after a position.
func (b *backlog) sizeAfter(at consensus.Position) (size int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.entries[min(max(at, b.from)-b.from, uint64(len(b.entries))):] {
		size += int64(e.size)
	}
	return size
}

// hold keeps all changes until a new file has had its first save.
func (b *backlog) hold() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.held = true
}

// saved notes that a file has the changes up to a position.
func (b *backlog) saved(at consensus.Position, first bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.held = b.held && !first; !b.held && b.from < at; {
		b.dropFirst()
	}
}

// between returns the last change to each row after one state and up to a position, and the state that they lead to.
func (b *backlog) between(after statefile.Stamp, upTo consensus.Position) (rows []statefile.Row, _ statefile.Stamp, ok bool) {
	b.mu.Lock()
	var entries []entry
	if ok = b.from <= after.Index; ok {
		entries = slices.Clone(b.entries[after.Index-b.from : upTo-b.from])
	}
	b.mu.Unlock()
	if len(entries) == 0 {
		return nil, after, ok
	}
	seen := map[string]bool{}
	for _, e := range slices.Backward(entries) {
		for _, row := range e.rows {
			if !seen[string(row.Key)] {
				seen[string(row.Key)], rows = true, append(rows, row)
			}
		}
	}
	return rows, entries[len(entries)-1].at, true
}
