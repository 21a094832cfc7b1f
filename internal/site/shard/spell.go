package shard

import (
	"cmp"
	"errors"
	"sync"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// spell is the time since a disk last had plenty of room. Before it is seen to, that is since it was empty.
type spell struct {
	mu sync.Mutex
	// noted is what the map has, for the next start.
	now, noted spellRow
}

type spellRow struct {
	// Free is the room that the disk had then, Used its shards, and MostUsed the most that those have been since.
	Free, Used, MostUsed int64
}

// squeezed reports whether a disk has little room, and shards have taken hardly any of what has gone.
func (p *spell) squeezed(r room, used int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	plenty := min(leastKept, r.total/4)
	if r.free >= plenty {
		p.now = spellRow{r.free, used, used}
	}
	p.now.MostUsed = max(p.now.MostUsed, used)
	return r.free < plenty/2 && p.now.MostUsed-p.now.Used < cmp.Or(p.now.Free, r.total)/8
}

// news returns what to note, if it differs enough from the last note to matter.
func (p *spell) news() (row spellRow, due bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	differ := func(a, b int64) bool { return max(a-b, b-a) > p.now.Free/32 }
	due = p.now.Free > 0 && (differ(p.now.Free, p.noted.Free) || differ(p.now.Used, p.noted.Used) || differ(p.now.MostUsed, p.noted.MostUsed))
	if due {
		p.noted = p.now
	}
	return p.now, due
}

// noteSpells writes the spells to the map as they change, and so while there is still room for that.
func (s *Store) noteSpells() (err error) {
	for _, d := range s.disks.all() {
		if row, due := d.spell.news(); due {
			err = errors.Join(err, s.volumes.edit(func(e *edit) { e.set(append(key(keySpell), d.path...), kv.Encode(row)) }))
		}
	}
	return err
}

func (ds *diskSet) loadSpells(m *locations) error {
	return m.scan(key(keySpell), key(keySpell+1), func(k, value []byte) bool {
		var row spellRow
		if d := ds.at(string(k[1:])); d != nil && kv.Unmarshal(value, &row) == nil {
			d.spell.now, d.spell.noted = row, row // Nothing reads them until the store is loaded.
		}
		return true
	})
}
