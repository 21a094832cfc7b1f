package jobs

import (
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Stored is a job as Raft entries and records have it. Once all sites use format 7, its recipe is sealed, since that names files.
type Stored struct {
	api.CentralJob
	Sealed redact.Sealed `cbor:",omitzero" format:"7"`
}

// Seal returns a job as it is to be stored.
func Seal(c *catalog.Catalog, r kv.Reader, job api.CentralJob) Stored {
	if !catalog.SealsSettings(r) {
		return Stored{CentralJob: job}
	}
	sealed := c.Names.Seal(r, redact.Text(kv.Encode(job.Recipe))) // Every site needs it, whatever the fences.
	job.Recipe = api.Recipe{}
	return Stored{job, sealed}
}

// open reverses Seal. A recipe that can't be opened stays empty, which agents refuse and report.
func (s Stored) open(c *catalog.Catalog) api.CentralJob {
	if encoded := c.Names.Open(s.Sealed, ""); encoded != "" {
		_ = kv.Unmarshal([]byte(encoded), &s.Recipe) // The seal vouches for the bytes.
	}
	return s.CentralJob
}
