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
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/rpc"
)

// listHereOrEverywhere returns one site's list, with a warning if others have more. Snapshots that are named are looked for at those too.
func (n *snapshotFilter) listHereOrEverywhere(ctx context.Context, req api.LatestRequest, everywhere, named bool) (found choose.Selection, err error) {
	if everywhere {
		return n.listEverywhere(ctx, req)
	}
	var others api.Others
	var asked string
	err = n.preferComplete(func(site *client.Site, complete bool) (err error) {
		asked = site.Name
		found, err = n.list(ctx, site, req, listing{complete: complete, others: &others})
		return err
	})
	switch {
	case err != nil || len(others.Sites) == 0:
	case named && n.siteName == "":
		return n.listEverywhere(ctx, req)
	default:
		n.messages.Printf("warning: %v; `meshvault snapshots --everywhere` lists them all", leftOut(asked, others))
	}
	return found, err
}

// readable is how a command lists what it will read: all that any site has, unless the user has chosen one.
func (a *app) readable(others *api.Others) listing {
	return listing{anywhere: a.siteName == "", coming: a.siteName == "", nameComing: true, others: others}
}

// listEverywhere joins the lists of all sites. A snapshot's Sites are those that have just listed it. It warns of each site that gave no whole list.
func (n *snapshotFilter) listEverywhere(ctx context.Context, req api.LatestRequest) (joined choose.Selection, err error) {
	type answer struct {
		choose.Selection
		err error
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
				if own.Selection, own.err = n.list(ctx, site, req, listing{}); own.err == nil {
					own.err = checkComplete(ctx, site)
				}
			})
		}
		asking.Wait()
	}
	answered, places := false, map[record.ID]int{}
	for i, own := range answers {
		if rpc.CodeOf(own.err) == rpc.Denied {
			return joined, own.err
		}
		if own.err != nil && rpc.CodeOf(own.err) != rpc.Rebuilding {
			err = cmp.Or(err, own.err)
			continue
		}
		answered = true
		for _, info := range own.Sure {
			if _, known := places[info.ID]; !known {
				places[info.ID], info.Sites = len(joined.Sure), nil
				joined.Sure = append(joined.Sure, info)
			}
			all := &joined.Sure[places[info.ID]]
			all.Sites, all.Verdict = append(all.Sites, sites[i].Name), all.Verdict.Merge(info.Verdict)
			all.Head, all.Sibling = all.Head && info.Head, all.Sibling || info.Sibling
			slices.Sort(all.Sites)
		}
	}
	if !answered {
		return joined, err
	}
	for i, own := range answers {
		for _, open := range own.Undecided {
			if _, known := places[open.ID]; !known {
				places[open.ID], joined.Undecided = -1, append(joined.Undecided, open)
			}
		}
		if own.err != nil && !latest.IsRetired(sites[i], sites) {
			n.warnIncomplete(own.err.Error())
		}
	}
	return joined, nil
}

// listersFirst returns the sites from which to read a snapshot that a site has described. Those that list it come first, and that site
// before the others, unless it is about to drop its copy. The rest follow, since a copy may be dropped for one that another site has got since.
func (a *app) listersFirst(site *client.Site, info *api.SnapshotInfo) []*client.Site {
	if a.offline != nil {
		return []*client.Site{site}
	}
	a.learning.Lock()
	defer a.learning.Unlock()
	known := slices.Concat([]*client.Site{site}, site.Others, a.learnt)
	more := a.otherSites(known)
	a.learnt = append(a.learnt, more...)
	var listers, rest []*client.Site
	for _, other := range append(known, more...) {
		if slices.Contains(info.Sites, other.Name) {
			listers = append(listers, other)
		} else {
			rest = append(rest, other)
		}
	}
	if info.Leaving && len(listers) > 1 && listers[0] == site {
		listers = append(listers[1:], site)
	}
	return choose.Inside(info, append(listers, rest...))
}

// leftOut says what a site's list lacks.
func leftOut(site string, others api.Others) error {
	if others.Stay {
		return fmt.Errorf("site %s keeps only a share of the snapshots, and there are more at %s", site, strings.Join(others.Sites, ", "))
	}
	return fmt.Errorf("site %s has yet to fetch some of the snapshots, which are at %s", site, strings.Join(others.Sites, ", "))
}
