package record

import (
	"math"
	"math/bits"
)

// FarSmaller reports whether s has under half of good's files or bytes.
func (s *Snapshot) FarSmaller(good *Snapshot) bool {
	return s.Files < (good.Files+1)/2 || s.Bytes < (good.Bytes+1)/2
}

// Suspect reports whether s was flagged at its commit.
func (s *Snapshot) Suspect() bool { return s.Shrunken || s.Rewritten }

// Unsettled reports that only a later backup can show s to be good. Version 2 said
// so only of a second backup that replaced the first, and only by its Turnover.
func (s *Snapshot) Unsettled() bool {
	return s.Unproven && !s.Rewritten || s.MadeBy == Job{} && !s.Suspect() && s.Turnover == FirstBackup.Then(true)
}

// GrowthOver returns the share of its files or bytes, whichever is more, by which s exceeds an earlier snapshot.
func (s *Snapshot) GrowthOver(was *Snapshot) float64 {
	return max(0, 1-float64(max(1, was.Files))/float64(max(1, s.Files)), 1-float64(max(1, was.Bytes))/float64(max(1, s.Bytes)))
}

// Turnover tells which of the latest backups of some sources replaced nearly all
// that the one before held. It has a bit for each, the newest lowest, below a
// leading one. Zero, in snapshots of version 1, says nothing.
type Turnover uint64

// FirstBackup is the Turnover of a snapshot that had none to be compared with.
const FirstBackup Turnover = 1

// Backups returns how many comparisons t remembers.
func (t Turnover) Backups() int { return max(0, bits.Len64(uint64(t))-1) }

// Then returns t after one more backup.
func (t Turnover) Then(replaced bool) Turnover {
	next := max(t, FirstBackup)<<1 | t&(1<<63)
	if replaced {
		next |= 1
	}
	return next
}

// Usual reports whether the next backup would be keeping a habit if it replaced its data: the
// job does so often, or is too young to tell, or last did so about as long ago as the time before.
func (t Turnover) Usual() bool {
	const often, manyTimes = 8, 4
	switch replacements := bits.OnesCount64(uint64(t)) - 1; {
	case replacements <= 1:
		return replacements == 1 && t.Backups() <= often
	case replacements >= manyTimes:
		return true
	}
	since := bits.TrailingZeros64(uint64(t)) + 1
	before := bits.TrailingZeros64(uint64(t)>>since) + 1
	return max(since, before) <= often || max(since-before, before-since) <= before/4
}

// Churn is a share of a snapshot's content: one more than its thousandths. Zero says nothing.
type Churn uint16

func (c Churn) share() float64 { return float64(max(1, c)-1) / 1000 }

// Then returns c after a backup that renewed such a share. It rises at once, and fades within a few backups.
func (c Churn) Then(share float64) Churn {
	return 1 + Churn(math.Floor(1000*min(1, max(share, c.share()*3/4))))
}

// Explains reports whether so many ordinary backups may well lose such a share.
func (c Churn) Explains(lost float64, backups int) bool { return lost <= 2*c.share()*float64(backups) }

// Renewal is how a job replaces content that does not compress. Nothing in such content tells an edit from encryption.
type Renewal struct {
	// Unusual counts the backups since it began to replace more than is usual. Above zero, the snapshot takes the place of none from before.
	Unusual uint32 `json:"unusual"`
	// Usual is how much one backup replaces, and Excess how much the unusual ones have replaced beyond that in all.
	Usual  Volume `json:"usual"`
	Excess Volume `json:"excess"`
}

// Volume is some content. It counts files in thousandths, since it may be an average.
type Volume struct {
	MilliFiles uint64 `json:"milli_files"`
	Bytes      uint64 `json:"bytes"`
}
