package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/host/mount"
	"github.com/meshvault/meshvault/internal/rpc"
)

func mountCommand(a *app) *cobra.Command {
	var among *snapshotFilter
	cfg := mount.Config{Warn: a.warn}
	cmd := &cobra.Command{
		Use:   "mount FOLDER",
		Short: "Show the snapshots as a read-only file system",
		Long: `Show a site's snapshots as a read-only file system, until interrupted or unmounted.
They are under ids/, snapshots/, hosts/, datasets/ and tags/. Only what is read is fetched.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			req, err := among.latestRequest()
			if err != nil {
				return err
			}
			boundMemory()
			return a.listAt(cmd.Context(), func(site *client.Site) error {
				pins := &fetch.Pins{Site: site}
				defer pins.Close()
				warned := new(mountWarnings)
				cfg.Dir, cfg.Source, cfg.Latest = args[0], pins.Source, a.latestForMount(req, pins)
				cfg.Snapshots = func(ctx context.Context) iter.Seq2[api.SnapshotInfo, error] {
					return among.listForMount(ctx, site, req, pins, warned)
				}
				cfg.Resolve = func(ctx context.Context, prefix string) error {
					_, err := site.Resolve(ctx, api.ResolveRequest{Spec: prefix})
					for _, other := range site.Others {
						if rpc.CodeOf(err) != rpc.NotFound {
							break
						} else if _, missed := other.Resolve(ctx, api.ResolveRequest{Spec: prefix}); missed == nil {
							err = nil
						}
					}
					if err != nil {
						a.warn(err)
					}
					return err
				}
				cfg.Ready = func() {
					_ = a.result(map[string]string{"mounted": cfg.Dir, "site": site.Name}, // The mount works without this line.
						"ready: serving %s's snapshots at %s; press Ctrl-C or unmount it to stop", site.Name, cfg.Dir)
				}
				return mount.Serve(cmd.Context(), cfg)
			})
		},
	}
	among = newSnapshotFilter(a, cmd)
	cmd.Flags().BoolVar(&cfg.AllowOther, "allow-other", false, "let other users read what the recorded permissions allow")
	return cmd
}

// mountWarnings are each given once, however often the list is read.
type mountWarnings struct{ share, undecided sync.Once }

// listForMount yields the snapshots to show, and tells pins which sites list them.
func (n *snapshotFilter) listForMount(ctx context.Context, site *client.Site, req api.LatestRequest, pins *fetch.Pins, warned *mountWarnings) iter.Seq2[api.SnapshotInfo, error] {
	return func(yield func(api.SnapshotInfo, error) bool) {
		var others api.Others
		found, err := n.list(ctx, site, req, listing{anywhere: n.siteName == "", others: &others})
		if err != nil {
			yield(api.SnapshotInfo{}, err)
			return
		}
		for _, info := range found.Sure {
			pins.Locate(info.ID, n.listersFirst(site, &info)...)
			if !yield(info, nil) {
				return
			}
		}
		if err := found.Err(); err != nil {
			warned.undecided.Do(func() { n.warnOfEach(err, "those are not shown") })
		}
		if len(others.Sites) > 0 {
			warned.share.Do(func() {
				n.messages.Printf("warning: %v; leave out --site to mount those too", leftOut(site.Name, others))
			})
		}
	}
}

// latestForMount finds a folder's latest as every command does, and gives each warning once. Its calls must not overlap.
func (a *app) latestForMount(among api.LatestRequest, pins *fetch.Pins) func(context.Context, *mount.Scope) (*api.SnapshotInfo, error) {
	said := map[string]bool{}
	return func(ctx context.Context, scope *mount.Scope) (*api.SnapshotInfo, error) {
		req := among
		req.Host, req.Dataset = cmp.Or(scope.Host, req.Host), cmp.Or(scope.Dataset, req.Dataset)
		if scope.Tag != "" {
			req.Tags = []string{scope.Tag}
			for i, tags := range among.Tags {
				req.Tags = append(req.Tags[:i], tags+","+scope.Tag)
			}
		}
		info, sites, err := a.findLatest(ctx, req, func(format string, args ...any) {
			if line := fmt.Sprintf(format, args...); strings.HasPrefix(line, "warning:") && !said[line] {
				said[line] = true
				a.messages.Printf("%s", line)
			}
		})
		if err == nil {
			pins.Locate(info.ID, choose.Inside(info, sites)...)
		}
		return info, err
	}
}
