package front

import (
	"context"
	"path"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// maxOthers is how many other jobs of a dataset are asked whether a new one continues them.
const maxOthers = 16

// otherJobs returns the newest unflagged snapshot of each of the jobs that ran last beside that of s.
func (f *front) otherJobs(r kv.Reader, s *record.Snapshot) (others []*catalog.Entry) {
	seen := map[record.Job]bool{s.Job(): true}
	for e := range f.Catalog.Dataset(r, s.Host, s.Dataset) {
		if job := e.Snapshot.Job(); e.Visible() && !e.Snapshot.Suspect() && !seen[job] {
			seen[job] = true
			if others = append(others, &e); len(others) == maxOthers {
				break
			}
		}
	}
	return others
}

// kin returns the newest snapshot of each other job of whose sources s has nearly all, if only encrypted and renamed.
// One new name under a wildcard, such as that of a ransom note, is enough to make a new job.
func (f *front) kin(ctx context.Context, s *record.Snapshot, p past) (kin []*catalog.Entry) {
	if len(p.others) == 0 {
		return nil
	}
	own := f.sources(ctx, s)
	for _, e := range p.others {
		if len(p.recent) == 0 && daysBetween(&e.Snapshot, s) >= ages {
			continue
		}
		theirs := f.sources(ctx, &e.Snapshot)
		gone := without(theirs, own)
		shared, enough := float64(len(theirs)-len(gone)), nearlyAll*float64(len(theirs))
		if renamed := float64(renamings(gone, without(own, theirs))); shared < enough && shared+renamed >= enough {
			shared += min(renamed, float64(len(gone))*f.encryptedShare(ctx, e.Snapshot.Root, s.Root))
		}
		if shared > 0 && shared >= enough {
			kin = append(kin, e)
		}
	}
	return kin
}

func without(paths, others []string) []string {
	drop := map[string]bool{}
	for _, other := range others {
		drop[other] = true
	}
	return slices.DeleteFunc(slices.Clone(paths), func(name string) bool { return drop[name] })
}

// renamings returns how many of the paths that are gone can be paired with one that has come, in the same
// folder, and ends like none of them. A path with a date in it ends the same each night.
func renamings(gone, come []string) (pairs int) {
	going, unpaired := map[manifest.Ending]bool{}, map[string]int{}
	for _, name := range gone {
		going[manifest.EndingOf(name)] = true
		unpaired[path.Dir(name)]++
	}
	for _, name := range come {
		if dir := path.Dir(name); unpaired[dir] > 0 && !going[manifest.EndingOf(name)] {
			unpaired[dir]--
			pairs++
		}
	}
	return pairs
}

// encryptedShare estimates for how many of the files that have left the tree old
// there is what may be their encrypted form in root. It is zero if either can't be read.
func (f *front) encryptedShare(ctx context.Context, old, root chunk.Name) float64 {
	var vanished sample
	err := f.diffHeirs(ctx, root, old, func(item manifest.Item) error {
		if item.Offset == 0 && namesake(item.File) == nil {
			vanished.add(item)
			vanished.keep(item, sampleSize)
		}
		return nil
	})
	if err != nil {
		return 0
	}
	firsts, err := vanished.fates(ctx, f.Store)
	if err != nil {
		return 0
	}
	var found harms
	if f.harmElsewhere(ctx, old, root, slices.DeleteFunc(firsts, func(first fate) bool { return first.survives() }), routine{}, found.add) != nil {
		return 0 // Trouble with an old snapshot must not cost the new one.
	}
	return found.scrambled.files / max(1, vanished.files)
}

// sources returns the paths that a backup named, or none if they can't be read.
func (f *front) sources(ctx context.Context, s *record.Snapshot) (paths []string) {
	if len(s.Paths) == 1 && (s.Abridged() || s.JobInDoubt()) {
		paths, err := manifest.Sources(ctx, f.Store.Nodes(), s.Root, string(s.Paths[0]))
		if err != nil { // Trouble with an old snapshot must not cost the new one.
			return nil
		}
		return paths
	}
	for _, name := range s.Paths {
		paths = append(paths, string(name))
	}
	return paths
}
