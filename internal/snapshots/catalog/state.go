package catalog

// State says whether a snapshot has expired, whether this site has it, and if not, whether the site fetches it.
//
// A switch on a State names every value, which the linter checks. Code must not conclude from !Listed() that a
// snapshot is on its way: it asks Pending or Fetched.
type State uint8

const (
	// StateUnknown is that of the zero Entry: the site has not heard of the snapshot, or has freed it.
	StateUnknown State = iota
	// StatePending is unexpired, and not whole here. The site fetches it.
	StatePending
	// StateVisible is unexpired, and whole here.
	StateVisible
	// StateTrashed is expired, and whole here.
	StateTrashed
	// StateAbsent is expired or a seal that the site has no more use for, and is neither whole here nor fetched.
	StateAbsent
	// StateRefetched is expired, but the site had it and lost it, and fetches it from a member that has it.
	StateRefetched
	// StateSalvaged is expired and can be undeleted. The site fetches it since a Former offers it, or only retired sites have it.
	StateSalvaged
	// StateElsewhere is unexpired, and neither whole here nor fetched, since the site does not keep its host.
	StateElsewhere
	// StateExpiredElsewhere is the same in the trash.
	StateExpiredElsewhere
)

// StateOf returns the state of a known snapshot that is fetched only if it is unexpired.
func StateOf(listed, expired bool) State {
	switch {
	case listed && expired:
		return StateTrashed
	case listed:
		return StateVisible
	case expired:
		return StateAbsent
	}
	return StatePending
}

// WithListed returns the state that the snapshot would have if it were, or were not, whole here.
func (s State) WithListed(listed bool) State {
	if s.Elsewhere() && !listed {
		return s
	}
	return StateOf(listed, s.Expired())
}

// WithExpired returns the state that the snapshot would have if it had, or had not, expired.
func (s State) WithExpired(expired bool) State {
	if s.Elsewhere() {
		return stateElsewhere(expired)
	}
	return StateOf(s.Listed(), expired)
}

func stateElsewhere(expired bool) State {
	if expired {
		return StateExpiredElsewhere
	}
	return StateElsewhere
}

// Elsewhere reports whether the site neither has nor keeps the snapshot, expired or not. Collection keeps nothing for it.
func (s State) Elsewhere() bool { return s == StateElsewhere || s == StateExpiredElsewhere }

// Visible reports whether the site offers the snapshot for restores.
func (s State) Visible() bool { return s == StateVisible }

// Pending reports whether the snapshot is unexpired, and the site has yet to fetch it.
func (s State) Pending() bool { return s == StatePending }

// Listed reports whether the snapshot is whole at this site, even if it is in the trash.
func (s State) Listed() bool {
	switch s {
	case StateVisible, StateTrashed:
		return true
	case StateUnknown, StatePending, StateAbsent, StateRefetched, StateSalvaged, StateElsewhere, StateExpiredElsewhere:
	}
	return false
}

// Expired reports whether the snapshot is in the trash, or is a seal that this site has no more use for.
func (s State) Expired() bool {
	switch s {
	case StateTrashed, StateAbsent, StateRefetched, StateSalvaged, StateExpiredElsewhere:
		return true
	case StateUnknown, StatePending, StateVisible, StateElsewhere:
	}
	return false
}

// Fetched reports whether the site lacks the snapshot and wants it.
func (s State) Fetched() bool {
	switch s {
	case StatePending, StateRefetched, StateSalvaged:
		return true
	case StateUnknown, StateVisible, StateTrashed, StateAbsent, StateElsewhere, StateExpiredElsewhere:
	}
	return false
}

// Refetched reports whether the site fetches the snapshot although it has expired.
func (s State) Refetched() bool { return s.Fetched() && s.Expired() }
