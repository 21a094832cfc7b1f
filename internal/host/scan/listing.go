package scan

import (
	"bufio"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	// Any Listing may keep a run of smallFolder names in memory, and all together extraRuns more.
	smallFolder, extraRuns = 16 << 10, 8
	// runLength is how many of the names beyond those are sorted at once.
	runLength = 64 << 10
)

// Lister lists folders in order of name. Large ones are sorted through a
// temporary file, one at a time, so memory doesn't grow with their size or number.
type Lister struct {
	// TempDir holds those files. If it can't, memory does.
	TempDir string
	sorting sync.Mutex
	// extra counts the runs that are held of extraRuns.
	extra atomic.Int32
}

// Listing yields a folder's names in increasing byte order, each once.
type Listing struct {
	// runs are the sorted runs that have names left, by their first names.
	runs  []*run
	last  string
	spill *os.File
	size  int64 // of spill
	err   error
	// extra is its share of lister.extra.
	extra  int32
	lister *Lister
}

// run is a sorted run of names, in memory or as NUL-terminated strings on disk.
type run struct {
	// names is never empty.
	names []string
	disk  *bufio.Reader
}

// List reads the folder dir. After an error the Listing has the names read so far.
func (l *Lister) List(dir *File) *Listing {
	list := &Listing{lister: l}
	names := list.read(dir, nil, smallFolder)
	// One run is sorted while the next is read.
	var sorter sync.WaitGroup
	for list.err == nil && l.lendRun() {
		list.extra++
		full := names
		sorter.Wait()
		sorter.Go(func() {
			slices.Sort(full)
			list.Add(full)
		})
		names = list.read(dir, make([]string, 0, len(full)+len(full)/8), smallFolder)
	}
	if list.err == nil {
		l.sorting.Lock()
		defer l.sorting.Unlock()
		for list.err == nil {
			full := list.read(dir, names, runLength)
			names = nil
			sorter.Wait()
			sorter.Go(func() {
				slices.Sort(full)
				if !list.spillRun(l.TempDir, full) {
					list.Add(full)
				}
			})
		}
	}
	if errors.Is(list.err, io.EOF) {
		list.err = nil
	}
	slices.Sort(names)
	sorter.Wait()
	list.Add(names)
	return list
}

func (l *Lister) lendRun() bool {
	if l.extra.Add(1) > extraRuns {
		l.extra.Add(-1)
		return false
	}
	return true
}

func (l *Listing) read(dir *File, names []string, limit int) []string {
	for l.err == nil && len(names) < limit {
		names, l.err = dir.readNames(names)
	}
	return names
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
	for len(names) < limit && l.More() {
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
	if l.extra > 0 {
		l.lister.extra.Add(-l.extra)
	}
	if l.spill != nil {
		_ = l.spill.Close()
		_ = os.Remove(l.spill.Name())
	}
	return l.err
}
