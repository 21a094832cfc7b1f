package catalog

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/format/cursor"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// stored is all that the catalog knows of one snapshot.
type stored struct {
	_       struct{} `cbor:",toarray"`
	Encoded []byte
	// Lives is never empty: the snapshot is freed with its last life.
	Lives []life
	// Claims holds each site's last word on whether it lists the snapshot, by name.
	Claims []claim

	// The rest is this site's own view.

	// Listed means that the gate has found every chunk durable here.
	Listed bool
	// PendingSeq is not zero exactly while the snapshot is unexpired, and neither Listed nor a seal that is skipped.
	// That leaves out its elsewhereBit, which is set in the trash too.
	PendingSeq uint64
	// Arrived is State.Elapsed when this site heard of the snapshot, and
	// Undeleted when it last heard of an undelete, or zero.
	Arrived, Undeleted uint64
	// Up holds the nearest ancestors that have not been freed. Down is its inverse.
	Up, Down []record.ID
	// Covered means that some descendant is visible.
	Covered bool

	id       record.ID
	snapshot record.Snapshot
	// indexed, counted and tallied are what the tables reflect, so that save writes only the difference.
	indexed []table.Row
	counted Counts
	tallied table.Key
	// lastSuccessors are the successors of the last life to go.
	lastSuccessors []record.ID
}

// life is one reason to keep a snapshot: its commit, an undelete, a hold or a lock.
type life struct {
	_    struct{} `cbor:",toarray"`
	Born record.Dot
	// Held lives are named by no expiry.
	Held bool
	// Successors holds the successor of each expiry of this life, zero for an
	// operator's. The life has expired if there is any.
	Successors []record.ID
	// Since is State.Elapsed at the first tick after this site heard of the expiry, or zero.
	Since    uint64
	Releases []release
	// Abandoned means that a checkpoint called the life gone, yet this site lists
	// the snapshot and knows of no release of its own. Only that is waited for.
	Abandoned bool
	// Barred means that another site had released the life when this one was
	// admitted, so that this one may not revive the snapshot on the strength of it, but only by supplying the data.
	Barred bool
}

// release is a site's release of a life, and the record that made it.
type release struct {
	_    struct{} `cbor:",toarray"`
	Site string
	At   record.Dot
}

type claim struct {
	_      struct{} `cbor:",toarray"`
	Site   string
	Listed bool
	Stamp  ledger.Stamp
}

// withdrawn reports whether the site has said that it does not list the snapshot.
func (c claim) withdrawn() bool { return c.Site != "" && !c.Listed }

func damageKey(id record.ID, site string) table.Key { return table.Damage.Key().ID(id).Name(site) }

func (l *life) expired() bool { return len(l.Successors) > 0 }

func (l *life) releasedBy(site string) bool {
	return slices.ContainsFunc(l.Releases, func(r release) bool { return r.Site == site })
}

func (s *stored) expired() bool {
	return !slices.ContainsFunc(s.Lives, func(l life) bool { return !l.expired() })
}

func (s *stored) held() bool {
	return slices.ContainsFunc(s.Lives, func(l life) bool { return l.Held })
}

func (s *stored) releasedBy(site string) bool {
	return !slices.ContainsFunc(s.Lives, func(l life) bool { return !l.releasedBy(site) })
}

func (s *stored) visible() bool { return s.Listed && !s.expired() }

func (s *stored) head() bool { return s.visible() && !s.Covered && !s.snapshot.Imported }

// carried reports whether the snapshot or a descendant is visible.
func (s *stored) carried() bool { return s.visible() || s.Covered }

func (s *stored) life(born record.Dot) *life {
	return &s.Lives[slices.IndexFunc(s.Lives, func(l life) bool { return l.Born == born })]
}

func (s *stored) claim(site string) claim {
	if i := slices.IndexFunc(s.Claims, func(c claim) bool { return c.Site == site }); i >= 0 {
		return s.Claims[i]
	}
	return claim{}
}

// load returns what is known of a snapshot, or nil.
func load(r kv.Reader, id record.ID) *stored {
	if value, ok := r.Get(table.Snapshots.Key().ID(id)); ok {
		return decodeStored(id, value)
	}
	return nil
}

func decodeStored(id record.ID, value []byte) *stored {
	s := kv.DecodeNew[stored](value)
	snapshot, err := record.DecodeSnapshot(s.Encoded)
	if err != nil {
		panic(fmt.Sprintf("catalog: stored snapshot %v: %v", id, err))
	}
	s.id, s.snapshot = id, snapshot
	return s
}

// loadDataset returns a snapshot's dataset, for a fraction of what load costs.
func loadDataset(r kv.Reader, id record.ID) (name DatasetName, known bool) {
	value, known := r.Get(table.Snapshots.Key().ID(id))
	if known {
		c := cursor.New(value)
		c.Array()
		name.Host, name.Dataset = record.DatasetOf(c.Slice())
	}
	return name, known
}

// loadLife returns the snapshot that a life belongs to, or nil if the life is gone.
func loadLife(r kv.Reader, born record.Dot) *stored {
	if id, ok := r.Get(table.LifeIndex.Key().Dot(born)); ok {
		return load(r, record.ID(id))
	}
	return nil
}

// edit prepares a snapshot, which may be nil, for a change that save will store.
func (u *update) edit(s *stored) *stored {
	if s != nil {
		s.indexed, s.counted, s.tallied = s.indexes(u.Site), s.counts(), u.tallyKey(s)
	}
	return s
}

// change applies f to a snapshot, if it is known, and saves it.
func (u *update) change(id record.ID, f func(*stored)) {
	if s := u.edit(load(u.tx, id)); s != nil {
		f(s)
		u.save(s)
	}
}

// changeLife applies f to a life, unless it is gone, and saves its snapshot.
func (u *update) changeLife(born record.Dot, f func(*stored, *life)) {
	if s := u.edit(loadLife(u.tx, born)); s != nil {
		f(s, s.life(born))
		u.save(s)
	}
}

// save stores an edited snapshot, or frees it if it has no life left, and
// brings its ancestors up to date.
func (u *update) save(s *stored) {
	wasVisible := s.counted.Visible > 0
	u.write(s)
	if s.visible() != wasVisible && !s.Covered {
		u.cover(s.Up, s.visible())
	}
	if len(s.Lives) == 0 {
		u.bypass(s)
	}
}

// write stores an edited snapshot, with its indexes and its share of the totals.
func (u *update) write(s *stored) {
	u.sort(s)
	indexed, counted := s.indexes(u.Site), s.counts()
	for _, old := range s.indexed {
		if !slices.ContainsFunc(indexed, func(r table.Row) bool { return bytes.Equal(r.Key, old.Key) }) {
			u.tx.Delete(old.Key)
		}
	}
	for _, now := range indexed {
		if !slices.ContainsFunc(s.indexed, now.Equal) {
			u.tx.Set(now.Key, now.Value)
		}
	}
	totals := &u.State.Counts
	totals.Visible += counted.Visible - s.counted.Visible
	totals.Pending += counted.Pending - s.counted.Pending
	totals.Elsewhere += counted.Elsewhere - s.counted.Elsewhere
	totals.Trashed += counted.Trashed - s.counted.Trashed
	totals.PendingBytes += counted.PendingBytes - s.counted.PendingBytes
	if len(s.Lives) == 0 && s.counted != counted {
		u.log.snapshots.freed.Add(1)
	}
	if counted.Visible != s.counted.Visible {
		u.indexUnjudged(s)
	}
	if s.snapshot.OfBucket() {
		u.noteBucketChange(s, counted)
	}
	s.indexed, s.counted = indexed, counted
	u.tally(s)

	if len(s.Lives) == 0 {
		u.tx.Delete(table.Snapshots.Key().ID(s.id))
		u.freed = append(u.freed, &s.snapshot)
		u.freeCost(s)
		u.noteFreedHour(s)
		u.dropShortCut(s)
		takeLock(u.tx, s.id)
		u.tx.Delete(table.Verdicts.Key().ID(s.id))
		for _, c := range s.Claims {
			if c.withdrawn() {
				u.tx.Delete(damageKey(s.id, c.Site))
			}
		}
	} else {
		kv.Store(u.tx, table.Snapshots.Key().ID(s.id), s)
	}
}

// place returns the snapshot's key in table.DatasetIndex or table.HeadIndex.
func place(t table.Table, snapshot *record.Snapshot, id record.ID) table.Key {
	k := t.Key().Name(snapshot.Host).Name(snapshot.Dataset).Number(snapshot.Order)
	if snapshot.Imported {
		k = k.Date(snapshot.Time)
	}
	return k.ID(id)
}

// indexes returns every index row that the snapshot should have at a site.
func (s *stored) indexes(site string) []table.Row {
	if len(s.Lives) == 0 {
		return nil
	}
	id, state := s.id[:], rowHidden
	if s.visible() {
		state = rowVisible
	} else if s.elsewhere() {
		state = rowElsewhere
	}
	rows := []table.Row{
		{Key: place(table.DatasetIndex, &s.snapshot, s.id), Value: []byte{state}},
		{Key: append(table.KeyIndex.Key(), s.snapshot.Key[:]...).ID(s.id)},
	}
	if s.head() {
		rows = append(rows, table.Row{Key: place(table.HeadIndex, &s.snapshot, s.id)})
	}
	if s.lacking() {
		rows = append(rows, table.Row{Key: table.PendingIndex.Key().Number(s.PendingSeq), Value: id})
	}
	for _, l := range s.Lives {
		rows = append(rows, table.Row{Key: table.LifeIndex.Key().Dot(l.Born), Value: id})
		switch {
		case l.releasedBy(site):
			rows = append(rows, table.Row{Key: table.ReleasedIndex.Key().Dot(l.Born), Value: id})
		case s.spent(&l):
			rows = append(rows, table.Row{Key: table.SpentIndex.Key().Dot(l.Born), Value: id})
		case l.expired():
			rows = append(rows, table.Row{Key: table.TrashIndex.Key().Number(l.Since).Dot(l.Born), Value: id})
		}
		for _, successor := range l.Successors {
			if !successor.IsZero() {
				rows = append(rows, table.Row{Key: table.DisplaceIndex.Key().ID(successor).ID(s.id)})
			}
		}
	}
	return append(rows, s.bucketIndexes(site)...)
}

func (s *stored) counts() Counts {
	switch {
	case len(s.Lives) == 0:
		return Counts{}
	case s.expired() || s.skipped():
		return Counts{Trashed: 1}
	case s.Listed:
		return Counts{Visible: 1}
	case s.elsewhere():
		return Counts{Elsewhere: 1}
	default:
		return Counts{Pending: 1, PendingBytes: int64(s.snapshot.Bytes)}
	}
}

// with returns a sorted set of IDs with more added.
func with(set []record.ID, more ...record.ID) []record.ID {
	set = slices.Concat(set, more)
	slices.SortFunc(set, record.ID.Compare)
	return slices.Compact(set)
}

func without(set []record.ID, id record.ID) []record.ID {
	return slices.DeleteFunc(slices.Clone(set), func(other record.ID) bool { return other == id })
}
