package scan

import (
	"bufio"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/host/pool"
)

// These are bytes of memory.
const (
	// Any Listing may keep smallFolder of names, and others a run of shortRun at a time while the Lister has room.
	smallFolder, shortRun = 16 << 10, 512 << 10
	// longRun of the names beyond those are sorted at once.
	longRun = 4 << 20
	// nameCost is what a name takes besides its bytes.
	nameCost = 32
)

// Lister lists folders in order of name. Large ones are sorted through a
// temporary file, one at a time, so memory doesn't grow with their size or number.
type Lister struct {
	// TempDir holds those files. If it can't, memory does.
	TempDir string
	sorting sync.Mutex
	// Room is for the names that all open Listings keep in memory.
	Room pool.Budget
}

// Listing yields a folder's names in increasing byte order, each once.
type Listing struct {
	// runs are the sorted runs that have names left, by their first names.
	runs  []*run
	last  string
	spill *os.File
	size  int64 // of spill
	err   error
	loan  pool.Loan
}

// run is a sorted run of names, in memory or as NUL-terminated strings on disk.
type run struct {
	// names is never empty.
	names []string
	disk  *bufio.Reader
}

// List reads the folder dir, which was opened after since. After an error the Listing has the names read so far.
func (l *Lister) List(dir *File, since time.Time) *Listing {
	list := &Listing{loan: pool.Loan{From: &l.Room, Free: smallFolder}}
	readNames := dir.nameReader(since)
	// One run is sorted while the next is read.
	var sorter sync.WaitGroup
	keep := func(names []string, inMemory bool) {
		sorter.Wait()
		sortRun := func() {
			slices.Sort(names)
			if inMemory || !list.spillRun(l.TempDir, names) {
				list.Add(names)
			}
		}
		if list.err == nil {
			sorter.Go(sortRun)
		} else {
			sortRun()
		}
	}
	for list.err == nil {
		names, size := list.read(readNames, nil, shortRun)
		if list.loan.Take(size) {
			keep(names, true)
			continue
		}
		l.sorting.Lock()
		for more := true; more; more = list.err == nil {
			names, _ = list.read(readNames, names, longRun)
			keep(names, false)
			names = nil
		}
		l.sorting.Unlock()
	}
	if errors.Is(list.err, io.EOF) {
		list.err = nil
	}
	return list
}

// read appends names until they take limit bytes, and returns how many they take.
func (l *Listing) read(readNames func([]string) ([]string, error), names []string, limit int) (_ []string, size int) {
	for l.err == nil && size < limit {
		had := len(names)
		names, l.err = readNames(names)
		for _, name := range names[had:] {
			size += len(name) + nameCost
		}
	}
	return names, size
}

// Add merges sorted names into a Listing that has not been read from.
func (l *Listing) Add(names []string) {
	if len(names) > 0 {
		l.insert(&run{names: names})
	}
}

func (l *Listing) insert(r *run) {
	at, _ := slices.BinarySearchFunc(l.runs, r.names[0], func(r *run, name string) int { return strings.Compare(r.names[0], name) })
	l.runs = slices.Insert(l.runs, at, r)
}

func (l *Listing) spillRun(dir string, names []string) bool {
	if len(names) == 0 {
		return true
	}
	if l.spill == nil {
		var err error
		if l.spill, err = os.CreateTemp(dir, "names-*.tmp"); err != nil {
			return false
		}
		_ = os.Remove(l.spill.Name()) // where the system allows it, nothing outlives a crash
	}
	w := bufio.NewWriter(io.NewOffsetWriter(l.spill, l.size))
	start := l.size
	for _, name := range names[1:] {
		_, _ = w.WriteString(name) // Flush reports it
		_ = w.WriteByte(0)
		l.size += int64(len(name)) + 1
	}
	if w.Flush() != nil {
		return false
	}
	l.insert(&run{names: []string{names[0]}, disk: bufio.NewReader(io.NewSectionReader(l.spill, start, l.size-start))})
	return true
}

// Next returns up to limit further names.
func (l *Listing) Next(limit int) (names []string) {
	if l.More() {
		names = make([]string, 0, min(limit, len(l.runs)*len(l.runs[0].names)))
	}
	for l.More() && (len(names) < limit || l.runs[0].names[0] == l.last) {
		least := l.runs[0]
		// A folder that changes while it is read may list a name twice.
		if name := least.names[0]; name != l.last {
			names = append(names, name)
			l.last = name
		}
		l.runs = slices.Delete(l.runs, 0, 1)
		if l.advance(least) {
			l.insert(least)
		}
	}
	return names
}

// advance drops a run's first name, and reports whether it has more.
func (l *Listing) advance(r *run) bool {
	if r.disk != nil {
		name, err := r.disk.ReadString(0)
		if err == nil {
			r.names[0] = name[:len(name)-1]
			return true
		}
		if !errors.Is(err, io.EOF) {
			l.err = err
		}
	}
	r.names = r.names[1:]
	return len(r.names) > 0
}

// More reports whether names remain.
func (l *Listing) More() bool { return len(l.runs) > 0 }

// Close releases the Listing, and returns the error that cut it short, if any.
func (l *Listing) Close() error {
	l.loan.Return()
	if l.spill != nil {
		_ = l.spill.Close()
		_ = os.Remove(l.spill.Name())
	}
	return l.err
}
