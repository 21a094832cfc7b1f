package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/text"
)

const snapshotHelp = `SNAPSHOT is an ID or a unique prefix of one, "latest", or a date such as 2027-01-31
for the latest by the end of that day. With :PATH after it, that folder stands for "/".
"latest" is refused if it could mean several hosts, or several datasets that no path decides between.`

const lastGoodHelp = "take each job's last good snapshot, if its newest is rewritten, shrunken or suspect"

// chooser finds the snapshot that an argument means, among those that a command's flags allow.
type chooser struct {
	*snapshotFilter
	choose.Chooser
	lastGood bool
}

func newChooser(a *app, cmd *cobra.Command) *chooser {
	among := newSnapshotFilter(a, cmd)
	c := &chooser{snapshotFilter: among, Chooser: choose.Chooser{Among: among.latestRequest, Latest: a.findLatest, Sites: a.sites, Notify: a.messages.Printf}}
	c.EachLatest = func(ctx context.Context, req api.LatestRequest) ([]latest.Found, error) {
		return a.findEachLatest(ctx, req, c.lastGood)
	}
	return c
}

// findEachLatest returns the newest snapshot, or the last good one, of every job that matches.
func (a *app) findEachLatest(ctx context.Context, req api.LatestRequest, lastGood bool) ([]latest.Found, error) {
	sites, others, err := a.sitesFor(&req)
	if err != nil {
		return nil, err
	}
	fleet, err := latest.FindFleet(ctx, sites, others, req, []string{cmp.Or(req.HostPattern, "*")}, a.warn)
	if err != nil {
		return nil, err
	}
	fleet.LastGood = lastGood
	return fleet.Each(ctx, a.siteName != "", a.messages.Printf)
}

// checkGood exits 3 if --last-good has had to take snapshots that the detector doubts, for lack of better ones.
func checkGood(taken []*api.SnapshotInfo) error {
	doubtful := slices.DeleteFunc(taken, func(info *api.SnapshotInfo) bool { return latest.Doubt(info) == "" })
	if len(doubtful) == 0 {
		return nil
	}
	first := doubtful[0]
	return exit.With(exit.Partial, fmt.Errorf("no snapshot is known to be good for %s; one is %s of host %s: %s",
		text.Count(len(doubtful), "job"), first.ID.Short(), first.Snapshot.Host, latest.Doubt(first)))
}

func (a *app) warn(err error) { a.messages.Printf("warning: %v", err) }

// warnOfEach gives each line of an error a warning of its own, and then says what comes of them.
func (a *app) warnOfEach(err error, outcome string) {
	for line := range strings.SplitSeq(err.Error()+"\n"+outcome, "\n") {
		a.messages.Printf("warning: %s", line)
	}
}
