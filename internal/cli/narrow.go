package cli

import (
	"context"
	"iter"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meshvault/internal/api"
	"meshvault/internal/api/client"
	"meshvault/internal/format/record"
)

// narrowing holds the flags that say which snapshots a command considers.
type narrowing struct {
	*app
	hostName, dataset, before string
	// A site knows nothing of these two, so the host looks through its list.
	tags, paths []string
}

func newNarrowing(a *app, cmd *cobra.Command) *narrowing {
	n := &narrowing{app: a}
	flags := cmd.Flags()
	flags.StringVarP(&n.hostName, "host", "H", "", "only snapshots of the host with this `name`")
	flags.StringVar(&n.dataset, "dataset", "", "only snapshots of the dataset with this `name`")
	flags.StringArrayVar(&n.tags, "tag", nil, "only snapshots with all of these `tags`, separated by commas; repeat it for alternatives")
	flags.StringArrayVar(&n.paths, "path", nil, "only snapshots for which this `path` was a source; may be repeated")
	flags.StringVar(&n.before, "before", "", "only snapshots made by this local `time`"+`, as in "2027-01-31 18:00"`)
	return n
}

// latestRequest asks a site for the latest of the snapshots, tags and paths aside.
func (n *narrowing) latestRequest() (req api.ResolveRequest, err error) {
	req = api.ResolveRequest{Spec: api.Latest, Dataset: n.dataset}
	if n.before != "" {
		if req.Before, err = parseTime(n.before, true); err != nil {
			return req, err
		}
	}
	req.Host, err = n.host(n.hostName)
	return req, err
}

// list yields the snapshots at a site among which req and the tags and paths choose.
func (n *narrowing) list(ctx context.Context, site *client.Site, req api.ResolveRequest) iter.Seq2[api.SnapshotInfo, error] {
	return func(yield func(api.SnapshotInfo, error) bool) {
		for info, err := range site.Snapshots(ctx, req.Host, req.Dataset) {
			wanted := n.labelled(&info.Snapshot) && (req.Before.IsZero() || !info.Snapshot.Time.After(req.Before))
			if (wanted || err != nil) && !yield(info, err) {
				return
			}
		}
	}
}

// labelled reports whether s has the tags and paths, by restic's rules: an empty list of tags means none.
func (n *narrowing) labelled(s *record.Snapshot) bool {
	hasAll := func(list string) bool {
		return list == "" && len(s.Tags) == 0 ||
			!slices.ContainsFunc(strings.Split(list, ","), func(tag string) bool { return !slices.Contains(s.Tags, strings.TrimSpace(tag)) })
	}
	lacks := func(given string) bool {
		if !path.IsAbs(given) {
			given, _ = filepath.Abs(given) // Without a working folder it matches nothing.
		}
		return !slices.Contains(sourcePaths(s), path.Clean(given))
	}
	return (len(n.tags) == 0 || slices.ContainsFunc(n.tags, hasAll)) && !slices.ContainsFunc(n.paths, lacks)
}
