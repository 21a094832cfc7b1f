package rebuild

import (
	"fmt"
	"strings"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// Status describes a rebuild. It is zero if there is none.
type Status struct {
	Site       string
	Stage      Stage
	RolledBack bool
	// Returned means that it is known to have run before.
	Returned bool
	// Records is how many records a site in contact is known to have, and this one lacks.
	Records uint64
	// Unheard are the members whose catalogs the site still waits for.
	Unheard []string
	// Snapshots is how many it has heard of and lacks.
	Snapshots int64
}

// StatusOf returns the state of the site's rebuild.
func StatusOf(mesh members.Mesh, r kv.Reader) Status {
	b := table.LoadRebuild(r)
	if b == nil {
		if members.Introduced(r) {
			return Status{}
		}
		b = &table.Rebuild{Stage: Replaying}
	}
	state := Status{Site: mesh.Site, Stage: b.Stage, RolledBack: b.RolledBack, Returned: b.Returned, Unheard: mesh.Unsynced(r)}
	for site := range b.Goals {
		state.Records = max(state.Records, ledger.Short(r, b.GoalOf(site).Vector()))
	}
	if b.Stage != Replaying {
		state.Snapshots = table.LoadState(r).Counts.Pending
	}
	return state
}

// String says why the site's answers are incomplete. It is empty if they are not.
func (b Status) String() string {
	cause, lacks := "started empty", "has yet to hear from the other sites"
	if b.RolledBack {
		cause = "was rolled back"
	}
	switch {
	case b.Stage == Whole:
		return ""
	case b.Stage == Fetching:
		lacks = fmt.Sprintf("is fetching snapshots from the other sites (%d to go)", b.Snapshots)
	case b.Records > 0:
		lacks = fmt.Sprintf("is reading the other sites' catalogs (%d records to go)", b.Records)
	case len(b.Unheard) > 0:
		lacks = "has yet to get the catalog of " + strings.Join(b.Unheard, ", ")
	}
	return fmt.Sprintf("site %s is rebuilding: it %s, and %s", b.Site, cause, lacks)
}

// Refusal returns the error for a request that the site can't answer at this stage.
func (b Status) Refusal() error {
	return rpc.Errorf(rpc.Rebuilding, "%s; wait for that, or use another site", b)
}
