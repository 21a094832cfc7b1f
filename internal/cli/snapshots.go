package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/text"
)

func snapshotsCommand(a *app) *cobra.Command {
	var among *snapshotFilter
	var everywhere bool
	cmd := &cobra.Command{
		Use:   "snapshots [ID...]",
		Short: "List the snapshots that a site can restore",
		Long: `List the snapshots that a site can restore, by dataset and oldest first.

The notes are: sibling (one of several newest snapshots, made at sites that were apart), partial
(something could not be read), torn (a file changed while it was read), busy (a moving file may
be missing), shrunken (far smaller than the one before), rewritten (nearly all suddenly replaced),
suspect (much suddenly replaced), verdict_pending (not yet compared with the one before), held and locked.
A host that has had several machines also shows which one made the snapshot.`,
		Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, ids []string) error {
			req, err := among.latestRequest()
			if err != nil {
				return err
			}
			among.buckets = a.offline != nil // No other command finds them in an archive.
			if everywhere && a.siteName != "" {
				return errors.New("give --everywhere or --site, and not both")
			}
			found, err := among.listHereOrEverywhere(cmd.Context(), req, everywhere, len(ids) > 0)
			if err == nil && len(ids) > 0 {
				found, err = named(found, ids, &req)
			}
			if err != nil {
				return err
			}
			kept := found.Newest(among.last)
			a.warnOfJobsLeftOut(found.Newest(0).Sure, kept.All())
			return cmp.Or(a.printSnapshots(kept.Sure), kept.Err())
		},
	}
	among = newSnapshotFilter(a, cmd)
	among.addLatest()
	cmd.Flags().BoolVar(&everywhere, "everywhere", false, "join the lists of all sites, of which placement rules may give each only a share")
	return cmd
}

// snapshotJSON is how commands show a snapshot. Its lists are never null.
type snapshotJSON struct {
	ID       record.ID   `json:"id"`
	Host     string      `json:"host"`
	Dataset  string      `json:"dataset"`
	Origin   string      `json:"origin"`
	Time     time.Time   `json:"time"`
	Order    uint64      `json:"order"`
	Imported bool        `json:"imported"`
	Parents  []record.ID `json:"parents"`
	Sites    []string    `json:"sites"`
	Paths    []string    `json:"paths"`
	// Job is equal for the snapshots of one job of a dataset, also where their paths don't show that.
	Job string `json:"job"`
	// Machine is left out if it is not known.
	Machine string `json:"machine,omitempty"`
	// PathsBase64 has the exact bytes, if JSON can't hold some path as text.
	PathsBase64 [][]byte `json:"paths_base64,omitempty"`
	Tags        []string `json:"tags"`
	Files       uint64   `json:"files"`
	Bytes       uint64   `json:"bytes"`
	Omitted     uint64   `json:"omitted"`
	Changed     uint64   `json:"changed"`
	Busy        bool     `json:"busy"`
	Shrunken    bool     `json:"shrunken"`
	Rewritten   bool     `json:"rewritten"`
	Suspect     bool     `json:"suspect"`
	// LastGood are the snapshots beside which it is one of those.
	LastGood []record.ID `json:"last_good,omitempty"`
	// Pending means that Shrunken, Rewritten and Suspect are not yet known.
	Pending bool `json:"verdict_pending"`
	Head    bool `json:"head"`
	Sibling bool `json:"sibling"`
	Held    bool `json:"held"`
	// HeldFor has the reasons of its holds, and "" for a hold without one.
	HeldFor []string `json:"held_for,omitempty"`
	// LockedUntil is left out once the lock has ended at the site.
	LockedUntil time.Time `json:"locked_until,omitzero"`
	// These are only in snapshots of disks.
	Checkpoint  string `json:"checkpoint,omitempty"`
	WrongBitmap bool   `json:"wrong_bitmap,omitempty"`

	info *api.SnapshotInfo
}

func describeSnapshot(info *api.SnapshotInfo) *snapshotJSON {
	s := &info.Snapshot
	out := &snapshotJSON{
		ID: info.ID, Host: s.Host, Dataset: s.Dataset, Origin: s.Origin, Time: s.Time, Order: s.Order, Imported: s.Imported, info: info,
		Parents: append([]record.ID{}, s.Parents...), Sites: append([]string{}, info.Sites...),
		Job: fmt.Sprintf("%x", s.Job()), Paths: []string{}, Tags: append([]string{}, s.Tags...),
		Files: s.Files, Bytes: s.Bytes, Omitted: s.Omitted, Changed: s.Changed, Busy: s.Busy,
		Shrunken: info.Verdict.Shrunken(), Rewritten: info.Verdict.Rewritten(), LastGood: info.Verdict.LastGood(), Pending: info.Verdict.Pending(),
		Suspect: info.Verdict.Suspect(), Head: info.Head, Sibling: info.Sibling, Held: info.Held, LockedUntil: info.LockedUntil,
		Checkpoint: s.Annotations[record.NoteCheckpoint], WrongBitmap: s.Annotations[record.NoteUnlisted] != "", HeldFor: info.HeldFor,
	}
	if s.Machine != 0 {
		out.Machine = s.Machine.String()
	}
	for _, path := range s.Paths {
		out.Paths = append(out.Paths, string(path))
		if !utf8.Valid(path) {
			out.PathsBase64 = s.Paths
		}
	}
	return out
}

// named narrows a selection to the snapshots that the prefixes or "latest" name.
func named(found choose.Selection, specs []string, req *api.LatestRequest) (choose.Selection, error) {
	all, meant := found.All(), map[record.ID]bool{}
	for _, spec := range specs {
		spec = strings.ToLower(spec)
		matches := slices.DeleteFunc(slices.Clone(all), func(s api.SnapshotInfo) bool {
			return spec == "" || spec != api.Latest && !strings.HasPrefix(s.ID.String(), spec)
		})
		if len(matches) == 0 {
			return found, fmt.Errorf("the site lists no snapshot %.80q", spec)
		}
		if spec == api.Latest {
			slices.SortFunc(matches, func(a, b api.SnapshotInfo) int { return b.Compare(&a) })
			if err := checkOneHistory(matches, req); err != nil {
				return found, err
			}
			matches = matches[:1]
		}
		for _, s := range matches {
			meant[s.ID] = true
		}
	}
	found.Sure = slices.DeleteFunc(found.Sure, func(s api.SnapshotInfo) bool { return !meant[s.ID] })
	found.Undecided = slices.DeleteFunc(found.Undecided, func(s choose.Undecided) bool { return !meant[s.ID] })
	return found, nil
}

// checkOneHistory refuses "latest" among snapshots, given newest first, as every command does.
func checkOneHistory(list []api.SnapshotInfo, req *api.LatestRequest) error {
	cloned := record.Cloned(func(yield func(*record.Snapshot) bool) {
		for i := range list {
			if choose.ByDataset(&list[i], &list[0]) == 0 && !yield(&list[i].Snapshot) {
				return
			}
		}
	})
	histories := make([]api.History, len(list))
	for i, s := range list {
		s.Cloned = cloned && choose.ByDataset(&s, &list[0]) == 0
		histories[i] = s.History()
	}
	return latest.CheckOne(req, histories[0], histories)
}

// warnOfJobsLeftOut names the jobs that have snapshots in all, and none in kept. A script that archives kept would miss those.
func (a *app) warnOfJobsLeftOut(all, kept []api.SnapshotInfo) {
	const mostNamed = 10
	type job struct {
		host, dataset string
		record.Job
	}
	seen := map[job]bool{}
	var missed []string
	for i, info := range slices.Concat(kept, all) {
		if s := &info.Snapshot; !seen[job{s.Host, s.Dataset, s.Job()}] {
			if seen[job{s.Host, s.Dataset, s.Job()}] = true; i >= len(kept) {
				missed = append(missed, fmt.Sprintf("%s of %s/%s", strings.Join(choose.SourcePaths(s), " "), s.Host, s.Dataset))
			}
		}
	}
	count := text.Count(len(missed), "job")
	if len(missed) > mostNamed {
		missed = append(missed[:mostNamed], "and others")
	}
	if len(missed) > 0 {
		a.messages.Printf("warning: --latest counts by dataset, and so leaves out %s altogether: %s; `export latest` takes each job's newest", count, strings.Join(missed, ", "))
	}
}

func (a *app) printSnapshots(infos []api.SnapshotInfo) error {
	list := make([]*snapshotJSON, len(infos))
	for i := range infos {
		list[i] = describeSnapshot(&infos[i])
	}
	if a.json {
		return a.printJSON(list)
	}
	if len(list) == 0 {
		return a.printf("no snapshots")
	}
	shared := map[[2]string]bool{}
	for _, s := range list {
		if s.info.Snapshot.Followed != "" {
			shared[[2]string{s.Host, s.Dataset}] = true
		}
	}
	table := ui.NewTable(a.stdout, "ID", "TIME", "HOST", "DATASET", "SIZE", "SITES", "TAGS", "NOTES", "PATHS")
	for _, s := range list {
		var notes []string
		for i, applies := range []bool{s.Sibling, s.Omitted > 0, s.Changed > 0, s.Busy, s.Shrunken, s.Rewritten, s.Suspect, s.Pending, s.Held} {
			if applies {
				notes = append(notes, []string{"sibling", "partial", "torn", "busy", "shrunken", "rewritten", "suspect", "verdict_pending", "held"}[i])
			}
		}
		if shared[[2]string{s.Host, s.Dataset}] && s.Machine != "" {
			notes = append(notes, "machine "+s.Machine)
		}
		if !s.LockedUntil.IsZero() {
			notes = append(notes, "locked until "+text.Time(s.LockedUntil))
		}
		table.Row(s.ID.Short(), text.Time(s.Time), s.Host, s.Dataset, text.Bytes(s.Bytes),
			strings.Join(s.Sites, ","), strings.Join(s.Tags, ","), strings.Join(notes, ","), strings.Join(s.Paths, " "))
	}
	return table.Flush()
}
