package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

type findRun struct {
	*chooser
	snapshots        []string
	long, ignoreCase bool
	trash            bool
	// atNodes says that the site does the searching, and trashed which of the snapshots are in its trash.
	atNodes        bool
	trashed        map[record.ID]bool
	oldest, newest string
	// listedAt is the site whose list has the snapshots, unless they were named.
	listedAt *client.Site
	// missed names the jobs whose latest snapshots can't be had. The others are searched all the same.
	missed error
}

func findCommand(a *app) *cobra.Command {
	r := &findRun{}
	cmd := &cobra.Command{
		Use:   "find PATTERN...",
		Short: "Search snapshots for files by name",
		Long: `Search snapshots for files by name. A pattern may match anywhere in a path unless it
begins with "/", "**" stands for any number of folders, and a folder's match covers all in it.
"-s latest" searches the newest snapshot of every job that matches the options.

For an operator, all nodes of the site share the search, and slow it down while backups or
transfers run. Matches are printed as they come. "--latest 1" searches only each dataset's newest.`,
		Example: `  meshvault find --host web1 'invoice-*.pdf'
  meshvault find --trash --json 'passwords.xlsx'
  meshvault find -l -s latest -H web1 '/etc/**/*.conf'`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.buffered(func() error { return r.run(cmd.Context(), args) })
		},
	}
	r.chooser = newChooser(a, cmd)
	r.addLatest()
	flags := cmd.Flags()
	flags.StringArrayVarP(&r.snapshots, "snapshot", "s", nil, "search only this `snapshot`; may be repeated")
	flags.BoolVar(&r.trash, "trash", false, "search the snapshots in the trash too")
	flags.BoolVarP(&r.long, "long", "l", false, "show modes, owners, sizes and times")
	flags.BoolVarP(&r.ignoreCase, "ignore-case", "i", false, "match letters of either case")
	flags.StringVarP(&r.oldest, "oldest", "O", "", "only files modified at this `time` or later")
	flags.StringVarP(&r.newest, "newest", "N", "", "only files modified at this `time` or earlier")
	return cmd
}

func (r *findRun) run(ctx context.Context, patterns []string) error {
	boundMemory()
	var finder browse.Finder
	for _, pattern := range patterns {
		if err := finder.Filter.Include.Add(pattern, r.ignoreCase); err != nil {
			return err
		}
	}
	outside, err := r.period()
	if err != nil {
		return err
	}
	anywhere := slices.ContainsFunc(patterns, func(pattern string) bool { return !strings.HasPrefix(pattern, "/") })
	r.Much = anywhere
	if r.shared, err = r.sites(); err != nil { // There may be thousands of choices.
		return err
	}
	snapshots, err := r.candidates(ctx, patterns)
	if err != nil {
		return err
	}
	hits, unsearched, away := 0, []string{}, map[string]error{}
	for step, err := range r.steps(ctx, snapshots, patterns) {
		if err != nil {
			return err
		}
		s := snapshots[step.index]
		search := step.replay
		if step.Searched == nil {
			search = func(visit func(browse.Match) error) error {
				if listers := s.SnapshotInfo.Sites; len(listers) > 0 && !slices.ContainsFunc(listers, func(site string) bool { return away[site] == nil }) {
					return away[listers[0]] // Each snapshot would wait for them again.
				}
				return finder.Search(ctx, sourceFor(ctx, snapshots, step.index, anywhere), s.Snapshot.Root, visit)
			}
		} else if step.Problem != "" {
			unsearched = append(unsearched, s.ID.Short()+": "+step.Problem)
		}
		matches, err := r.printMatches(s, hits == 0, outside, search)
		if hits += min(matches, 1); r.keepersAway(s, err) {
			unsearched = append(unsearched, s.ID.Short()+": "+err.Error())
			for _, site := range s.SnapshotInfo.Sites {
				away[site] = err
			}
		} else if err != nil {
			return fmt.Errorf("snapshot %s: %w", s.ID.Short(), err)
		}
	}
	if len(unsearched) > 0 {
		r.missed = errors.Join(r.missed, fmt.Errorf("%s could not be searched, such as %s; try another --site", text.Count(len(unsearched), "snapshot"), unsearched[0]))
	}
	if partial := slices.DeleteFunc(slices.Clone(snapshots), func(s *choose.Chosen) bool { return s.Snapshot.Omitted == 0 }); len(partial) > 0 {
		r.messages.Printf("warning: the backup could not read everything in %s, such as %s, so there may have been more",
			text.Count(len(partial), "snapshot"), partial[len(partial)-1].ID.Short())
	}
	switch {
	case r.json && hits == 0:
		_, err = io.WriteString(r.stdout, "[]\n")
	case r.json:
		_, err = io.WriteString(r.stdout, "]\n")
	case hits == 0:
		r.messages.Printf("no match in %s", text.Count(len(snapshots), "snapshot"))
	}
	return cmp.Or(err, r.missed)
}

// printMatches prints what a search of one snapshot finds, and returns how much that is.
func (r *findRun) printMatches(s *choose.Chosen, first bool, outside func(browse.Match) bool, search func(func(browse.Match) error) error) (matches int, _ error) {
	err := search(func(m browse.Match) error {
		if outside(m) {
			return nil
		}
		matches++
		return r.print(s, m, first, matches == 1)
	})
	if matches > 0 && r.json && (err == nil || r.keepersAway(s, err)) {
		_, unwritten := fmt.Fprintf(r.stdout, "],\"hits\":%d}\n", matches)
		err = cmp.Or(unwritten, err)
	}
	return matches, err
}

// sourceFor returns where to read the i-th snapshot. Unless the patterns say where to look, a dataset's
// first snapshot is read whole, and so is one that turns out to differ much from the one before.
func sourceFor(ctx context.Context, snapshots []*choose.Chosen, i int, anywhere bool) chunk.Source {
	s := snapshots[i]
	whole := func(ctx context.Context) chunk.Map { return fetch.Ahead(ctx, s.Site, s.ID, "/", manifest.DepthFolders) }
	switch {
	case !anywhere:
	case i == 0 || unrelated(&snapshots[i-1].Snapshot, &s.Snapshot):
		return fetch.Chain{whole(ctx), s.Src}
	case s.Site.Distant():
		return fetch.OnceWide(s.Src, whole)
	}
	return s.Src
}

// terms describes the search for the audit log.
func (r *findRun) terms(patterns []string) *api.CompletenessRequest {
	terms := fmt.Sprintf("%q", patterns)
	r.set.Visit(func(f *pflag.Flag) {
		if slices.Contains([]string{"host", "dataset", "machine", "tag", "path", "before", "latest", "trash", "snapshot"}, f.Name) {
			terms += fmt.Sprintf(" --%s %s", f.Name, f.Value)
		}
	})
	const mostSent = 4 << 10
	return &api.CompletenessRequest{Placed: true, Search: fmt.Sprintf("%.*s", mostSent, strings.ToValidUTF8(terms, "?"))}
}

// unrelated reports whether two snapshots are of different things, by their records.
func unrelated(a, b *record.Snapshot) bool {
	return a.Host != b.Host || a.Dataset != b.Dataset || a.Job() != b.Job()
}

// period returns the test for files outside --oldest and --newest.
func (r *findRun) period() (outside func(browse.Match) bool, err error) {
	var from, to time.Time
	if r.oldest != "" {
		from, err = choose.ParseTime(r.oldest, false)
	}
	if r.newest != "" && err == nil {
		to, err = choose.ParseTime(r.newest, true)
	}
	return func(m browse.Match) bool {
		return r.oldest != "" && m.ModTime.Time().Before(from) || r.newest != "" && m.ModTime.Time().After(to)
	}, err
}

// appendMeant adds the snapshots that arg means. For "latest" those are the newest of each current job,
// and of any job that has stopped, if a folder with which a pattern begins leads to that.
func (r *findRun) appendMeant(ctx context.Context, list []*choose.Chosen, arg string, patterns []string) ([]*choose.Chosen, error) {
	meant, err := r.ChooseAll(ctx, arg)
	if len(meant) == 0 {
		return nil, err
	}
	r.missed = errors.Join(r.missed, err)
	folders := map[string]bool{}
	for _, pattern := range patterns {
		choices, err := glob.Expand(pattern)
		if err != nil {
			return nil, err
		}
		for _, choice := range choices {
			folder := path.Clean(choice)
			for glob.HasMeta(folder) {
				folder = path.Dir(folder)
			}
			if path.IsAbs(folder) && !choose.ByID(arg) {
				folders[folder] = true
			}
		}
	}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		for ; folder != "/"; folder = path.Dir(folder) {
			s, _, err := r.ChooseEntry(ctx, arg, folder, manifest.DepthEntry)
			absent := errors.As(err, new(choose.NoSuchPathError))
			if s != nil {
				meant = append(meant, s)
			} else if !absent && !errors.Is(err, latest.ErrAmbiguous) && r.missed == nil {
				return nil, err
			}
			if !absent || !r.ignoreCase { // Otherwise the name may only be spelt differently.
				break
			}
		}
	}
	listed := map[record.ID]bool{}
	return slices.DeleteFunc(append(list, meant...), func(s *choose.Chosen) (repeated bool) {
		repeated, listed[s.ID] = listed[s.ID], true
		return repeated
	}), nil
}

// candidates returns the snapshots to search, each dataset's together and oldest first.
func (r *findRun) candidates(ctx context.Context, patterns []string) (list []*choose.Chosen, err error) {
	terms := r.terms(patterns)
	if host, _ := r.host(r.hostName); r.offline == nil && r.loaded != nil && host != "" && failover.RecallFence(r.loaded, host).Known().Fenced {
		terms.Search = "" // The site may be outside the fence, and no site would log them.
	}
	if len(r.snapshots) > 0 {
		if r.last > 0 || r.trash {
			return nil, errors.New("--latest and --trash go with no --snapshot")
		}
		if _, err := call(ctx, r.app, api.Completeness, terms); err != nil {
			return nil, err
		}
	}
	for _, arg := range r.snapshots {
		if _, folder, _ := strings.Cut(arg, ":"); path.Join("/", folder) != "/" {
			return nil, fmt.Errorf("--snapshot takes no path; begin the pattern with %s/**/ instead", path.Join("/", folder))
		}
		if list, err = r.appendMeant(ctx, list, arg, patterns); err != nil {
			return nil, err
		}
	}
	if len(list) > 0 {
		return list, nil
	}
	req, err := r.latestRequest()
	if err != nil {
		return nil, err
	}
	err = r.preferComplete(func(site *client.Site, complete bool) error {
		caveat, err := client.Call(ctx, site, api.Completeness, terms)
		if err != nil {
			return err
		} else if caveat.Rebuilding != "" && complete {
			return rpc.Errorf(rpc.Rebuilding, "%s", caveat.Rebuilding)
		}
		list, r.atNodes, r.listedAt = nil, caveat.Searches, site
		r.Widen(ctx, site)
		var others api.Others
		found, err := r.selectAt(ctx, site, req, r.readable(&others))
		selected := found.Sure
		if err == nil && r.trash {
			selected, err = r.withTrash(ctx, site, req, selected)
		}
		for _, info := range selected {
			list = append(list, choose.Open(info, "/", r.listersFirst(site, &info), r.warn))
		}
		if r.missed = found.Err(); others.Stay {
			r.missed = errors.Join(r.missed, fmt.Errorf("%w; leave out --site to search those too", leftOut(site.Name, others)))
		} else if len(others.Sites) > 0 {
			r.warn(leftOut(site.Name, others))
		}
		return err
	})
	return list, err
}

// print writes one match, after its snapshot's heading if it is the first there.
// In JSON each snapshot is an element of an array, which the caller closes.
func (r *findRun) print(s *choose.Chosen, m browse.Match, firstSnapshot, firstMatch bool) (err error) {
	switch {
	case r.json && firstMatch:
		host, _ := json.Marshal(s.Snapshot.Host) // A string always encodes.
		dataset, _ := json.Marshal(s.Snapshot.Dataset)
		_, err = fmt.Fprintf(r.stdout, `%s{"snapshot":"%s","host":%s,"dataset":%s,"in_trash":%t,"matches":[`,
			map[bool]string{true: "[", false: ","}[firstSnapshot], s.ID, host, dataset, r.trashed[s.ID])
	case r.json:
		_, err = io.WriteString(r.stdout, ",")
	case firstMatch:
		err = r.printf("in %s (%s, %s, %s%s):", s.ID.Short(), s.Snapshot.Host, s.Snapshot.Dataset, text.Time(s.Snapshot.Time),
			map[bool]string{true: ", in the trash"}[r.trashed[s.ID]])
	}
	if r.json {
		return cmp.Or(err, r.printJSON(matchJSON{describeEntry(m.Path, m.Entry), s.Snapshot.Host, s.Snapshot.Dataset, s.ID}))
	}
	if m.Carried != nil && !r.long {
		r.messages.Printf("warning: %s in %s: %s", m.Path, s.ID.Short(), browse.DescribeCarry(m.Carried))
	}
	return cmp.Or(err, r.printEntry(m.Path, m.Entry, r.long))
}

// matchJSON is an entry that says where it is, so that a script needs nothing around it.
type matchJSON struct {
	entryJSON
	Host     string    `json:"host"`
	Dataset  string    `json:"dataset"`
	Snapshot record.ID `json:"snapshot"`
}
