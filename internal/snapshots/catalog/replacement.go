package catalog

import "github.com/meshvault/meshvault/internal/format/record"

// Replacement is a way in which a full site can make room: if it fetches Successor, a policy lets ID go.
type Replacement struct {
	ID, Successor record.ID
	// Goes is every snapshot that the policy lets go for Successor, and Brings estimates the bytes that Successor adds.
	Goes   []record.ID
	Brings uint64
	// Beside is set if the catalog can't tell whether the exchange frees as much as it adds.
	// The exchange does if ID has at least Alone bytes of files that Beside lacks.
	Beside record.ID
	Alone  uint64
}
