package checker

import (
	"cmp"
	"slices"
	"time"
)

// facts is a history indexed by the questions that the rules ask.
type facts struct {
	Header
	byKind    map[Kind][]*Event // In order of End.
	byHost    map[string][]*snapshot
	snapshots map[string]*snapshot
	byDigest  map[string]*Event    // Every backup, confirmed or not.
	backups   map[dataset][]*Event // The same, in order of End.
	policies  map[string]*Event    // By host, the first to start.
	wipes     []*Event
	forgotten map[string]time.Duration // By ID, when the first forget began.
}

// snapshot is all that is known of one ID.
type snapshot struct {
	Snapshot
	described bool   // Origin, Time and Parents are known.
	backup    *Event // The backup that confirmed it, if one did.
	// stays holds, for each site, the times at which it must still have the
	// snapshot unless that has expired. Both ends ascend.
	stays map[string][]span
	// shown holds the times from when some site showed it until that was wiped, if placement rules may have moved it since.
	shown []span
	asked map[Kind][]*Event // Requests that name it, with any outcome.
}

type span struct{ from, until time.Duration }

type dataset struct{ host, name string }

func (s *snapshot) dataset() dataset { return dataset{s.Host, s.Dataset} }

func (e *Event) dataset() dataset { return dataset{e.Host, e.Dataset} }

func gather(h History) *facts {
	f := &facts{
		Header:    h.Header,
		byKind:    map[Kind][]*Event{},
		byHost:    map[string][]*snapshot{},
		snapshots: map[string]*snapshot{},
		byDigest:  map[string]*Event{},
		backups:   map[dataset][]*Event{},
		policies:  map[string]*Event{},
		forgotten: map[string]time.Duration{},
	}
	events := make([]*Event, len(h.Events))
	for i := range h.Events {
		events[i] = &h.Events[i]
	}
	slices.SortStableFunc(events, func(a, b *Event) int { return cmp.Compare(a.End, b.End) })
	for _, e := range events {
		f.byKind[e.Kind] = append(f.byKind[e.Kind], e)
		if e.Effect == SiteWiped {
			f.wipes = append(f.wipes, e)
		}
		if first := f.policies[e.Host]; e.Kind == Policy && (first == nil || e.Start < first.Start) {
			f.policies[e.Host] = e
		}
		if at, ok := f.forgotten[e.ID]; e.Kind == Forget && (!ok || e.Start < at) {
			f.forgotten[e.ID] = e.Start
		}
		f.learn(e)
	}
	for _, e := range events {
		f.witness(e)
	}
	return f
}

// learn notes the snapshots that an event tells of.
func (f *facts) learn(e *Event) {
	if e.Kind == Backup {
		f.byDigest[e.Digest], f.backups[e.dataset()] = e, append(f.backups[e.dataset()], e)
		if e.OK() {
			if s := f.add(Snapshot{ID: e.ID, Host: e.Host, Dataset: e.Dataset, Origin: e.Site}); s.backup == nil {
				s.backup = e
			}
		}
	}
	for _, d := range e.Described {
		if s := f.add(d); !s.described {
			s.Snapshot, s.described = d, true
		}
	}
}

func (f *facts) add(d Snapshot) *snapshot {
	s := f.snapshots[d.ID]
	if s == nil {
		s = &snapshot{Snapshot: d, stays: map[string][]span{}, asked: map[Kind][]*Event{}}
		f.snapshots[d.ID] = s
		f.byHost[d.Host] = append(f.byHost[d.Host], s)
		f.byHost[""] = append(f.byHost[""], s)
	}
	return s
}

// witness notes where an event shows a snapshot to be, and what it asks of one.
func (f *facts) witness(e *Event) {
	if e.Effect == SiteWiped && e.Rebuilt {
		f.rebuilt(e)
	}
	if e.Kind == List {
		for _, id := range e.Listed {
			f.shownAt(f.snapshots[id], e.Site, e)
		}
		return
	}
	s := f.snapshots[e.ID]
	if s == nil {
		return
	}
	s.asked[e.Kind] = append(s.asked[e.Kind], e)
	if e.Kind != Backup || !e.OK() {
		return
	}
	for _, site := range f.Sites {
		if site == cmp.Or(e.Site, s.Origin) {
			f.shownAt(s, site, e)
		} else if e.WaitAll && e.Exit == 0 && len(f.faults(site, e, Retired)) == 0 {
			f.seen(s, site, e)
		}
	}
}

// rebuilt notes that a site which started empty has called itself healthy. It then has
// again all that the other members held meanwhile, and an operator may rebuild one of those.
func (f *facts) rebuilt(wipe *Event) {
	if wipe.Error != "" || wipe.End == Forever || len(f.faults(wipe.Site, wipe, Retired)) > 0 {
		return
	}
	end := &Event{Start: wipe.End + 1, End: wipe.End + 1}
	members := slices.DeleteFunc(slices.Clone(f.Sites), func(site string) bool { return len(f.faults(site, wipe, Retired)) > 0 })
	for _, s := range f.byHost[""] {
		held := slices.ContainsFunc(members, func(site string) bool { return s.heldAt(site, wipe.Start, wipe.End) })
		if at, ok := f.forgotten[s.ID]; held && (!ok || at > wipe.End) {
			f.seen(s, wipe.Site, end)
		}
	}
}

// shownAt is seen for a site that has itself shown the snapshot.
func (f *facts) shownAt(s *snapshot, site string, e *Event) {
	if s == nil {
		return
	}
	f.seen(s, site, e)
	if f.keptUntil(site, s.Host) != Forever {
		s.shown = append(s.shown, span{e.End, f.lasts(site, e)})
	}
}

// seen notes that a site had a snapshot at the end of e, if it was sure to be a keeper then.
func (f *facts) seen(s *snapshot, site string, e *Event) {
	kept := f.keptUntil(site, s.Host)
	if kept <= e.End {
		return
	}
	stay, stays := span{e.End, min(kept, f.lasts(site, e))}, s.stays[site]
	if len(stays) == 0 || stay.until > stays[len(stays)-1].until {
		s.stays[site] = append(stays, stay)
	}
}

// lasts returns the time until which a site must remember what it did or showed in e.
func (f *facts) lasts(site string, e *Event) time.Duration {
	until := Forever
	for _, w := range f.wipes {
		if w.Site == site && w.Since <= e.End && e.Start <= w.End {
			until = min(until, w.Start)
		}
	}
	return until
}

// heldAt reports whether the site had shown the snapshot before start, and had
// no excuse to lose it until end, other than expiry.
func (s *snapshot) heldAt(site string, start, end time.Duration) bool {
	return slices.ContainsFunc(s.stays[site], func(p span) bool { return p.from <= start && end < p.until })
}

// begun returns the requests of a kind for the snapshot that had started by t.
func (s *snapshot) begun(k Kind, t time.Duration) []*Event {
	var es []*Event
	for _, e := range s.asked[k] {
		if e.Start <= t {
			es = append(es, e)
		}
	}
	return es
}

// faults returns the faults with one of the effects that overlap e, at a site
// or, if that is empty, anywhere.
func (f *facts) faults(site string, e *Event, effects ...Effect) []*Event {
	var es []*Event
	for _, fault := range f.byKind[Fault] {
		here := site == "" || fault.Site == "" || fault.Site == site
		if here && fault.overlaps(e) && slices.Contains(effects, fault.Effect) {
			es = append(es, fault)
		}
	}
	return es
}

// upTo is the whole history up to the end of e.
func upTo(e *Event) *Event { return &Event{End: e.End} }

// serving reports whether at most one node of the site was out at any instant of e.
func (f *facts) serving(site string, e *Event) bool {
	if len(f.faults(site, e, SiteDown, Stalled, DisksAway, SiteWiped, Retired)) > 0 {
		return false
	}
	out := f.faults(site, e, NodeDown, NodeHurt)
	for i, a := range out {
		for _, b := range out[:i] {
			if a.Target != b.Target && a.overlaps(b) {
				return false
			}
		}
	}
	return true
}
