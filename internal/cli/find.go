package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/text"
)

type findRun struct {
	*chooser
	snapshots        []string
	long, ignoreCase bool
	oldest, newest   string
}

func findCommand(a *app) *cobra.Command {
	r := &findRun{}
	cmd := &cobra.Command{
		Use:   "find PATTERN...",
		Short: "Search snapshots for files by name",
		Long: `Search snapshots for files by name. A pattern may match anywhere in a path unless it
begins with "/", "**" stands for any number of folders, and a folder's match covers all in it.`,
		Example: `  meshvault find --host web1 'invoice-*.pdf'
  meshvault find -l -s latest -H web1 '/etc/**/*.conf'`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.buffered(func() error { return r.run(cmd.Context(), args) })
		},
	}
	r.chooser = newChooser(a, cmd)
	flags := cmd.Flags()
	flags.StringArrayVarP(&r.snapshots, "snapshot", "s", nil, "search only this `snapshot`; may be repeated")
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
	snapshots, err := r.candidates(ctx, patterns)
	if err != nil {
		return err
	}
	hits := 0
	for i, s := range snapshots {
		src := s.Src
		if i > 0 && s.Snapshot.Root == snapshots[i-1].Snapshot.Root {
			if err := fetch.Announce(ctx, src, s.Snapshot.Root); err != nil {
				return fmt.Errorf("snapshot %s: %w", s.ID.Short(), err)
			}
		}
		// Unless the patterns say where to look, a dataset's first snapshot is read
		// whole, and so is one that turns out to differ much from the one before.
		if anywhere {
			whole := func(ctx context.Context) chunk.Map {
				return fetch.Ahead(ctx, s.Site, s.ID, "/", manifest.DepthFolders)
			}
			if i == 0 || unrelated(&snapshots[i-1].Snapshot, &s.Snapshot) {
				src = fetch.Chain{whole(ctx), src}
			} else if s.Site.Distant() {
				src = fetch.OnceWide(src, whole)
			}
		}
		matches := 0
		err := finder.Search(ctx, src, s.Snapshot.Root, func(m browse.Match) error {
			if outside(m) {
				return nil
			}
			matches++
			return r.print(s, m, hits == 0, matches == 1)
		})
		if matches > 0 && r.json && err == nil {
			_, err = fmt.Fprintf(r.stdout, "],\"hits\":%d}\n", matches)
		}
		hits += min(matches, 1)
		if err != nil {
			return fmt.Errorf("snapshot %s: %w", s.ID.Short(), err)
		}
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
	return err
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

// appendMeant adds the snapshots that arg means for the folders with which the patterns begin.
func (r *findRun) appendMeant(ctx context.Context, list []*choose.Chosen, arg string, patterns []string) ([]*choose.Chosen, error) {
	folders := map[string]bool{}
	for _, pattern := range patterns {
		choices, err := glob.Expand(pattern)
		if err != nil {
			return nil, err
		}
		for _, choice := range choices {
			folder := "/"
			if strings.HasPrefix(choice, "/") && !choose.ByID(arg) {
				for folder = path.Clean(choice); glob.HasMeta(folder); {
					folder = path.Dir(folder)
				}
			}
			folders[folder] = true
		}
	}
	for todo := slices.Sorted(maps.Keys(folders)); len(todo) > 0; todo = todo[1:] {
		s, _, err := r.ChooseEntry(ctx, arg, todo[0], manifest.DepthEntry)
		if errors.As(err, new(choose.NoSuchPathError)) && todo[0] != "/" {
			instead := []string{"/"}
			if r.ignoreCase { // The name may only be spelt differently.
				instead = append(instead, path.Dir(todo[0]))
			}
			for _, folder := range instead {
				if !folders[folder] {
					folders[folder], todo = true, append(todo, folder)
				}
			}
			continue
		}
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(list, func(other *choose.Chosen) bool { return other.ID == s.ID }) {
			list = append(list, s)
		}
	}
	return list, nil
}

// candidates returns the snapshots to search, each dataset's together and oldest first.
func (r *findRun) candidates(ctx context.Context, patterns []string) (list []*choose.Chosen, err error) {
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
	err = r.listAt(ctx, func(site *client.Site) error {
		list = nil
		r.Widen(ctx, site)
		for info, err := range r.list(ctx, site, req, false) {
			if err != nil {
				return err
			}
			list = append(list, choose.Open(info, "/", []*client.Site{site}, r.warn))
		}
		return nil
	})
	slices.SortFunc(list, func(x, y *choose.Chosen) int {
		a, b := &x.Snapshot, &y.Snapshot
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Dataset, b.Dataset), a.Compare(b))
	})
	return list, err
}

// print writes one match, after its snapshot's heading if it is the first there.
// In JSON each snapshot is an element of an array, which the caller closes.
func (r *findRun) print(s *choose.Chosen, m browse.Match, firstSnapshot, firstMatch bool) (err error) {
	switch {
	case r.json && firstMatch:
		_, err = fmt.Fprintf(r.stdout, `%s{"snapshot":"%s","matches":[`, map[bool]string{true: "[", false: ","}[firstSnapshot], s.ID)
	case r.json:
		_, err = io.WriteString(r.stdout, ",")
	case firstMatch:
		err = r.printf("in %s (%s, %s, %s):", s.ID.Short(), s.Snapshot.Host, s.Snapshot.Dataset, text.Time(s.Snapshot.Time))
	}
	if r.json {
		return cmp.Or(err, r.printJSON(describeEntry(m.Path, m.Entry)))
	}
	if m.Carried != nil && !r.long {
		r.messages.Printf("warning: %s in %s: %s", m.Path, s.ID.Short(), browse.DescribeCarry(m.Carried))
	}
	return cmp.Or(err, r.printEntry(m.Path, m.Entry, r.long))
}
