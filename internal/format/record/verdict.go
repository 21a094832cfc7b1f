package record

import (
	"bytes"
	"cmp"
	"slices"
)

// Flaws is a set of the ways in which a snapshot is worse than an earlier one.
// Whether it is partial or torn is in its own record.
type Flaws uint8

const (
	// Shrunken means that it has under half of the files or bytes.
	Shrunken Flaws = 1 << iota
	// Rewritten means that it has suddenly lost nearly all of the content.
	Rewritten
)

// Verdict is what the detector found when it compared a snapshot with earlier ones. It is no part of the snapshot's ID.
type Verdict struct {
	// Judged is false until the verdict is reached. The other fields are then zero, or those of the Round before.
	Judged bool  `cbor:"1,keyasint,omitempty"`
	Flaws  Flaws `cbor:"2,keyasint,omitempty"`
	// Compared are the job's snapshots that came just before this one. It was compared with them, and with their Keeps.
	Compared []ID `cbor:"3,keyasint,omitempty"`
	// Keeps are the last good snapshots from before a sudden loss, in order of ID.
	// No policy expires them while this snapshot is the newest judged one of its job, on any branch.
	Keeps []Kept `cbor:"4,keyasint,omitempty"`
	// Follows is the date, in Unix seconds, of the newest import that this snapshot or an ancestor was compared with.
	Follows int64 `cbor:"5,keyasint,omitempty"`
	// Backups counts the job's earlier backups.
	Backups uint32 `cbor:"6,keyasint,omitempty"`
	// Renewed has the percentage of the bytes, and of the files, that each of the job's latest backups
	// changed, this one first. Zeros at the end are left out.
	Renewed [2][]byte `cbor:"7,keyasint"`
	// Round counts how often the verdict has been reopened, because an earlier snapshot or its verdict came late.
	Round uint32 `cbor:"8,keyasint,omitzero" format:"5"`
	// Basis has a digest of each earlier verdict from which this one has taken over, in order.
	Basis []uint64 `cbor:"9,keyasint,omitzero" format:"5"`
}

// Kept names an earlier snapshot with content that the judged one has lost.
type Kept struct {
	ID ID `cbor:"1,keyasint"`
	// Flaws are those of the judged snapshot beside this one. They are empty if the loss is too small to report.
	Flaws Flaws `cbor:"2,keyasint,omitempty"`
	// Unread means that the site could not read this one, so that the comparison has yet to be made.
	Unread bool `cbor:"3,keyasint,omitempty"`
	// Excused is not zero after a grave loss that has no flag, such as one that a rotation could have made.
	// It counts the backups for which this one is still kept, the judged one included.
	Excused uint8 `cbor:"4,keyasint,omitempty"`
	// Suspect is set after a lesser loss that may be an attack. It is not if this one is kept
	// only for a few backups as a precaution, or only because the judged one is partial.
	Suspect bool `cbor:"5,keyasint,omitzero" format:"6"`
}

// Judgement is a verdict and the snapshot that it is about.
type Judgement struct {
	_       struct{} `cbor:",toarray"`
	ID      ID
	Verdict Verdict
}

// Pending reports that no site is known to have compared the snapshot with all that it should.
func (v Verdict) Pending() bool {
	return !v.Judged || slices.ContainsFunc(v.Keeps, func(k Kept) bool { return k.Unread })
}

// Reopened begins the next Round, in which the snapshot is also to be compared with some that the verdict has missed.
func (v Verdict) Reopened(missed ...ID) Verdict {
	v.Judged, v.Round, v.Compared = false, v.Round+1, slices.Concat(v.Compared, missed)
	return v
}

// supersedes reports whether v is of a later Round than the other, or ends the Round that the other began.
func (v Verdict) supersedes(other Verdict) bool {
	return v.Round > other.Round || v.Round == other.Round && v.Round > 0 && v.Judged && !other.Judged
}

// Shrunken reports whether the verdict has that flaw.
func (v Verdict) Shrunken() bool { return v.Flaws&Shrunken != 0 }

// Rewritten reports whether the verdict has that flaw.
func (v Verdict) Rewritten() bool { return v.Flaws&Rewritten != 0 }

// Suspect reports whether the verdict has no flaw, and yet keeps an earlier snapshot for a loss that may be an attack.
func (v Verdict) Suspect() bool { return v.Flaws == 0 && len(v.LastGood()) > 0 }

// LastGood returns the kept snapshots beside which this one has a flaw or, if it has none, is suspect.
func (v Verdict) LastGood() (ids []ID) {
	for _, k := range v.Keeps {
		if k.Flaws != 0 || v.Flaws == 0 && (k.Suspect || k.Excused > 0) {
			ids = append(ids, k.ID)
		}
	}
	return ids
}

// Merge joins two verdicts on one snapshot. A later Round replaces an earlier one. Otherwise the result has
// every flaw, and keeps every snapshot, that either does. Neither the order of merges nor a repeated one changes it.
func (v Verdict) Merge(other Verdict) Verdict {
	if v.supersedes(other) {
		other = v
	} else if other.supersedes(v) {
		v = other
	}
	v.Basis = slices.Compact(slices.Sorted(slices.Values(slices.Concat(v.Basis, other.Basis))))
	if cmp.Or(cmp.Compare(other.Backups, v.Backups), slices.CompareFunc(other.Renewed[:], v.Renewed[:], bytes.Compare)) > 0 {
		v.Backups, v.Renewed = other.Backups, other.Renewed
	}
	v.Judged, v.Flaws, v.Follows = v.Judged || other.Judged, v.Flaws|other.Flaws, max(v.Follows, other.Follows)
	v.Compared = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(v.Compared, other.Compared)), ID.Compare))
	both := slices.SortedFunc(slices.Values(slices.Concat(v.Keeps, other.Keeps)), func(a, b Kept) int { return a.ID.Compare(b.ID) })
	v.Keeps = nil
	for _, k := range both {
		if last := len(v.Keeps) - 1; last >= 0 && v.Keeps[last].ID == k.ID {
			twin := v.Keeps[last]
			v.Keeps[last] = Kept{k.ID, k.Flaws | twin.Flaws, k.Unread || twin.Unread, max(k.Excused, twin.Excused), k.Suspect || twin.Suspect}
		} else {
			v.Keeps = append(v.Keeps, k)
		}
	}
	return v
}

// OwnVerdict returns the verdict that a record of versions 1 to 3 has in itself. A bucket's snapshots have no flaws,
// since programs prune and rewrite their repositories as a matter of course. For any other it is pending.
func (s *Snapshot) OwnVerdict() Verdict {
	return Verdict{Judged: s.IsOld() || s.OfBucket(), Flaws: s.oldFlaws, Follows: s.oldFollows}
}
