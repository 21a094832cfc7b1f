package shard

import (
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// maxTouched bounds the files that a watch remembers. With more it has missed some.
const maxTouched = 1 << 16

// The kernel reports no change that is made through a hard link in another folder, or by another machine.
// So after longestTrust all files are looked at again.
const longestTrust = time.Hour

// watch learns from the kernel which files have been written, cut short, replaced
// or deleted. Its cost follows those changes, and not the number of files.
type watch struct {
	mu sync.Mutex
	// events is nil if the kernel won't tell.
	events *events
	// own counts this process's closes and deletions in progress, which are no news.
	own map[string]int
	// touched says of each file whether it was certainly someone else who touched it.
	touched map[string]bool
	// missed says that touched may be incomplete.
	missed bool
	// trustedSince is when take last returned an incomplete list, or else when the watch began.
	trustedSince time.Time
}

func (w *watch) start() (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.own, w.touched, w.trustedSince = map[string]int{}, map[string]bool{}, time.Now()
	w.events, err = openEvents()
	return err
}

// add watches a folder too. If it can't, it stops watching altogether, unless the fault is that of a folder which is no use anyway.
func (w *watch) add(folder string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.events == nil {
		return nil
	}
	err := w.events.add(folder)
	if errors.Is(err, fs.ErrNotExist) || vfsutil.IsDiskFault(err) {
		w.missed = true
		return nil
	} else if err != nil {
		w.events.close()
		w.events = nil
	}
	return err
}

// miss has all files looked at again.
func (w *watch) miss() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.missed = true
}

func (w *watch) active() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.events != nil
}

func (w *watch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.events != nil {
		w.events.close()
		w.events = nil
	}
}

// ignoring runs f, which closes or deletes a file, and ignores the events of that.
func (w *watch) ignoring(file string, f func() error) error {
	count := func(by int) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.drain()
		if w.own != nil {
			w.own[file] += by
			if w.own[file] == 0 {
				delete(w.own, file)
			}
		}
	}
	count(1)
	defer count(-1)
	return f()
}

// drain takes in all that the kernel has queued. An event is queued before the
// system call that caused it returns.
func (w *watch) drain() {
	if w.events == nil {
		return
	}
	complete := w.events.read(func(file string, certain bool) {
		if len(w.touched) < maxTouched {
			w.touched[file] = w.touched[file] || certain && w.own[file] == 0
		} else {
			w.missed = true
		}
	})
	w.missed = w.missed || !complete
}

// take returns the files that were touched since the last call, and whether those are all.
func (w *watch) take() (touched map[string]bool, complete bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.drain()
	touched, complete = w.touched, w.events != nil && !w.missed && time.Since(w.trustedSince) < longestTrust
	if !complete {
		w.trustedSince = time.Now()
	}
	w.touched, w.missed = map[string]bool{}, false
	return touched, complete
}
