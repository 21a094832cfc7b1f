package browse

import (
	"cmp"
	"context"
	"math/bits"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// An entry counts as entryCost bytes beyond its size, which bounds how many are fetched ahead.
	entryCost = 8 << 10
	// A reader is followed once it has opened sweepAfter entries.
	sweepAfter = 8
	// Each further walk needs twice as long a run in its order, up to maxBackOff times.
	maxBackOff = 7
	// maxSwept is the largest file that is fetched ahead. A File reads ahead by itself.
	maxSwept = 8 << 20
	// maxForeseen is the cost of the files that Opened foresees at once, each of at most smallFile bytes.
	maxForeseen, smallFile = 2 << 20, 256 << 10
)

// Sweep fetches ahead of a reader that opens one entry of a tree after another.
// If they come in the order of manifest.Walk, as from tar, it walks ahead. In
// any other order, as from cp, it fetches the rest of a folder at a time.
//
// It is never further ahead than the reader has come, and a wrong guess must be
// earned back. So a reader of a few files fetches only those, and any other a
// small multiple of what it reads. It is safe for concurrent use.
type Sweep struct {
	// Src must cache, since that is where the chunks wait.
	Src  chunk.Source
	Root *manifest.Entry
	// Type is that of the entries to follow: File or Dir.
	Type manifest.Type
	// Window is shared with all others that fetch into the same cache.
	Window *Window

	mu sync.Mutex
	// earned is what the reader has opened, less what walks fetched for it in vain.
	// unspent is the same, less half of the folders that were fetched.
	earned, unspent int64
	opened          int
	// share is its part of the Window, as of the last entry opened.
	share int64
	// missed is the last path that walk had not fetched. Of those before it, inOrder
	// led up to it in the order of a walk, and inFolder were in the same folder.
	missed            string
	inOrder, inFolder int
	walk              *walkAhead
	// guesses counts the walks since the reader last rested.
	guesses int
	// fetched is the last folder that was paid for.
	fetched chunk.Name
}

// walkAhead is one guess. Sweep.mu guards it.
type walkAhead struct {
	cancel context.CancelFunc
	// waiting has each path that was fetched and not opened yet. lead is the sum of their costs.
	waiting map[string]*stop
	lead    int64
	// last is the walk's latest stop, and taken the reader's.
	last, taken *stop
	// streak counts the stops that the reader has opened without leaving one out.
	streak int
	// spent is the bytes of the manifest that the walk has read.
	spent int64
	room  chan struct{}
}

// stop is an entry that a walk has fetched.
type stop struct {
	path string
	cost int64
	// small is set for a file that may be foreseen.
	small bool
	next  *stop
}

func sweepCost(e *manifest.Entry) int64 {
	if e.Type != manifest.File || e.Size > maxSwept {
		return entryCost
	}
	return entryCost + int64(e.Size)
}

// Opened tells s that the reader has opened the entry e of a folder, at a path.
// What is fetched because of that ends with ctx.
//
// If the reader has been leaving nothing out, Opened foresees which small files
// of that folder it will read next, and returns their names. Those count as opened.
func (s *Sweep) Opened(ctx context.Context, at string, folder, e *manifest.Entry) (foreseen []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.opened++
	if s.opened >= sweepAfter && s.Type == manifest.File {
		s.share = s.Window.share(s)
	}
	if w := s.walk; w != nil && w.waiting[at] != nil {
		return s.follow(w, w.waiting[at])
	}
	s.earn(sweepCost(e))
	s.inOrder++
	if walkOrder(s.missed, at) >= 0 {
		s.inOrder = 0
	}
	s.inFolder++
	if path.Dir(at) != path.Dir(s.missed) {
		s.inFolder = 0
	}
	switch s.missed = at; {
	case s.inOrder >= sweepAfter<<min(s.guesses, maxBackOff) && s.earned > 0 && (s.walk == nil || s.earned >= s.walk.lead+s.walk.spent) && s.Window.beginWalk():
		s.abandon(s.walk)
		s.guesses++
		ctx, cancel := context.WithCancel(ctx)
		s.walk, s.inOrder = &walkAhead{cancel: cancel, waiting: map[string]*stop{}, room: make(chan struct{}, 1)}, 0
		go s.run(ctx, s.walk, at)
	case s.opened >= sweepAfter && bits.OnesCount(uint(s.inFolder)) == 1: // again each time that it has doubled
		go s.fetchFolder(ctx, folder)
	}
	return nil
}

func (s *Sweep) earn(cost int64) {
	s.earned, s.unspent = min(s.earned+cost, 2*maxAhead), min(s.unspent+cost, maxAhead/2)
}

// follow takes the stop that the reader has opened, and at most as many after it as its streak.
func (s *Sweep) follow(w *walkAhead, at *stop) (foreseen []string) {
	if w.taken == nil || w.taken.next != at {
		w.streak = 0
	}
	folder, streak, cost := path.Dir(at.path), w.streak, int64(0)
	for {
		delete(w.waiting, at.path)
		if w.taken != nil {
			w.taken.next = nil // or one stop that was left out would keep all later ones alive
		}
		w.lead, w.taken = w.lead-at.cost, at
		w.streak++
		s.earn(at.cost)
		if at = at.next; at == nil || !at.small || len(foreseen) == streak || w.waiting[at.path] == nil || path.Dir(at.path) != folder {
			break
		}
		cost += at.cost
		if cost > maxForeseen {
			break
		}
		foreseen = append(foreseen, path.Base(at.path))
	}
	// Room is announced in large steps, or the requests would be tiny.
	s.inOrder = 0
	if w.lead <= s.limit()-min(s.limit()/2, 4*batchBytes) {
		wait.Wake(w.room)
	}
	return foreseen
}

// fetchFolder fetches a folder's small entries, or none if they are more than the reader has earned.
func (s *Sweep) fetchFolder(ctx context.Context, folder *manifest.Entry) {
	s.mu.Lock()
	limit := min(2*s.unspent, s.window())
	s.mu.Unlock()
	var names []chunk.Name
	var cost int64
	for e, err := range manifest.Entries(ctx, manifest.Narrow(s.Src), folder.Tree) {
		if err != nil || cost > limit {
			return
		}
		if e.Type != s.Type {
			continue
		}
		cost += entryCost
		if !e.Tree.IsZero() {
			names = append(names, e.Tree)
		}
		for _, x := range e.Extents {
			if !x.Hole() {
				names = append(names, x.Name)
				cost += int64(x.Size)
			}
		}
	}
	s.mu.Lock()
	if s.fetched != folder.Tree {
		s.unspent, s.fetched = s.unspent-cost/2, folder.Tree
	}
	s.mu.Unlock()
	for batch := range slices.Chunk(names, batchEvents/16) {
		go s.Src.Get(ctx, batch) //nolint:errcheck // the read that needs them will try again
	}
}

func (s *Sweep) limit() int64 { return max(min(s.earned, s.window()), sweepAfter*entryCost) }

// window is how far ahead s may fetch. Folders' nodes are small, and take no share.
func (s *Sweep) window() int64 { return cmp.Or(s.share, maxAhead/8) }

// abandon ends w if it is the current walk, and charges for it.
func (s *Sweep) abandon(w *walkAhead) {
	if w != nil && w == s.walk {
		w.cancel()
		s.earned, s.walk = s.earned-w.lead-w.spent, nil
	}
}

// run walks on from after a path. Errors are left for the reader to meet.
func (s *Sweep) run(ctx context.Context, w *walkAhead, from string) {
	defer s.Window.endWalk()
	onTheWay := func(at string) bool { return at == "/" || strings.HasPrefix(from+"/", at+"/") }
	choose := func(path *manifest.Path, e *manifest.Entry) manifest.Choice {
		switch at := path.String(); {
		case e.Type != manifest.Dir && (e.Type != s.Type || e.Size == 0): // Nobody reads an empty file.
			return manifest.Skip
		case !onTheWay(at) && walkOrder(at, from) < 0:
			return manifest.Skip
		case e.Type == manifest.File && e.Size > maxSwept:
			return manifest.Show
		}
		return manifest.Open
	}
	var names []chunk.Name
	var size uint64
	flush := func() {
		if len(names) > 0 {
			go s.Src.Get(ctx, names) //nolint:errcheck // the read that needs them will try again
		}
		names, size = nil, 0
	}
	defer flush()
	_ = manifest.Walk(ctx, manifest.Narrow(countingSource{s, w}), "/", s.Root, choose, func(ev manifest.Event) error {
		for _, x := range ev.Extents {
			if !x.Hole() {
				names = append(names, x.Name)
				size += x.Size
			}
		}
		if size >= batchBytes || len(names) >= batchEvents/2 {
			flush()
		}
		if ev.Kind != manifest.Enter || ev.Entry.Type != s.Type || onTheWay(ev.Path.String()) {
			return nil
		}
		for !s.admit(w, ev) {
			flush()
			select {
			case <-w.room:
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(readerIdle):
				s.mu.Lock()
				s.abandon(w) // which frees the walk's memory
				s.guesses = 0
				s.mu.Unlock()
			}
		}
		return nil
	})
}

// admit counts an entry as fetched ahead, if the walk is not too far ahead already.
func (s *Sweep) admit(w *walkAhead, ev manifest.Event) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	path := ev.Path.String()
	cost := sweepCost(ev.Entry) + int64(max(0, len(path)-entryCost))
	if w.lead > 0 && w.lead+cost > s.limit() {
		return false
	}
	at := &stop{path: path, cost: cost, small: s.Type == manifest.File && ev.Entry.Size <= smallFile}
	if w.last != nil {
		w.last.next = at
	}
	w.waiting[path], w.last, w.lead = at, at, w.lead+cost
	return true
}

// countingSource is the source of a walk's nodes, which counts them against it.
type countingSource struct {
	sweep *Sweep
	walk  *walkAhead
}

func (c countingSource) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	nodes, err := c.sweep.Src.Get(ctx, names)
	c.sweep.mu.Lock()
	defer c.sweep.mu.Unlock()
	for _, node := range nodes {
		c.walk.spent += int64(len(node))
	}
	return nodes, err
}
