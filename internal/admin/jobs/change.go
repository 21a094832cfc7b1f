package jobs

import (
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// maxEncoded lets a record hold a job, and a change the job before it.
const maxEncoded = 48 << 10

// Action is what an Edit does.
type Action int

// The actions. Their numbers are stored.
const (
	Set Action = iota
	Pause
	Resume
	Remove
)

// Edit is an operator's change to a job. Unless it is a Set, Job has only its Name.
type Edit struct {
	Action Action
	Job    Stored
	Time   time.Time
	Try    settings.Try
}

// Command returns the command that makes an Edit.
func Command(c *catalog.Catalog) consensus.Command[Edit, rpc.Empty] {
	return consensus.Command[Edit, rpc.Empty]{Kind: "jobs.edit", Format: 6, Apply: func(tx kv.Tx, _ consensus.Position, e *Edit) (*rpc.Empty, error) {
		return &rpc.Empty{}, Apply(c, tx, e)
	}}
}

// Commands returns what the site's Raft group must know to apply.
func Commands(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{Command(c)} }

// Apply makes an edit.
func Apply(c *catalog.Catalog, tx kv.Tx, e *Edit) error {
	b, name := Load(c, tx), e.Job.Name
	old := new(job)
	if b.jobs[name] != nil {
		old = b.jobs[name]
	}
	next, err := b.edited(old, e.Action, e.Job.open(c))
	if err != nil {
		return err
	}
	a := settings.Assignment{Topic: jobTopic, Name: name, Label: "job " + name, Try: e.Try}
	if next != nil {
		a.Value = kv.Encode(Seal(c, tx, *next))
	}
	if len(a.Value) > maxEncoded {
		return rpc.Errorf(rpc.Invalid, "the job takes %d bytes, and the limit is %d: replace some names with a pattern", len(a.Value), maxEncoded)
	}
	before := ledger.Version(tx)
	if err := settings.Assign(c.Log, tx, a); err != nil || ledger.Version(tx) == before { // The try was repeated, or is void.
		return err
	}
	done := change{Revision: max(old.Revision+1, uint64(max(0, e.Time.UnixMilli()))), Time: e.Time}
	if wider, since := old.widerThan(next, e.Time); wider != nil {
		done.Wider, done.Narrowed = new(Seal(c, tx, *wider)), since
	}
	return settings.Set(c.Log, tx, changeTopic, name+"/"+c.Site, kv.Encode(&done))
}

// edited returns what a job becomes, which is nil if it is removed.
func (b *Book) edited(old *job, action Action, next api.CentralJob) (*api.CentralJob, error) {
	switch {
	case action == Set:
		next.Paused = len(old.versions) > 0
		for _, v := range old.versions {
			next.Paused = next.Paused && v.Paused
		}
		return &next, b.check(&next)
	case len(old.versions) == 0:
		return nil, ErrNoSuchJob(next.Name)
	case action == Remove:
		return nil, nil
	}
	for i, v := range old.versions {
		v.Paused = action == Pause
		if i > 0 && string(kv.Encode(v.CentralJob)) != string(kv.Encode(next)) {
			return nil, rpc.Errorf(rpc.Conflict, "job %s was changed at sites that were apart: see both versions with `meshvault job list`, and set it again first", next.Name)
		}
		next = v.CentralJob
	}
	return &next, nil
}

// ErrNoSuchJob refuses a name.
func ErrNoSuchJob(name string) error {
	return rpc.Errorf(rpc.NotFound, "there is no job %.80q: see `meshvault job list`", name)
}

func (b *Book) check(j *api.CentralJob) error {
	if err := j.Check(); err != nil {
		return rpc.Errorf(rpc.Invalid, "%w", err)
	}
	patterns := len(j.Hosts)
	for _, other := range b.All() {
		if other.Name != j.Name {
			patterns += len(other.Hosts)
		}
	}
	if patterns > api.MaxJobPatterns {
		return rpc.Errorf(rpc.Invalid, "the jobs would have %d patterns of hosts, and the limit is %d", patterns, api.MaxJobPatterns)
	}
	return nil
}
