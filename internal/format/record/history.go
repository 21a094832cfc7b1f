package record

import "math/bits"

// FarSmaller reports whether s has under half of good's files or bytes.
func (s *Snapshot) FarSmaller(good *Snapshot) bool {
	return s.Files < (good.Files+1)/2 || s.Bytes < (good.Bytes+1)/2
}

// Suspect reports whether s was flagged at its commit.
func (s *Snapshot) Suspect() bool { return s.Shrunken || s.Rewritten }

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
	if t.OnlyAtFirst() && t.Backups() == 63 && !replaced {
		return t // The one replacement must not be forgotten.
	}
	next := max(t, FirstBackup)<<1 | t&(1<<63)
	if replaced {
		next |= 1
	}
	return next
}

func (t Turnover) replacements() int { return max(0, bits.OnesCount64(uint64(t))-1) }

// Usual reports whether these sources are in the habit of replacing their data.
func (t Turnover) Usual() bool {
	const often = 8
	return t.replacements() >= 2 || t.replacements() == 1 && t.Backups() <= often
}

// OnlyAtFirst reports that the second backup replaced the first, and that no other did so.
func (t Turnover) OnlyAtFirst() bool { return t.Backups() > 0 && t == 3<<(t.Backups()-1) }

// Churn is a share of a snapshot's content: one more than its thousandths. Zero says nothing.
type Churn uint16
