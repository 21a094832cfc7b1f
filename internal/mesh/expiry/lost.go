package expiry

import (
	"cmp"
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
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

const (
	// levelTime is how long a list of what is lost waits for the other sites' records.
	levelTime = 15 * time.Second
	// lapseTime is how long a site may be out of contact only because its records fill a slow link.
	lapseTime = time.Minute
)

// lost answers a question on which an operator may wipe a site, so it first asks all the others, retired or not.
func (e *Expiry) lost(ctx context.Context, req *api.LostRequest) (*api.LostResponse, error) {
	if err := e.config.Gossip.AwaitCatalog(ctx); err != nil {
		return nil, err
	}
	c, resp := e.config.Catalog, &api.LostResponse{}
	var counted catalog.Counted
	var answered []string
	if req.After == 0 {
		var err error
		if counted, answered, err = e.survey(ctx, resp); err != nil {
			return nil, err
		}
		if e.config.Stranded != nil {
			resp.Snapshots = e.config.Stranded(ctx)
		}
	}
	return resp, e.config.Group.Read(ctx, func(r kv.Reader) error {
		if c.Mesh.LeftBehind(r) { // It counts its own copies, and the members do not.
			return rpc.Errorf(rpc.Retired, "site %s is retired, so it can't tell what the members lack: ask one of those", c.Site)
		}
		if err := c.Mesh.MaySpeak(r); err != nil {
			return err
		}
		switch progress := rebuild.StatusOf(c.Mesh, r); progress.Stage {
		case rebuild.Whole:
		case rebuild.Replaying:
			return progress.Refusal()
		default:
			resp.Incomplete = progress.String()
		}
		if req.After == 0 {
			resp.Snapshots = slices.DeleteFunc(resp.Snapshots, func(b api.Brief) bool { // Those that the catalog knows follow in their turn.
				_, known := c.Snapshots.Lookup(r, b.ID)
				return known
			})
			e.noteHandovers(r, resp)
			e.noteUnconfirmed(r, resp, counted, answered)
		}
		for entry := range c.Snapshots.Unlisted(r, req.After) {
			if !entry.Lost() {
				continue
			}
			resp.Snapshots = append(resp.Snapshots, api.BriefOf(entry.ID, &entry.Snapshot))
			if len(resp.Snapshots) >= page {
				resp.Next = entry.Seq
				return nil
			}
		}
		return nil
	})
}

// noteHandovers adds the trash that no member has, and what old machines have yet to hand over. The trash
// of a retired site that is running is listed, since an empty list means that the site can be stopped.
func (e *Expiry) noteHandovers(r kv.Reader, resp *api.LostResponse) {
	c := e.config.Catalog
	formers := machines.Formers(r)
	noteFormers := func(entry *catalog.Entry) {
		for _, f := range formers {
			if slices.Contains(entry.Holders, f.Name()) {
				resp.Incomplete = fmt.Sprintf("the old machines of site %s have snapshots that no site has; keep them running until those are copied", f.Name())
			}
		}
	}
	for entry := range c.Trash.Elsewhere(r) {
		if !entry.LostInTrash() {
			continue
		}
		noteFormers(&entry)
		if heldByAny(&entry, resp.Running) && len(resp.Snapshots) < page {
			resp.Snapshots = append(resp.Snapshots, api.BriefOf(entry.ID, &entry.Snapshot))
		} else {
			resp.InTrash++
		}
	}
	for entry := range c.Snapshots.Unlisted(r, 0) {
		if len(formers) == 0 {
			break
		}
		if entry.Lost() {
			noteFormers(&entry)
		}
	}
}

// noteUnconfirmed warns of snapshots that no member which counts has, and adds those of them that a running retired site has.
func (e *Expiry) noteUnconfirmed(r kv.Reader, resp *api.LostResponse, counted catalog.Counted, answered []string) {
	c := e.config.Catalog
	warned := false
	warn := func(site string) { // No other doubt hides this one, nor does this hide another.
		if warned {
			return
		}
		if warned = true; resp.Incomplete != "" {
			resp.Incomplete += "; and "
		}
		resp.Incomplete += fmt.Sprintf("site %s can't read all of its data; see `meshvault status --site %[1]s`", site)
	}
	if !e.config.Gossip.Readable() {
		warn(c.Site)
	}
	note := func(entry *catalog.Entry) {
		unconfirmed := len(entry.Sites) > 0 && !counted.Any(entry.Sites)
		if unconfirmed {
			if i := slices.IndexFunc(entry.Sites, func(site string) bool { return slices.Contains(answered, site) }); i >= 0 {
				warn(entry.Sites[i])
			} else if resp.Incomplete == "" { // The survey has named any that did not answer.
				warn(entry.Sites[0])
			}
		}
		if unconfirmed && heldByAny(entry, resp.Running) && len(resp.Snapshots) < page {
			resp.Snapshots = append(resp.Snapshots, api.BriefOf(entry.ID, &entry.Snapshot))
		}
	}
	for entry := range c.Snapshots.Unlisted(r, 0) {
		note(&entry)
	}
	for entry := range c.Trash.Elsewhere(r) {
		note(&entry)
	}
}

func heldByAny(entry *catalog.Entry, holders []string) bool {
	return slices.ContainsFunc(entry.Holders, func(holder string) bool { return slices.Contains(holders, holder) })
}

// survey fetches the other sites' records, notes in resp what that has left open, and returns the sites that count and those that answered.
func (e *Expiry) survey(ctx context.Context, resp *api.LostResponse) (catalog.Counted, []string, error) {
	c, others := e.config.Catalog, e.others()
	heard, err := e.level(ctx, others)
	if err != nil {
		return nil, nil, err
	}
	contacts, err := e.config.Gossip.LeaderContacts(ctx)
	if err != nil {
		return nil, nil, err
	}
	var retired map[string]bool
	ahead := map[string]time.Time{} // when each site last answered that had more records than have arrived
	e.config.Group.Look(func(r kv.Reader) {
		retired = members.Retired(r)
		for _, contact := range contacts {
			if ledger.Short(r, contact.Ahead) > 0 {
				ahead[contact.Site] = contact.LastHeard
			}
		}
	})
	var unheard, answered []string
	for i, site := range others {
		last, unread := ahead[site]
		if heard[i] == gossip.Silent && unread && time.Since(last) < lapseTime {
			heard[i] = gossip.Partly
		}
		if heard[i] > gossip.Partly {
			answered = append(answered, site)
		}
		switch {
		case retired[site] && heard[i] == gossip.Partly:
			return nil, nil, rpc.Errorf(rpc.Rebuilding, "site %s has yet to read all the records and bucket writes of %s, which is retired; keep that running if it is, and ask again", c.Site, site)
		case retired[site] && heard[i] > gossip.Partly:
			resp.Running = append(resp.Running, site)
		case heard[i] <= gossip.Partly && (!retired[site] || unread):
			unheard = append(unheard, site)
		}
	}
	if len(unheard) > 0 {
		resp.Incomplete = fmt.Sprintf("site %s could not get the newest records of %s", c.Site, strings.Join(unheard, ", "))
	}
	resp.Incomplete = cmp.Or(e.unexplained(ctx, answered), resp.Incomplete)
	return gossip.Confirmed(others, heard), answered, nil
}

// level fetches the sites' records. One that answers over its link is never Silent,
// although that may be too slow and busy for a new connection to open at once.
func (e *Expiry) level(ctx context.Context, sites []string) (heard []gossip.Hearing, err error) {
	fetch := func(sites []string, patience time.Duration) []gossip.Hearing {
		ctx, cancel := context.WithTimeout(ctx, levelTime)
		defer cancel()
		return e.config.Gossip.Level(ctx, sites, patience)
	}
	heard = fetch(sites, catchUpTime)
	silent := slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return heard[slices.Index(sites, site)] != gossip.Silent })
	slow, err := e.config.Gossip.StillHeard(ctx, silent)
	for i, again := range fetch(slow, levelTime) {
		heard[slices.Index(sites, slow[i])] = max(again, gossip.Partly)
	}
	return heard, err
}
