package catalog

import "github.com/meshvault/meshvault/internal/format/record"

// Replacement is a way in which a full site can make room: if it fetches Successor, a policy lets ID go.
type Replacement struct {
	ID, Successor record.ID
	// Goes is all that the policy lets go for it, and Brings estimates the bytes that come.
	Goes   []record.ID
	Brings uint64
	// Beside is set if the catalog can't tell whether that frees as much as it brings.
	// It does if ID has at least Alone bytes of files that Beside lacks.
	Beside record.ID
	Alone  uint64
}
