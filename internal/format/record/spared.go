package record

import "slices"

// MaxUnread is how many snapshots one names for files that it could not read.
const MaxUnread = 8

// Spared names an earlier snapshot that may be the last to have some files intact.
type Spared struct {
	_  struct{} `cbor:",toarray"`
	ID ID       `json:"id"`
	// Order and Seconds are those of that snapshot. They tell which came before it, even once it is gone.
	Order   uint64 `json:"order"`
	Seconds int64  `json:"seconds"`
	// Doubted counts the backups since it, if the files went missing or were ruined while the job was in doubt.
	// It is zero if they could not be read.
	Doubted uint32 `json:"doubted"`
	// Returned means that they could not be read for a while, and came back ruined. Doubted then counts from their return.
	Returned bool `json:"returned,omitempty"`
}

// Unread reports whether the files are among the omissions of a partial snapshot.
func (k Spared) Unread() bool { return k.Doubted == 0 }

// SparedOf returns the Spared that names was.
func SparedOf(id ID, was *Snapshot, doubted uint32) Spared {
	return Spared{ID: id, Order: was.Order, Seconds: was.Time.Unix(), Doubted: doubted}
}

// Covers reports whether other names the same snapshot as k, or one that is no later.
func (k Spared) Covers(other Spared) bool {
	if k.Order == 0 || other.Order == 0 { // Imports go by their dates.
		return other.Seconds <= k.Seconds
	}
	return other.Order <= k.Order
}

// IsSparing reports whether s must not take the place of a snapshot.
func (s *Snapshot) IsSparing(other Spared) bool {
	return slices.ContainsFunc(s.Spares, func(k Spared) bool { return k.Covers(other) })
}

// MaySpareMore reports whether s may have had no room to name all the snapshots with files that it could not read.
func (s *Snapshot) MaySpareMore() bool {
	named := 0
	for _, k := range s.Spares {
		if k.Unread() {
			named++
		}
	}
	return named >= MaxUnread
}
