package schedule

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

const (
	// maxLeading bounds the jobs of a dataset whose newest snapshots go before history. If each backup names a new folder, each is a job.
	maxLeading = 16
	// maxAhead bounds the snapshots of a job that are tried in turn for its newest.
	maxAhead = 256
)

// job is what the site lacks of one job of a dataset.
//
// Its newest snapshot in reach leads. One that is superseded makes way unless a quarter of it has
// been asked for, or a job that is backed up faster than it is fetched would never finish any.
type job struct {
	name record.Job
	in   *dataset
	// pending counts its transfers.
	pending int
	// ahead are those that are later than all that the site has, oldest first.
	ahead []*Transfer
	// newest is the last of them that is not parked, or nil. If they are Cumulative, it is the next step.
	newest *Transfer
	// newestSince is since when one has waited to lead, or zero.
	newestSince time.Time
	// leads are the snapshots that began as the newest and are active. There are two at most.
	leads []*Transfer
	// spent is the bytes that leads have asked for since one last arrived. switched
	// says that one has since made way straight after its check.
	spent    int64
	switched bool
	// alarm is when a timer will steer the job next, if that is still to come.
	alarm time.Time
	steps
}

// latest returns the last snapshot that is ahead, whether or not it is in reach, or nil.
func (j *job) latest() *Transfer {
	if len(j.ahead) == 0 {
		return nil
	}
	return j.ahead[len(j.ahead)-1]
}

// putAhead adds a transfer to those that may be its job's newest.
func (s *Scheduler) putAhead(now time.Time, t *Transfer) {
	j, d := t.of, t.of.in
	at := len(j.ahead)
	for at > 0 && byAge(t, j.ahead[at-1]) < 0 {
		at--
	}
	ahead := slices.Insert(j.ahead, at, t)
	if !t.Cumulative {
		ahead = ahead[max(0, len(ahead)-maxAhead):]
	}
	j.keepAhead(ahead)
	if d.current.len() > maxLeading {
		oldest := slices.MinFunc(slices.Collect(d.current.keys()), func(a, b *job) int { return byAge(a.latest(), b.latest()) })
		oldest.keepAhead(nil)
		s.at(now, func(now time.Time) { s.steer(now, oldest) }) // once all that come with t have joined
	}
}

// Promote puts a pending snapshot ahead after all, as when the later one that the site lists has been forgotten.
func (s *Scheduler) Promote(now time.Time, id record.ID) {
	if t := s.byID.get(id); t != nil && !t.Ahead && len(t.of.ahead) == 0 {
		t.Ahead = true
		s.putAhead(now, t)
		s.steer(now, t.of)
	}
}

func (j *job) keepAhead(ahead []*Transfer) {
	j.ahead = ahead
	j.in.current.add(j)
	if len(ahead) == 0 {
		j.in.current.delete(j)
	}
}

// elect finds the job's newest snapshot, which may have begun as history while a later one was in reach.
func (s *Scheduler) elect(j *job) {
	var newest *Transfer
	for _, t := range slices.Backward(j.ahead) {
		if t.stage != parked {
			newest = t
			break
		}
	}
	if newest != nil && newest.Cumulative {
		newest = s.nextStep(j)
	}
	if old := j.newest; old != newest {
		j.newest = newest
		if old != nil && old.stage == queued {
			s.supersede(old)
		}
		if newest != nil && newest.stage == active && newest.class == history {
			s.stop(newest, queued)
		}
	}
}

// steer starts what a job should fetch next, and its dataset's history if no job has a newest snapshot to fetch.
func (s *Scheduler) steer(now time.Time, j *job) {
	s.elect(j)
	if j.newest != nil && j.newest.stage == queued {
		s.startNewest(now, j)
	} else {
		j.newestSince = time.Time{}
	}
	comes := func(t *Transfer) bool { return !s.stranded(now, t) }
	if slices.ContainsFunc(j.leads, comes) || j.newest != nil && j.newest.stage == queued && comes(j.newest) {
		j.in.leading[j] = struct{}{}
		return
	}
	delete(j.in.leading, j)
	if len(j.in.leading) == 0 {
		s.openGap(j.in, nil)
	}
}

// startNewest has a job's newest snapshot lead, now or once it need wait no longer.
func (s *Scheduler) startNewest(now time.Time, j *job) {
	next := j.newest
	if j.newestSince.IsZero() {
		j.newestSince = now
	}
	for _, lead := range slices.Clone(j.leads) {
		outranked := lead.class == late && !s.isLate(next) // Its plan or batch may be behind thousands, so it is not worth the wait.
		if (outranked || !lead.sizing() && lead.batch == nil) && (!lead.sized || j.hardlyBegun(lead.need) || next.Bytes < lead.waiting) {
			s.makeWay(lead)
		} else if outranked {
			s.lift(lead)
		}
	}
	if h := s.holdOnNewest(next); h != nil {
		h.jobs.add(j)
		return
	}
	start := j.newestSince.Add(formingTime)
	switch {
	case len(j.leads) > 1:
		return
	case len(j.leads) > 0 && (j.leads[0].batch != nil || s.hasOwnLink(next, j.leads[0])):
		start = now
	case len(j.leads) > 0 && (j.leads[0].waiting > 0 || j.leads[0].asleep):
		start = now.Add(stallTime)
	case len(j.leads) > 0:
		start = j.leads[0].moved.Add(stallTime)
	case len(j.in.older) == 0 || next.Offered():
		start = now
	case s.lastMissed.Add(settleTime).Before(start):
		start = s.lastMissed.Add(settleTime)
	}
	if !start.After(now) {
		s.lead(now, next)
	} else if !j.alarm.After(now) || start.Before(j.alarm) {
		j.alarm = start
		s.at(start, func(now time.Time) { s.steer(now, j) })
	}
}

// hasOwnLink reports whether a site in reach has t and not the lead, as after a host has failed over to it.
func (s *Scheduler) hasOwnLink(t, lead *Transfer) bool {
	return slices.ContainsFunc(s.links, func(l *Link) bool { return l.reachable && t.isAt(l.Site) && !lead.isAt(l.Site) })
}

// sizing reports whether the transfer's need is about to be known.
func (t *Transfer) sizing() bool { return t.checking || t.planning && !t.sized && !t.planFailed }

func (j *job) hardlyBegun(need int64) bool { return j.spent*4 < need }

// makeWay passes a lead's turn on to its job's newest snapshot.
func (s *Scheduler) makeWay(lead *Transfer) {
	if lead.sized && lead.class == thisRound {
		s.round.giveBack(lead)
	}
	s.supersede(lead)
}

// lead starts a job's newest snapshot.
func (s *Scheduler) lead(now time.Time, t *Transfer) {
	j := t.of
	if t.baseless {
		s.dropWaiting(t)
	}
	for _, id := range t.Parents {
		if parent := s.byID.get(id); parent != nil && parent.of == j && !slices.Contains(j.leads, parent) {
			s.dropWaiting(t) // They are deltas against what the site lacks, and say nothing of all that it needs.
		}
	}
	if t.Cumulative {
		j.beginStep(t)
	}
	j.leads = append(j.leads, t)
	j.newestSince = time.Time{}
	t.moved = now
	switch {
	case t.Offered():
		t.class = min(t.class, running) // It may have been late before its offers came.
		s.size(t, t.waiting)
	case s.isLate(t):
		t.missed = true
		s.reclass(t, late, 0)
	default:
		s.reclass(t, thisRound, 0)
	}
	s.activate(t)
}
