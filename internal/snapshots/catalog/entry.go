package catalog

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// Entry is a snapshot as this site knows it.
type Entry struct {
	ID       record.ID
	Snapshot record.Snapshot
	// Verdict is the detector's. It may be pending.
	Verdict record.Verdict
	// Sites are the members that list the snapshot, as far as this site has heard.
	Sites []string
	// Holders are Sites and the retired sites that listed it. One of those may return.
	// If this site lacks the snapshot, they include the name of each Former that offers it.
	Holders []string
	// Damaged, if no member lists the snapshot, are the other members that have had it
	// and keep what is left. One of those may get the rest back, as when its disks were away.
	Damaged []string
	State
	// Released means that this site has let go of it for good, so that no new work may pin it.
	Released bool
	Held     bool
	// Forgotten means in the trash because an operator has put it there.
	// Aged means the same of an age limit. Neither waits for a successor.
	Forgotten, Aged bool
	// LockedUntil is the date of its lock, for as long as that is in force at this site, and otherwise zero.
	LockedUntil time.Time
	// Undeletable means in the trash, where some member can still undelete it.
	Undeletable bool
	// Head means listed and unexpired, with no descendant that is both.
	Head bool
	// Seq is the snapshot's place in Unlisted, or zero if it is neither pending nor elsewhere.
	Seq uint64
	// Ancestors are the nearest ancestors that have not been freed.
	Ancestors []record.ID
	// Arrived is what Elapsed was when this site heard of the snapshot, and
	// Undeleted when it last heard of an undelete, or zero.
	Arrived, Undeleted time.Duration
}

// Lost reports whether the snapshot should exist, but no member has the whole of it.
func (e *Entry) Lost() bool { return !e.Expired() && len(e.Sites) == 0 }

// LostInTrash reports whether the snapshot can be undeleted, but no member has the whole of it.
func (e *Entry) LostInTrash() bool { return e.Undeletable && !e.Listed() && len(e.Sites) == 0 }

// Cursor returns the position from which Visible continues after this entry.
func (e *Entry) Cursor() []byte { return place(table.DatasetIndex, &e.Snapshot, e.ID)[2:] }

// viewer makes entries, reading the membership and the acknowledgements once.
type viewer struct {
	*rules
	r kv.Reader
	// retired is nil until it, members and unsynced have been read.
	retired map[string]bool
	members []string
	// unsynced are the acknowledgements of the logs that may have been opened on old or empty disks.
	unsynced []members.Ack
	// former is nil until it has been read.
	former []machines.Former
	// answers are those of its walks, and descendants the snapshots that those have loaded.
	answers     map[question]answer
	descendants map[record.ID]*stored
	// rescues has the snapshot of each job that mayNeedRescue, or nil.
	rescues map[jobOfDataset]*stored
	// shares is nil until it has been read.
	shares *shares
}

func (c *rules) viewer(r kv.Reader) *viewer { return &viewer{rules: c, r: r} }

func (v *viewer) readMembers() {
	if v.retired == nil {
		present := members.Present(v.r)
		v.retired, v.members, v.unsynced = members.RetiredAmong(present), members.Unretired(present), members.UnsyncedAcks(v.r)
	}
}

// inSomeTrash reports whether this site or another member has yet to release a snapshot.
func (v *viewer) inSomeTrash(s *stored) bool {
	v.readMembers()
	return !s.releasedBy(v.Site) || slices.ContainsFunc(v.members, func(site string) bool { return !s.releasedBy(site) })
}

// undeletable reports whether a snapshot has a life that some member has yet to release, and that no checkpoint has called gone.
func (v *viewer) undeletable(s *stored) bool {
	v.readMembers()
	return slices.ContainsFunc(s.Lives, func(l life) bool {
		return !l.Abandoned && slices.ContainsFunc(v.members, func(site string) bool { return !l.releasedBy(site) })
	})
}

// keepingRemains returns the sites whose last word is that a snapshot is damaged there.
func keepingRemains(r kv.Reader, s *stored) (sites []string) {
	for _, c := range s.Claims {
		if !c.withdrawn() {
			continue
		}
		if _, said := r.Get(damageKey(s.id, c.Site)); said {
			sites = append(sites, c.Site)
		}
	}
	return sites
}

// damaged returns those of keepingRemains that are other members, and still know of it.
func (v *viewer) damaged(s *stored, keeping []string) (sites []string) {
	v.readMembers()
	for _, site := range keeping {
		if site != v.Site && !v.retired[site] && !v.forgotten(s.claim(site)) {
			sites = append(sites, site)
		}
	}
	return sites
}

// forgotten reports whether a site has opened a log that had not seen its claim. It
// has then lost the record, and so the chunks. A log corrects each old claim
// before it acknowledges it.
func (v *viewer) forgotten(c claim) bool {
	return slices.ContainsFunc(v.unsynced, func(a members.Ack) bool { return a.Site == c.Site && !a.Has(c.Stamp.At) })
}

// holders returns the Sites and the Holders of a snapshot.
func (v *viewer) holders(s *stored) (sites, holders []string) {
	var rolledBack []string
	for _, c := range s.Claims {
		if c.Listed && c.Site != v.Site {
			v.readMembers()
		}
		switch {
		case !c.Listed:
		case c.Site == v.Site:
			sites = append(sites, c.Site)
			holders = append(holders, c.Site)
		case v.forgotten(c):
			rolledBack = append(rolledBack, c.Site)
		case v.retired[c.Site]:
			holders = append(holders, c.Site)
		default:
			sites = append(sites, c.Site)
			holders = append(holders, c.Site)
		}
	}
	if len(holders) == 0 {
		holders = rolledBack // Of two logs that are both unsynced, the older one makes a claim seem forgotten too.
	}
	if !s.Listed && v.former == nil {
		v.former = machines.Formers(v.r)
	}
	for _, f := range v.former {
		if !s.Listed && machines.Offers(v.r, f, s.id) {
			holders = append(holders, f.Name())
		}
	}
	return sites, holders
}

func (v *viewer) entry(s *stored) Entry {
	e := Entry{
		ID: s.id, Snapshot: s.snapshot, State: StateOf(s.Listed, s.expired() || s.skipped()), Released: s.releasedBy(v.Site),
		Held: s.held(), Head: s.head(), Ancestors: s.Up, Verdict: verdictOf(v.r, s),
		Arrived: duration(s.Arrived), Undeleted: duration(s.Undeleted), LockedUntil: lockedUntil(v.r, s.id),
	}
	if s.lacking() {
		e.Seq = s.PendingSeq
	}
	e.Sites, e.Holders = v.holders(s)
	for i := range s.Lives {
		if l := &s.Lives[i]; !l.Abandoned && slices.Contains(l.Successors, record.ID{}) && s.expired() {
			byLimit := aged(v.r, s, l)
			e.Aged, e.Forgotten = e.Aged || byLimit, e.Forgotten || !byLimit
		}
	}
	e.Undeletable = s.trashed() && v.undeletable(s)
	// A Former can't tell its own site's new copy from its old one, so it waits for another site's.
	offers := func(f machines.Former) bool { return slices.Contains(e.Holders, f.Name()) }
	switch {
	case s.elsewhere():
		e.State = stateElsewhere(e.Expired())
	case s.Listed || !s.trashed():
	case s.claim(v.Site).Site != "" && len(e.Sites) > 0 && v.inSomeTrash(s):
		e.State = StateRefetched
	case e.Undeletable && (slices.ContainsFunc(v.former, offers) || len(e.Sites) == 0 && len(e.Holders) > 0):
		e.State = StateSalvaged
	}
	if e.Lost() {
		e.Damaged = v.damaged(s, keepingRemains(v.r, s))
	}
	return e
}

func duration(nanos uint64) time.Duration { return time.Duration(nanos) }
func nanos(d time.Duration) uint64        { return uint64(max(d, 0)) }
