package restore

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/text"
)

// Result is what a command reports of one restore.
type Result struct {
	ID   record.ID `json:"id"`
	Site string    `json:"site"`
	// ReadFrom are the sites that supplied the content. Site is the one at which the snapshot was found.
	ReadFrom []string `json:"read_from,omitempty"`
	DryRun   bool     `json:"dry_run"`
	Summary
	Verified bool    `json:"verified"`
	Seconds  float64 `json:"seconds"`
	// Casualties are the first thousand that failed. Standard error names them all.
	Casualties []Casualty `json:"casualties"`
}

// Casualty is a path that could not be restored.
type Casualty struct {
	text.JSONPath
	Error string `json:"error"`
}
