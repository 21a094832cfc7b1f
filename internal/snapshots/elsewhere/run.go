package elsewhere

import "github.com/meshvault/meshvault/internal/format/record"

// Run is snapshots of one job whose manifests are wanted from another site, each as a difference from the one before.
type Run struct {
	// Previous, unless zero, comes before the first, and has its manifest here.
	Previous record.ID
	IDs      []record.ID
}
