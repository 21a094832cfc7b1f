package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// Evidence says how well each dataset has been backed up over a period.
var Evidence = rpc.Method[EvidenceRequest, EvidenceResponse]{
	Path: "/v1/report/evidence", Allow: rpc.Operators, MaxBytes: smallMessage, Reserve: 32 << 20,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
}

// EvidenceRequest gives the period's length. It ends now.
type EvidenceRequest struct{ Since time.Duration }

// EvidenceResponse has the datasets in order of name.
type EvidenceResponse struct {
	Datasets []DatasetEvidence
	// Remembers is for how long the site has run. Of earlier nights it may know only those whose snapshots remain.
	Remembers time.Duration
}

// DatasetEvidence counts nights. A host that was never seen has no Dataset.
type DatasetEvidence struct {
	Host    string `json:"host"`
	Dataset string `json:"dataset"`
	Due     int    `json:"due"`
	Met     int    `json:"met"`
	// The rest is as in DatasetReport.
	LastBackup  time.Time  `json:"last_backup,omitzero"`
	Sites       []string   `json:"sites"`
	Away        []string   `json:"sites_out_of_contact"`
	TestRestore TestRecord `json:"test_restore"`
	Findings    []Finding  `json:"findings"`
}
