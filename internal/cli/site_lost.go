package cli

import (
	"context"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/wait"
)

func siteLostCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "lost",
		Short: "List the snapshots that no remaining site has the whole of",
		Long: `List the snapshots that were confirmed, but that no member has the whole of: their
site was retired, rebuilt or damaged before another had copied them.
"meshvault forget" gives them up, and frees the parts that did arrive. Of the trash,
it lists what a retired site that is running has yet to hand over, and counts the rest.

A member answers, once it has asked all the other sites. It warns if one of them was out of reach.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			lost, err := a.findLost(cmd.Context())
			if err != nil {
				return err
			}
			a.noteLostTrash(lost)
			if a.json || len(lost.Snapshots) == 0 {
				return a.result(lost.Snapshots, "%s", noneLost(lost))
			}
			return printBriefs(a, lost.Snapshots)
		},
	}
}

// noneLost words an empty list. No site can know what another confirmed just before it was destroyed or rolled back.
func noneLost(lost *api.LostResponse) string {
	const unheardOf = " A site that was destroyed or rolled back may have had backups that no other heard of."
	switch {
	case lost.Incomplete != "":
		return "It is not known whether snapshots are lost. None is among those that the sites in reach have heard of."
	case lost.InTrash > 0:
		return "Of the known snapshots, only some in the trash are lost." + unheardOf
	}
	return "No known snapshot is lost." + unheardOf
}

func (a *app) noteLostTrash(lost *api.LostResponse) {
	if lost.InTrash > 0 {
		a.messages.Printf("no remaining site has the whole of %s in the trash, so `meshvault undelete` can't bring that back", text.Count(lost.InTrash, "snapshot"))
	}
}

// lostPatience outlasts the minute for which a site that has gone silent may only be filling a slow link with its last records.
const lostPatience = 75 * time.Second

// awaitLost repeats find while the sites are not yet sure that they have all they can get of a retired site's records.
func awaitLost(ctx context.Context, find func(context.Context) (*api.LostResponse, error), say func(string, ...any)) (*api.LostResponse, error) {
	tell := sync.OnceFunc(func() { say("waiting for the last records of the retired sites, to learn what is lost") })
	for deadline := time.Now().Add(lostPatience); ; tell() {
		late := !time.Now().Before(deadline)
		if lost, err := find(ctx); rpc.CodeOf(err) != rpc.Rebuilding || late || !wait.Sleep(ctx, time.Second) {
			return lost, err
		}
	}
}

// findLost asks the sites in turn, and warns if none is sure of its answer.
func (a *app) findLost(ctx context.Context) (*api.LostResponse, error) {
	var search client.LostSearch
	err := a.atSite(func(site *client.Site) error { return search.Hear(site.Lost(ctx)) })
	return search.Result(err, a.warnIncomplete)
}
