package front

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Shares of a snapshot's content that a later one may have lost.
const (
	// nearlyAll is a rewrite.
	nearlyAll = 0.8
	// much may be the beginning of one, if it is unusual for the job.
	much = 1 - nearlyAll
	// notable may be so too, if noise has taken its place.
	notable = 1.0 / 16
)

// patience is the most backups over which a rewrite can be spread and still count as sudden, unless it leaves noise.
const patience = 3

// ages is how many days after an import any content may have been replaced in the ordinary way.
const ages = 28

// finding is what one comparison says of a snapshot, from the best to the worst.
type finding uint8

const (
	sound finding = iota
	unproven
	rewritten
)

// assess flags a snapshot that is suddenly far smaller than the last good ones, or has suddenly lost nearly all
// of their content, as after ransomware. If it can't tell yet, the snapshot is unproven. Retention then keeps those.
func (f *front) assess(ctx context.Context, s *record.Snapshot, p past) error {
	if err := f.assessInLine(ctx, s, p); err != nil {
		return err
	}
	if err := f.assessRenewal(ctx, s, p); err != nil {
		return err
	}
	if err := f.assessSpoiling(ctx, s, p); err != nil {
		return err
	}
	if err := f.assessAway(ctx, s, p); err != nil {
		return err
	}
	if err := f.assessUnread(ctx, s, p); err != nil {
		return err
	}
	if err := f.assessReturned(ctx, s, p); err != nil {
		return err
	}
	if s.Follows = p.follows; p.late != nil && !s.Unsettled() {
		settled, err := f.assessApart(ctx, s, p.recent[0], p.late) // The backup before shows what is usual.
		if err != nil {
			return err
		}
		if settled {
			s.Follows = p.late.Snapshot.Time.Unix()
		}
	}
	for _, kin := range f.kin(ctx, s, p) {
		if _, err := f.assessApart(ctx, s, kin); err != nil {
			return err
		}
	}
	return nil
}

// assessApart compares s with the last of recent, which is outside its line of descent.
// It leaves no doubt on s, since no later backup would clear it, but reports whether there is none.
func (f *front) assessApart(ctx context.Context, s *record.Snapshot, recent ...*catalog.Entry) (settled bool, err error) {
	next := *s
	err = f.assessInLine(ctx, &next, past{recent: recent, good: recent[len(recent)-1:], apart: true})
	if next.Rewritten && !s.Rewritten {
		s.Rewritten, s.Unproven = true, false
	}
	s.Shrunken = s.Shrunken || next.Shrunken
	return !next.Unsettled(), err
}

// assessInLine compares s with the snapshots that it follows.
func (f *front) assessInLine(ctx context.Context, s *record.Snapshot, p past) error {
	unflagged := p.newest(func(was *record.Snapshot) bool { return !was.Suspect() })
	s.Turnover, s.Shrunken = record.FirstBackup, isShrunken(s, slices.Concat(p.good, []*catalog.Entry{unflagged, p.stranger}))
	if len(p.recent) == 0 {
		return nil
	}
	// An unmounted disk says nothing of what is usual, so shrunken snapshots are compared only with each other.
	s.Turnover, s.Churn = max(p.recent[0].Snapshot.Turnover, record.FirstBackup), p.recent[0].Snapshot.Churn
	last := p.newest(func(was *record.Snapshot) bool { return !was.Shrunken })
	if s.Shrunken {
		last, p.good = p.shrunken(s)
		unflagged = p.newest(func(was *record.Snapshot) bool { return was.Shrunken && !was.Rewritten && !s.FarSmaller(was) })
	}
	if last == nil {
		return nil
	}
	if len(p.good) == 0 && unflagged != nil {
		p.good = []*catalog.Entry{unflagged}
	}
	return f.assessContent(ctx, s, p, last)
}

// isShrunken compares s with those of the earlier snapshots that are not nil.
func isShrunken(s *record.Snapshot, earlier []*catalog.Entry) bool {
	earlier = slices.DeleteFunc(earlier, func(e *catalog.Entry) bool { return e == nil })
	if len(earlier) == 0 { // Only an empty folder or an empty dump is surely wrong.
		return s.Files <= 1 && s.Bytes == 0
	}
	return slices.ContainsFunc(earlier, func(e *catalog.Entry) bool { return s.FarSmaller(&e.Snapshot) })
}

// assessContent compares s with each good snapshot, and with the last one to learn what is usual.
func (f *front) assessContent(ctx context.Context, s *record.Snapshot, p past, last *catalog.Entry) error {
	step, err := f.lossOf(ctx, last, s.Root)
	if err != nil {
		return err
	}
	s.Turnover = last.Snapshot.Turnover.Then(step.share >= nearlyAll)
	worst := sound
	for i, good := range p.good {
		c, err := f.compare(ctx, s, p, good, last, step)
		if err != nil {
			return err
		}
		// An empty night before it has nothing to lose, and so shows no undoing.
		empty := s.Shrunken && good.Snapshot.FarSmaller(&last.Snapshot)
		if i == 0 && !empty && step.share >= nearlyAll && c.total.share < nearlyAll && !c.total.unknown {
			s.Turnover, step = good.Snapshot.Turnover.Then(false), c.total // An attack and its undoing make no habit.
		}
		worst = max(worst, c.judge())
	}
	s.Rewritten, s.Unproven = worst == rewritten, worst == unproven
	if worst == sound && !step.unknown {
		growth := s.GrowthOver(&last.Snapshot)
		if s.Churn != 0 && !s.Churn.Explains(growth, 1) { // One night's growth makes no habit, and excuses no large loss.
			growth = min(growth, notable)
		}
		s.Churn = s.Churn.Then(step.share + growth)
	}
	// The flagged ones before it may show an intended change, which a real attack must not displace.
	if flagged := p.newest(func(was *record.Snapshot) bool { return was.Rewritten && !was.Unproven }); s.Rewritten && flagged != nil {
		c, err := f.compare(ctx, s, p, flagged, last, step)
		if err != nil {
			return err
		}
		s.Unproven = c.judge() != sound
	}
	if days := daysBetween(&last.Snapshot, s); last.Snapshot.Imported && (days >= ages || days > 1 && !s.Imported) {
		s.Turnover, s.Churn = record.FirstBackup, 0 // That was no single backup's change.
	}
	return nil
}

func daysBetween(was, s *record.Snapshot) int { return int(s.Time.Sub(was.Time) / (24 * time.Hour)) }

// comparison sets a new snapshot against a good one.
type comparison struct {
	// total is what it has lost of good, and step what of last, which may be the same snapshot.
	good, last  *record.Snapshot
	total, step loss
	// backups is 1 if no other lies between it and good.
	backups int
	// distant means that good was imported from so long before that no change since is sudden.
	distant bool
}

// compare sets s against good, given what it has lost of the last snapshot.
func (f *front) compare(ctx context.Context, s *record.Snapshot, p past, good, last *catalog.Entry, step loss) (c comparison, err error) {
	days := daysBetween(&good.Snapshot, s)
	c = comparison{
		good: &good.Snapshot, last: &last.Snapshot, total: step, step: step,
		backups: slices.Index(p.recent, good) + 1, distant: good.Snapshot.Imported && days >= ages,
	}
	if p.apart || c.backups > 1 && !last.Snapshot.Unsettled() { // A policy may have thinned those between.
		c.backups = max(c.backups, days)
	}
	if good != last {
		c.total, err = f.lossOf(ctx, good, s.Root)
	}
	return c, err
}

func (c *comparison) judge() finding {
	switch {
	case c.total.unknown && c.last.Rewritten: // Nothing shows that it has recovered.
		return rewritten
	case c.total.unknown:
		return unproven
	case c.total.share >= nearlyAll:
		return c.judgeReplacement()
	case (c.step.noise || c.total.noise) && c.total.share >= notable*float64(c.backups):
		return unproven
	case c.backups < patience && c.total.share >= much && c.good.Churn != 0 &&
		(c.step.isSudden(c.good.Churn) || c.last.Unsettled() && !c.good.Churn.Explains(c.total.share, c.backups)):
		return unproven
	}
	return sound
}

func (c *comparison) judgeReplacement() finding {
	// A job's first backup can't tell what is usual. The third shows whether the second's replacement was.
	first, again := c.good.Turnover.Backups() == 0, c.step.share >= nearlyAll
	switch {
	case c.total.noise, c.total.hollow, again && c.step.noise:
		return rewritten
	case c.distant && !c.last.Rewritten, c.good.Turnover.Usual(), first && again && c.last.Turnover.Usual():
		return sound
	case first && c.last == c.good:
		return unproven
	case (c.backups > 1 || c.total.legible) && !c.last.Rewritten && c.good.Churn.Explains(c.total.share, c.backups):
		return sound
	}
	return rewritten
}
