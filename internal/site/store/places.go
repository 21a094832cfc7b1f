package store

import (
	"context"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/recent"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// maxPlaces is how many chunks' places a node remembers, in about 8 MB.
const maxPlaces = 1 << 16

// places remembers a copy of each chunk that this node lately wrote or found.
// The node that asks whether a chunk is stored is usually the one that next reads
// it, or checks it at the gate, and each lookup would cost calls to several nodes.
//
// A pack never changes, so a place stays true. Like the index's answer, it counts
// only if the pack table agrees.
type places struct {
	mu    sync.Mutex
	known recent.Map[chunk.Name, place]
}

type place struct {
	index.Location
	id pack.ID
}

func (ps *places) noteWritten(p *packtable.Pack, entries []pack.Entry) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, e := range entries {
		ps.known.Put(e.Name, place{index.Location{Pack: p.Number, Place: e.Place}, p.ID}, 1)
	}
}

// noteFound keeps each name's last copy that is in the table.
func (ps *places) noteFound(names []chunk.Name, found located) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for i, copies := range found.copies {
		for _, c := range copies {
			if p := found.packs[c.Pack]; p != nil {
				ps.known.Put(names[i], place{c, p.ID}, 1)
			}
		}
	}
}

// recall returns the places that it knows, by their index in names.
func (ps *places) recall(names []chunk.Name) map[int]place {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	known := map[int]place{}
	for i, name := range names {
		if at, ok := ps.known.Get(name); ok {
			known[i] = at
		}
	}
	return known
}

// locateAny is locate for a caller to whom one durable copy is as good as all.
func (lc *Locator) locateAny(ctx context.Context, names []chunk.Name, exact bool, asked proof) (located, error) {
	l := lc.remembered(names)
	var rest []chunk.Name
	relied := map[packtable.Number]bool{}
	for i, copies := range l.copies {
		if copies == nil {
			rest = append(rest, names[i])
		} else if n := copies[0].Pack; !relied[n] {
			relied[n] = true
			for _, dependency := range l.packs[n].Dependencies {
				relied[dependency.Pack] = true
			}
		}
	}
	if len(rest) == 0 {
		return l, nil
	}
	found, err := lc.locateEnough(ctx, rest, exact, asked, lc.anyDurable(false))
	if err != nil {
		return located{}, err
	}
	if len(rest) <= maxPlaces/8 { // More would only push each other out.
		lc.places.noteFound(rest, found)
	}
	for i := range l.copies {
		if l.copies[i] == nil {
			l.copies[i], found.copies = found.copies[0], found.copies[1:]
		}
	}
	for number, p := range found.packs {
		if !relied[number] { // A remembered copy keeps the rows by which it was judged.
			l.packs[number] = p
		}
	}
	return l, nil
}

// remembered locates the names whose remembered copy is Durable.
func (lc *Locator) remembered(names []chunk.Name) located {
	l := located{copies: make([][]index.Location, len(names)), packs: map[packtable.Number]*packtable.Pack{}}
	known := lc.places.recall(names)
	if len(known) == 0 {
		return l
	}
	v := lc.roster.View()
	lc.group.View(func(r kv.Reader, _ consensus.Position) {
		states := map[packtable.Number]State{}
		for i, at := range known {
			p := l.load(r, at.Pack)
			if _, judged := states[at.Pack]; !judged {
				states[at.Pack] = stateOf(v, p, l.packs)
			}
			if states[at.Pack] == Durable && p.ID == at.id {
				l.copies[i] = []index.Location{at.Location}
			}
		}
	})
	return l
}

// homes returns for each name a pack in which it is whole and Durable, or zero if it finds none.
func (lc *Locator) homes(ctx context.Context, names []chunk.Name) ([]packtable.Number, error) {
	v, homes := lc.roster.View(), make([]packtable.Number, len(names))
	found, err := lc.locateAny(ctx, names, false, noProof)
	if err != nil {
		return nil, err
	}
	for i, copies := range found.copies {
		for _, c := range copies {
			// Of several copies, collection keeps the oldest.
			if p := found.packs[c.Pack]; stateOf(v, p, found.packs) == Durable && p.Dependencies == nil && (homes[i] == 0 || c.Pack < homes[i]) {
				homes[i] = c.Pack
			}
		}
	}
	return homes, nil
}
