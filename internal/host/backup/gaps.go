package backup

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// gapError keeps an entry from being saved, for a cause that the sites are told.
type gapError struct {
	cause record.Gap
	text  string
}

func (e gapError) Error() string { return e.text }

func (c *Counts) noteGap(err error) {
	if gap, ok := errors.AsType[gapError](err); ok {
		c.gaps.Store(gap.cause, true)
	}
}

// Gaps returns the snapshot's record.NoteGaps.
func (c *Counts) Gaps() string {
	var causes []string
	for cause := range c.gaps.Range {
		causes = append(causes, string(cause.(record.Gap)))
	}
	return record.KnownGaps(causes...)
}

var errBareMountPoint = gapError{record.GapMount, "a disk is mounted here, which the mapped copy lacks; save that disk too, or exclude it"}

// mountsUnderMapped returns the places where the live folders of mapped sources have a disk mounted.
// It has each one's real path, by its path in the snapshot.
func (b *Backup) mountsUnderMapped() map[string]string {
	isMapped := func(s Source) bool { return s.MappedFrom != "" }
	if !b.Time.IsZero() || b.Exclude.OtherFileSystems || !slices.ContainsFunc(b.Sources, isMapped) { // History is not of this machine's disks.
		return nil
	}
	found, points := map[string]string{}, b.withoutCopies(scan.DiskMounts())
	for _, source := range b.Sources {
		if !isMapped(source) {
			continue
		}
		live, err := filepath.EvalSymlinks(source.As)
		if err != nil {
			continue // The copy stands for no folder of this host.
		}
		for _, point := range points {
			if rest, below := cutFolder(point, live); below {
				found[filepath.ToSlash(filepath.Join(source.As, rest))] = point
			}
		}
	}
	return found
}

// withoutCopies leaves out of some mount points those of the mapped copies themselves. A snapshot of the root is mounted below the root.
func (b *Backup) withoutCopies(points []string) []string {
	seen, copies := map[string]bool{"": true}, map[string]bool{}
	for _, source := range b.Sources {
		if !seen[source.MappedFrom] {
			path, _ := filepath.EvalSymlinks(source.MappedFrom) // One that is missing is no mount point.
			seen[source.MappedFrom], copies[path] = true, true
		}
	}
	return slices.DeleteFunc(slices.Clone(points), func(point string) bool { return copies[point] })
}

// isBareMountPoint reports whether a folder of a mapped copy is only the place where its live folder has another disk.
// A snapshot of LVM, ZFS or btrfs has just that. A copy by rsync may have the disk's files instead.
func (t *task) isBareMountPoint(at *target) bool {
	if len(t.liveMounts) == 0 || at.source() != nil && !at.place.inCopy {
		return false
	}
	live, mounted := t.liveMounts[t.path.Child(t.stretch.names[at.index]).String()]
	if !mounted || at.dir.IsMount(at.name, &at.info) {
		return false
	}
	// Old files may lie under a mount point. A file system's snapshot has the inodes of its original, which a copy has not.
	around, err := at.dir.Look(at.name+"/..", true)
	aroundLive, liveErr := scan.Top().Look(filepath.Dir(live), true)
	return err != nil || liveErr != nil || around.Inode == aroundLive.Inode || !at.sharesName(live)
}

// reportLink tells of a source that is a symlink. Only the host hears a notice, so a central job's own path counts as left out.
func (t *task) reportLink(at *target) {
	const advice = "this source is a symlink and is saved as one; for a folder behind it, end the path with a slash"
	behind, err := filepath.EvalSymlinks(at.name)
	if !at.source().byOperator || err != nil || t.sources.root.covers(filter.Components(glob.Quote(behind))) {
		t.report(Notice, t.path, at.out.Name, advice)
		return
	}
	t.counts.noteGap(gapError{cause: record.GapLink})
	t.report(Omitted, t.path, at.out.Name, advice)
}

// reportLeftOut counts what the command of a stream has said that its output lacks.
func (t *task) reportLeftOut(at *target) {
	var lines []string
	if command, ok := t.commands.Load(at.source().As); ok {
		lines = command.(*output).leftOut
	}
	for _, line := range lines {
		t.counts.noteGap(gapError{cause: record.GapHook})
		t.unread.Add(xxhash.Sum64String(line))
		t.report(Omitted, t.path, at.out.Name, line)
	}
	// Nothing can be carried into a stream, so the sites must keep the last one that may have had it.
	if len(lines) > 0 && t.hasBase && t.base.Snapshot.Unread != t.unread.Load() {
		t.counts.Dropped.Add(1)
	}
}
