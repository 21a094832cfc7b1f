package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

// picker finds the snapshots that an operator names or selects.
type picker struct {
	*snapshotFilter
	// many lets a command take more snapshots than one call does, although it may then stop half way.
	many bool
	// coming has a selection take the snapshots that have yet to reach the site too.
	coming bool
	// reason is that of a hold.
	reason string
}

func addPickFlags(a *app, cmd *cobra.Command) *picker {
	p := &picker{snapshotFilter: newSnapshotFilter(a, cmd)}
	p.addLatest()
	return p
}

// specs returns the arguments, or if there are none the IDs of what approve takes from the selection.
func (p *picker) specs(ctx context.Context, args []string, approve func(choose.Selection) ([]api.SnapshotInfo, error)) ([]string, error) {
	selects, err := p.selects(args)
	if err == nil {
		err = p.checkFlags(args)
	}
	if !selects || err != nil {
		return args, err
	}
	found, _, err := p.selection(ctx, p.coming)
	if err != nil {
		return nil, err
	}
	if day, isDate := p.dayLeftOut(); isDate {
		// With --latest, moving the bound would select other snapshots. These are selected by either reading of the date.
		found.Sure = slices.DeleteFunc(found.Sure, func(s api.SnapshotInfo) bool { return !s.Snapshot.Time.Before(day) })
		if len(found.Sure) == 0 && found.Err() == nil {
			return nil, fmt.Errorf(`no snapshot from before %s is selected; to take that day too, write "%[1]s 23:59"`, p.before)
		}
	}
	list, err := approve(found)
	for i := range list {
		args = append(args, list[i].ID.String())
	}
	p.many = true
	return args, err
}

// dayLeftOut returns the start of the day that --before names, if it is a bare date and the command ends something.
func (p *picker) dayLeftOut() (start time.Time, isDate bool) {
	if _, err := time.Parse(time.DateOnly, p.before); err != nil || !p.ends {
		return start, false
	}
	start, err := choose.ParseTime(p.before, false)
	return start, err == nil
}

// checkFlags refuses those that would not narrow what is changed, as they seem to.
func (p *picker) checkFlags(args []string) error {
	if slices.ContainsFunc(p.tags, func(tags string) bool { return strings.TrimSpace(tags) == "" }) {
		return errEmpty("tag")
	}
	if _, isDate := p.dayLeftOut(); isDate && slices.Contains(args, api.Latest) {
		return fmt.Errorf(`--before %s may or may not mean that day too: add a time, as in "%[1]s 00:00"`, p.before)
	}
	if len(args) == 0 || slices.Contains(args, api.Latest) {
		return nil
	}
	for _, name := range []string{"host", "dataset", "machine", "tag", "path", "before"} {
		if p.set.Changed(name) {
			return fmt.Errorf("--%s does not narrow a list of IDs; give one or the other", name)
		}
	}
	return nil
}

// onlyIfDecided is for a command that ends snapshots or their holds, and so acts on all of a selection or not at all.
func onlyIfDecided(found choose.Selection) ([]api.SnapshotInfo, error) {
	if err := found.Err(); err != nil {
		return nil, fmt.Errorf("%w\nNothing has been done. Try again once the sites that have those answer, or name the snapshots by their IDs", err)
	}
	return found.Sure, nil
}

// change finds the snapshots and then applies a method to their IDs, at the first site that knows of them.
func change[Resp any](ctx context.Context, a *app, p *picker, specs []string, method rpc.Method[api.IDs, Resp]) (ids []record.ID, replies []*Resp, err error) {
	err = p.withIDs(ctx, a, specs, func(site *client.Site, found *api.IDs) error {
		found.Reason = p.reason
		resp, err := client.ChangeSnapshots(ctx, site, method, found)
		if err == nil {
			ids, replies = append(ids, found.IDs...), append(replies, resp)
		}
		return err
	})
	return ids, replies, err
}

// changed says what has been done to some snapshots.
func (a *app) changed(ids []record.ID, done string) error {
	return a.result(api.IDs{IDs: ids}, done, nameSnapshots(ids))
}

func nameSnapshots(ids []record.ID) string {
	if len(ids) == 1 {
		return "snapshot " + ids[0].Short()
	}
	return text.Count(len(ids), "snapshot")
}

// withIDs calls do for the snapshots, in several batches if they are many.
func (p *picker) withIDs(ctx context.Context, a *app, specs []string, do func(*client.Site, *api.IDs) error) error {
	if !p.many {
		return p.withBatch(ctx, a, specs, do)
	}
	done := 0
	for batch := range slices.Chunk(specs, selectionBatch) {
		switch err := p.withBatch(ctx, a, batch, do); {
		case err == nil:
		case done == 0 && ctx.Err() == nil:
			return err
		default:
			return exit.PartWay(fmt.Sprintf("stopped after %d of %d snapshots, and the next %d may be done too", done, len(specs), len(batch)), err)
		}
		done += len(batch)
	}
	return nil
}

// selectionBatch is how many snapshots of a selection one call changes. Backups wait for each call's entry in the log.
const selectionBatch = 1000

// withBatch calls do at the first site that knows of the snapshots. It decides
// once what "latest" means, so that a change of site cannot make that a second one.
func (p *picker) withBatch(ctx context.Context, a *app, specs []string, do func(*client.Site, *api.IDs) error) error {
	prefixes, sites := slices.Compact(slices.Sorted(slices.Values(specs))), a.failover("")
	if i := slices.Index(prefixes, api.Latest); i >= 0 {
		if p.snapshotFilter == nil || p.hostName == "" {
			return errors.New(`"latest" needs --host here, and means a listed snapshot: see "meshvault snapshots" and "meshvault trash" for IDs`)
		}
		req, err := p.latestRequest()
		if err != nil {
			return err
		}
		latest, _, err := a.findLatest(ctx, req, a.messages.Printf)
		if err != nil {
			return err
		}
		prefixes[i], sites.Declined = latest.ID.String(), rpc.NotFound
	}
	var found *api.IDs
	return sites.Run(ctx, func(sites []*client.Site) (err error) {
		if found == nil {
			if found, err = client.Call(ctx, sites[0], api.Identify, &api.IdentifyRequest{Prefixes: prefixes}); err != nil {
				return err
			}
		}
		return do(sites[0], found)
	})
}
