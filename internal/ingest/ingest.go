// Package ingest takes backups into a site: it begins them, stores their chunks and commits them.
//
// It does not know who is calling. Whatever serves a protocol must first check that
// its caller may act for the Host in a request, and may choose the Time if that is set.
// A Service keeps no state that matters, so the calls of one backup may go to different nodes.
package ingest

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/ingest/padding"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
	"github.com/meshvault/meshvault/internal/trust"
)

// Config is what a node gives a Service.
type Config struct {
	Group       *consensus.Group
	Store       *store.Chunks
	Catalog     *catalog.Snapshots
	Gate        *gate.Gate
	Replicator  *replicate.Replicator
	Meter       Meter
	Credentials *trust.Credentials
	// Trees is shared with the node's readers, so that one budget bounds both.
	Trees *nameset.Cache
	// Scratch is a folder on the node's disk, for files that have no name.
	Scratch string
}

// Meter counts what backups add, and may refuse them. See usage.Service.
type Meter interface {
	HasQuota(host string) bool
	MayRefuse(ctx context.Context, host string) bool
	AskElsewhere(ctx context.Context, host string, names []chunk.Name) *usage.Answers
	Charge(context.Context, usage.Upload) error
	ChargeOffers(context.Context, usage.Backup)
	Settle(context.Context, usage.Ending) (record.Added, error)
	Withdraw(context.Context, usage.Ending)
	AllowResend(context.Context, usage.Backup) error
}

// Service takes in backups at one node.
type Service struct {
	Config
	signer signer
	// checking has a token for each commit that is being checked.
	checking chan struct{}
	// editTimes are of the uploads that have Edits, which take other work.
	uploadTimes, editTimes padding.Times
	runs                   runs
}

// New returns a node's Service.
func New(c Config) *Service {
	in := &Service{Config: c, signer: c.Credentials.Secret("receipt"), checking: make(chan struct{}, mostChecks)}
	in.runs.byID.Limit = keptRuns
	return in
}

// maxDateAhead allows for a date that was written in another time zone.
const maxDateAhead = 26 * time.Hour

// checkBackup refuses a backup whose names or date are unsafe.
func checkBackup(host, dataset string, key record.Key, date time.Time) error {
	if err := trust.CheckName(host); err != nil {
		return rpc.Errorf(rpc.Invalid, "host: %w", err)
	}
	if err := trust.CheckName(dataset); err != nil {
		return rpc.Errorf(rpc.Invalid, "dataset: %w", err)
	}
	if key.IsZero() {
		return rpc.Errorf(rpc.Invalid, "a backup needs a key")
	}
	if date.After(clock.Now().Add(maxDateAhead)) {
		return rpc.Errorf(rpc.Invalid, "--time %s is in the future, and would stay the latest snapshot until then", date.Format(time.RFC3339))
	}
	return nil
}

// ownTree returns the root of a host's snapshot that is whole at this site. Another host's looks like one that does not exist.
func (in *Service) ownTree(ctx context.Context, host string, id record.ID) (root chunk.Name, err error) {
	look := func(r kv.Reader) error {
		e, _ := in.Catalog.Lookup(r, id)
		if !e.Listed() || e.Snapshot.Host != host {
			return rpc.Errorf(rpc.NotFound, "site %s does not list snapshot %s", in.Catalog.Site, id.Short())
		}
		root = e.Snapshot.Root
		return nil
	}
	in.Group.View(func(r kv.Reader, _ consensus.Position) { err = look(r) })
	if err != nil { // This node may be behind.
		err = in.Group.Read(ctx, look)
	}
	return root, err
}
