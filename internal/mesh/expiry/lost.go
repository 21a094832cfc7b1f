package expiry

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// levelTime is how long a list of what is lost waits for the other sites' records.
const levelTime = 15 * time.Second

// lost answers a question on which an operator may wipe a site, so it first asks all the others, retired or not.
func (e *Expiry) lost(ctx context.Context, req *api.LostRequest) (*api.LostResponse, error) {
	if err := e.config.Gossip.AwaitCatalog(ctx); err != nil {
		return nil, err
	}
	c, resp := e.config.Catalog, &api.LostResponse{}
	if req.After == 0 {
		if err := e.survey(ctx, resp); err != nil {
			return nil, err
		}
	}
	return resp, e.config.Group.Read(ctx, func(r kv.Reader) error {
		if err := e.refuseIfRetired(r); err != nil {
			return err
		}
		switch rebuild := c.Rebuild(r); rebuild.Stage {
		case catalog.Whole:
		case catalog.Replaying:
			return rebuild.Refusal()
		default:
			resp.Doubt = rebuild.String()
		}
		for entry := range c.Pending(r, req.After) {
			if !entry.Lost() {
				continue
			}
			resp.Snapshots = append(resp.Snapshots, api.BriefOf(entry.ID, &entry.Snapshot))
			if len(resp.Snapshots) == page {
				resp.Next = entry.Seq
				return nil
			}
		}
		return nil
	})
}

// survey fetches the other sites' records, and notes in resp what that has left open.
func (e *Expiry) survey(ctx context.Context, resp *api.LostResponse) error {
	c := e.config.Catalog
	var others []string
	e.config.Group.Look(func(r kv.Reader) {
		for _, m := range c.Sites(r) {
			if m.Name != c.Site {
				others = append(others, m.Name)
			}
		}
	})
	asking, cancel := context.WithTimeout(ctx, levelTime)
	defer cancel()
	heard := e.config.Gossip.Level(asking, others, catchUpTime)
	contacts, err := e.config.Gossip.LeaderContacts(ctx)
	if err != nil {
		return err
	}
	var retired map[string]bool
	e.config.Group.Look(func(r kv.Reader) { retired = c.Retired(r) })
	var unheard []string
	for i, site := range others {
		inContact := slices.ContainsFunc(contacts, func(c gossip.Contact) bool { return c.Site == site && c.Up })
		switch {
		case retired[site] && heard[i] == gossip.Partly:
			return rpc.Errorf(rpc.Rebuilding, "site %s has yet to read all the records of %s, which is retired but running; keep that running, and ask again", c.Site, site)
		case retired[site] && heard[i] == gossip.Wholly:
			resp.Running = append(resp.Running, site)
		case heard[i] != gossip.Wholly && (!retired[site] || inContact):
			unheard = append(unheard, site)
		}
	}
	if len(unheard) > 0 {
		resp.Doubt = fmt.Sprintf("site %s could not get the newest records of %s", c.Site, strings.Join(unheard, ", "))
	}
	return nil
}

// refuseIfRetired sends a caller on to a member. A retired site counts its own copies, and the members do not.
func (e *Expiry) refuseIfRetired(r kv.Reader) error {
	if c := e.config.Catalog; c.Retired(r)[c.Site] && len(c.Members(r)) > 1 {
		return rpc.Errorf(rpc.Retired, "site %s is retired, and so not a member of the mesh: ask a site that remains", c.Site)
	}
	return nil
}
