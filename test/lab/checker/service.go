package checker

import (
	"slices"
	"strings"
	"time"
)

// noticeWithin is how long a site may take to notice that a node is down.
const noticeWithin = 5 * time.Second

// meetWithin is how long sites may take to hear from each other after a fault.
const meetWithin = 15 * time.Second

// checkRequests demands that every request without an excuse succeeded.
func (j *judge) checkRequests() {
	for _, kind := range []Kind{Backup, List, Restore, Latest, Forget, Undelete, GC, Check, Status, Policy, FloorOff, Quota, Export, Import, Archive, Serve} {
		for _, e := range j.byKind[kind] {
			if e.End == Forever || e.Abandoned {
				continue
			}
			if promise, owed := j.mustSucceed(e); owed {
				j.expect(promise, e.OK(), e, "%s %s at %q ended with code %d after %v: %q",
					e.Kind, e.ID, e.Site, e.Exit, (e.End - e.Start).Round(time.Millisecond), e.Error)
				if e.Kind == Backup && e.Site != "" && !e.WaitAll && j.degraded(e) {
					j.verdict.SlowestDegraded = max(j.verdict.SlowestDegraded, e.End-e.Start)
				}
			}
		}
	}
}

// mustSucceed reports whether a request had to succeed, and under which promise.
func (f *facts) mustSucceed(e *Event) (Promise, bool) {
	if f.lacksNodes(e) {
		return "", false
	}
	if e.Site == "" {
		return Available, e.Kind != Serve && f.couldFailOver(e)
	}
	if !f.serving(e.Site, e) {
		return "", false
	}
	answer := Available
	if len(f.faults(e.Site, e, LinkCut, Isolated)) > 0 {
		answer = Alone
	}
	switch e.Kind {
	case Backup, Import:
		return answer, len(f.faults(e.Site, e, SiteFull)) == 0 && !e.OverQuota && !f.awaitedTrash(e)
	case Export:
		return answer, len(f.faults(e.Target, upTo(e), Retired)) == 0
	case Restore, Archive, Serve:
		return f.mustRestore(e, answer)
	case Latest:
		return answer, f.hasLatest(e)
	case Forget:
		s := f.snapshots[e.ID]
		return answer, s != nil && s.heldAt(e.Site, e.Start, e.End) && len(s.begun(Forget, e.End)) == 1 && len(s.begun(Hold, e.End)) == 0 &&
			!f.mayBeDisplaced(s, e.End) && !f.mayBeLocked(s, e.End)
	case Policy:
		// A site that has restarted applies no policy until it has heard from all others.
		lately := &Event{Start: e.Start - meetWithin, End: e.End}
		return answer, e.Exit != 1 || len(f.faults(anywhere, lately, SiteDown, Stalled, DisksAway, SiteWiped, Retired, LinkCut, Isolated)) == 0
	case Undelete:
		return Kept, f.inTrash(e)
	case Check:
		if !e.unanswered() {
			return Whole, true
		}
		return answer, true
	default:
		return answer, true
	}
}

// awaitedTrash reports whether a backup was saved, and ended its wait for copies because its snapshot had expired.
// The backup must say so, and a forget, or a policy and a later backup, must bear that out.
func (f *facts) awaitedTrash(b *Event) bool {
	if !b.WaitAll || !strings.Contains(b.Error, "has been moved to the trash") {
		return false
	}
	made := &snapshot{Snapshot: Snapshot{Host: b.Host, Dataset: b.Dataset}, backup: b}
	return f.mayBeDisplaced(made, b.End) || slices.ContainsFunc(f.byHost[b.Host], func(s *snapshot) bool {
		return f.mayHaveMade(b, s) && slices.ContainsFunc(s.begun(Forget, b.End), func(forget *Event) bool { return forget.Start >= b.Start })
	})
}

// lacksNodes reports whether a fault with the effect NodesDown excuses a request. A backup must succeed.
// A restore or a check may go unanswered, but must not call anything lost.
func (f *facts) lacksNodes(e *Event) bool {
	if len(f.faults(e.Site, e, NodesDown)) == 0 {
		return false
	}
	switch e.Kind {
	case Backup, List, Status:
		return false
	case Check:
		return !e.Reported
	case Restore, Latest:
		return e.unanswered()
	default:
		return true
	}
}

// degraded reports whether a node of e's site was out at some time during it.
func (f *facts) degraded(e *Event) bool { return len(f.faults(e.Site, e, NodeDown, NodeHurt)) > 0 }

func (e *Event) unanswered() bool { return e.Exit == ExitUnreachable || e.Exit == ExitUnknown }

func (f *facts) mustRestore(e *Event, answer Promise) (Promise, bool) {
	s := f.snapshots[e.ID]
	if s == nil {
		return "", false
	}
	promise, owed := f.owes(e.Site, s, e)
	switch {
	case !owed:
		// An expiry may refuse a restore, but not break off one that is under way.
		return Kept, e.Files > 0
	case e.unanswered():
		return answer, true
	case promise == Kept || f.collected(e.Site, s, e):
		return Kept, true
	default:
		return Whole, true
	}
}

// collected reports whether a collection freed anything at the site between
// its first showing the snapshot and the end of e.
func (f *facts) collected(site string, s *snapshot, e *Event) bool {
	return slices.ContainsFunc(f.byKind[GC], func(gc *Event) bool {
		return gc.Site == site && gc.Bytes > 0 && gc.Start <= e.End && s.stays[site][0].from <= gc.End
	})
}

// hasLatest reports whether the site owes a snapshot of the dataset, and none that it
// may take for the latest can expire there between being chosen and being read.
func (f *facts) hasLatest(e *Event) bool {
	var owed snapshot // with the parents of all that are
	var doubtful []*snapshot
	some := false
	for _, s := range f.byHost[e.Host] {
		if s.Dataset != e.Dataset {
			continue
		}
		if _, owes := f.owes(e.Site, s, e); owes {
			some, owed.Parents = true, append(owed.Parents, s.Parents...)
		} else if len(s.begun(Forget, e.End)) > 0 && f.fateAt(s, e.Site, e.Start, e.End) == undecided {
			doubtful = append(doubtful, s)
		}
	}
	superseded, _ := f.ancestors(&owed)
	return some && !slices.ContainsFunc(doubtful, func(s *snapshot) bool { return !superseded[s] })
}

// couldFailOver reports whether a backup that chooses its own site had one to choose. It need
// not move on from a site that still answers, and can't if the way to the others is cut.
func (f *facts) couldFailOver(e *Event) bool {
	cut := len(f.faults(anywhere, e, LinkCut, Isolated, Retired)) > 0
	unfit := func(site string) bool { return !f.serving(site, e) || len(f.faults(site, e, SiteFull)) > 0 }
	if len(f.faults(anywhere, e, Stalled)) > 0 || cut && slices.ContainsFunc(f.Sites, unfit) {
		return false
	}
	return slices.ContainsFunc(f.Sites, func(site string) bool { return !unfit(site) })
}

// checkRecovery demands that sites heal, that their status is honest, and that nodes don't crash.
func (j *judge) checkRecovery() {
	for _, e := range j.byKind[Fault] {
		j.expect(Heals, e.Error == "", e, "after %s of %s %s: %s", e.Fault, e.Site, e.Target, e.Error)
	}
	for _, e := range j.byKind[Crash] {
		j.expect(Heals, false, e, "%s stopped by itself: %s", e.Target, e.Error)
	}
	for _, e := range j.byKind[Status] {
		for _, down := range j.faults(e.Site, e, NodeDown) {
			if e.OK() && down.during(e.Start-noticeWithin, e.End) {
				j.expect(Heals, !e.Healthy, e, "%s calls itself healthy while %s is down (event %d)", e.Site, down.Target, down.Seq)
			}
		}
	}
}
