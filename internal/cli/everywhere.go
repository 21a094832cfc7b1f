package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/rpc"
)

// listHereOrEverywhere returns one site's list, with a warning if others have more. Snapshots that are named are looked for at those too.
func (n *snapshotFilter) listHereOrEverywhere(ctx context.Context, req api.LatestRequest, everywhere, named bool) (list []api.SnapshotInfo, err error) {
	if everywhere {
		return n.listEverywhere(ctx, req)
	}
	var others api.Others
	var asked string
	err = n.preferComplete(func(site *client.Site, complete bool) error {
		list, asked = nil, site.Name
		for info, err := range n.list(ctx, site, req, listing{complete: complete, others: &others}) {
			if err != nil {
				return err
			}
			list = append(list, info)
		}
		return nil
	})
	switch {
	case err != nil || len(others.Sites) == 0:
	case named && n.siteName == "":
		return n.listEverywhere(ctx, req)
	default:
		n.messages.Printf("warning: %v; `meshvault snapshots --everywhere` lists them all", leftOut(asked, others))
	}
	return list, err
}

// readable is how find and mount list: all that any site keeps, unless the user has chosen one.
func (a *app) readable(others *api.Others) listing {
	return listing{anywhere: a.siteName == "", others: others}
}

// listEverywhere joins the lists of all sites. A snapshot's Sites are those that have just listed it. It warns of each site that gave no whole list.
func (n *snapshotFilter) listEverywhere(ctx context.Context, req api.LatestRequest) (joined []api.SnapshotInfo, err error) {
	type answer struct {
		list []api.SnapshotInfo
		err  error
	}
	var sites []*client.Site
	var answers []*answer
	more, err := n.sites()
	for ; len(more) > 0; more = n.otherSites(sites) {
		var asking sync.WaitGroup
		for _, site := range more {
			own := &answer{}
			sites, answers = append(sites, site), append(answers, own)
			asking.Go(func() {
				for info, err := range n.list(ctx, site, req, listing{}) {
					if own.err = err; err != nil {
						return
					}
					own.list = append(own.list, info)
				}
				own.err = checkComplete(ctx, site)
			})
		}
		asking.Wait()
	}
	answered, places := false, map[record.ID]int{}
	for i, own := range answers {
		if rpc.CodeOf(own.err) == rpc.Denied {
			return nil, own.err
		}
		if own.err != nil && rpc.CodeOf(own.err) != rpc.Rebuilding {
			err = cmp.Or(err, own.err)
			continue
		}
		answered = true
		for _, info := range own.list {
			if _, known := places[info.ID]; !known {
				places[info.ID], info.Sites = len(joined), nil
				joined = append(joined, info)
			}
			all := &joined[places[info.ID]]
			all.Sites, all.Verdict = append(all.Sites, sites[i].Name), all.Verdict.Merge(info.Verdict)
			all.Head, all.Sibling = all.Head && info.Head, all.Sibling || info.Sibling
			slices.Sort(all.Sites)
		}
	}
	if !answered {
		return nil, err
	}
	for i, own := range answers {
		if own.err != nil && !latest.IsRetired(sites[i], sites) {
			n.warnIncomplete(own.err.Error())
		}
	}
	return joined, nil
}

// listersFirst returns the sites from which to read a snapshot that a site has described: that one if it lists it, and else those that do.
func (a *app) listersFirst(site *client.Site, info *api.SnapshotInfo) (sites []*client.Site) {
	if slices.Contains(info.Sites, site.Name) || len(info.Sites) == 0 || a.offline != nil {
		return []*client.Site{site}
	}
	a.learning.Lock()
	defer a.learning.Unlock()
	known := slices.Concat([]*client.Site{site}, site.Others, a.learnt)
	more := a.otherSites(known)
	a.learnt = append(a.learnt, more...)
	for _, other := range append(known, more...) {
		if slices.Contains(info.Sites, other.Name) {
			sites = append(sites, other)
		}
	}
	if len(sites) == 0 {
		return []*client.Site{site} // Its refusal names them.
	}
	return sites
}

// leftOut says what a site's list lacks.
func leftOut(site string, others api.Others) error {
	if others.Stay {
		return fmt.Errorf("site %s keeps only a share of the snapshots, and there are more at %s", site, strings.Join(others.Sites, ", "))
	}
	return fmt.Errorf("site %s has yet to fetch some of the snapshots, which are at %s", site, strings.Join(others.Sites, ", "))
}
