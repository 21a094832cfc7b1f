package replicate

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

const (
	// loanTopic is the catalog's topic in which each site, under its name, lists the loans of its kept room for its next leader.
	loanTopic = "loans/1"
	// maxLoans is how many of the latest it lists. Earlier ones are repaid sooner.
	maxLoans = 64
	// loanTerm is how long a site waits for a policy to expire what has been replaced. The policy may have changed.
	loanTerm = 24 * time.Hour
)

// loan is kept room that a snapshot has been let into, and that returns when another is freed.
type loan struct {
	_            struct{} `cbor:",toarray"`
	To, RepaidBy record.ID
	// At is the catalog's Elapsed.
	At time.Duration
}

// openLoans returns the loans that will yet be repaid, and the present time.
// It leaves out those that a takes over: an earlier try at its snapshot, and any that the same snapshot repays.
func (d *director) openLoans(ctx context.Context, a applicant) (open []loan, now time.Duration, err error) {
	err = d.Group.Read(ctx, func(r kv.Reader) error {
		now = d.Catalog.Trash.Elapsed(r)
		open = slices.DeleteFunc(d.loans(r), func(l loan) bool {
			to, _ := d.Catalog.Snapshots.Lookup(r, l.To)
			old, known := d.Catalog.Snapshots.Lookup(r, l.RepaidBy)
			return !known || !old.Expired() && (old.Held || !old.LockedUntil.IsZero() || now-l.At > loanTerm) || !to.Listed() && l.To == a.id || l.RepaidBy == a.replaces.ID
		})
		return nil
	})
	return open, now, err
}

func (d *director) loans(r kv.Reader) (all []loan) {
	if setting, ok := settings.Get(r, loanTopic, d.site); ok && kv.Unmarshal(setting.Value, &all) != nil {
		return nil
	}
	return all
}

// owedBeside reports whether room that others have been let into has yet to return.
func (d *director) owedBeside(ctx context.Context, a applicant) (bool, error) {
	open, _, err := d.openLoans(ctx, a)
	return len(open) > 0, err
}

// lend records a loan, before any of the room is taken.
func (d *director) lend(ctx context.Context, a applicant) error {
	open, now, err := d.openLoans(ctx, a)
	var recorded bool
	d.Group.Look(func(r kv.Reader) {
		recorded = slices.ContainsFunc(d.loans(r), func(l loan) bool { return l.To == a.id && l.RepaidBy == a.replaces.ID && now-l.At < loanTerm/2 })
	})
	if err != nil || recorded {
		return err
	}
	open = append(open[max(0, len(open)+1-maxLoans):], loan{To: a.id, RepaidBy: a.replaces.ID, At: now})
	return d.Gossip.Set(ctx, loanTopic, d.site, kv.Encode(open))
}
