package front

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// slowest is the most days, and backups, over which files can turn to noise and still add up to a rewrite.
const slowest = 365

// leastLoss returns the share of was that a rewrite at the slowest pace has taken by s, so many backups later.
func leastLoss(s, was *record.Snapshot, backups uint32) float64 {
	return nearlyAll * max(0, min(s.Time.Sub(was.Time).Hours()/24, float64(backups))) / slowest
}

// endangers reports whether s could take the place of was, and that has enough content to compare.
func endangers(s, was *record.Snapshot) bool {
	return !isSlight(was) && (!s.Shrunken || was.Shrunken && !s.FarSmaller(was))
}

// assessSpoiling adds up losses that are each too small to doubt. From the first backup in which a file has turned
// to noise, it compares each with the last one before that, which retention keeps for as long as they say so.
func (f *front) assessSpoiling(ctx context.Context, s *record.Snapshot, p past) error {
	for _, intact := range p.intact {
		was, backups := &intact.Snapshot, p.recent[0].Snapshot.Spoiling+1
		if !endangers(s, was) {
			continue
		}
		if err := f.assessSince(ctx, s, intact, backups, routineOf(s, p, intact)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// assessSince compares s with an intact snapshot from so many backups before.
func (f *front) assessSince(ctx context.Context, s *record.Snapshot, intact *catalog.Entry, backups uint32, usual routine) error {
	was := &intact.Snapshot
	least := leastLoss(s, was, backups)

	surely, perhaps, err := f.spoilt(ctx, was, s.Root, usual, false)
	if err == nil && perhaps > least {
		surely, perhaps, err = f.spoilt(ctx, was, s.Root, usual, true)
	}
	if err != nil || perhaps > least { // Trouble with an old snapshot must cost neither it nor the new one.
		s.Spoiling = backups
	}
	// The few files below a mount point vanish when the disk is back, so a far smaller shrunken snapshot flags nothing.
	if err != nil || 2*surely < 1 || s.Rewritten || backups == 1 || was.Shrunken && was.FarSmaller(s) {
		return context.Cause(ctx)
	}
	total, err := f.lossOf(ctx, intact, s.Root)
	if surely >= nearlyAll || total.share >= nearlyAll && total.noise {
		s.Rewritten, s.Unproven = true, false
	}
	return err
}

// spoilsNewer reports whether s may have ruined files of the last snapshot that an earlier one lacks, or if that can't be told.
func (f *front) spoilsNewer(ctx context.Context, s *record.Snapshot, p past, last, earlier *catalog.Entry) bool {
	was := &last.Snapshot
	gone, err := f.censusBeyond(ctx, s.Root, was.Root, earlier.Snapshot.Root)
	if err != nil {
		return true
	}
	_, perhaps, err := f.spoiltOf(ctx, was, s.Root, gone, routineOf(s, p, last), false)
	return err != nil || perhaps > leastLoss(s, was, 1)
}

// spoilt estimates the share of was that compressed or had a signature, and has mere noise in its place in the tree
// at root. It may be as much as perhaps. If thorough, it reads both trees whole to leave out what was moved or zipped.
func (f *front) spoilt(ctx context.Context, was *record.Snapshot, root chunk.Name, usual routine, thorough bool) (surely, perhaps float64, err error) {
	gone, err := f.census(ctx, root, was.Root, thorough)
	if err != nil {
		return 0, 0, err
	}
	return f.spoiltOf(ctx, was, root, gone, usual, thorough)
}

// spoiltOf is spoilt for those of the files that a census has found gone.
func (f *front) spoiltOf(ctx context.Context, was *record.Snapshot, root chunk.Name, gone census, usual routine, thorough bool) (surely, perhaps float64, err error) {
	all := amount{float64(was.Files), float64(was.Bytes)}
	surely, perhaps, err = f.obscured(ctx, was, root, gone, thorough)
	if err != nil {
		return surely, perhaps, err
	}
	dense, legible, err := f.harmOf(ctx, was.Root, root, gone.firsts, usual)
	if was.Turnover.Usual() { // Noise takes the place of noise each night, if only in a crowd of small files.
		dense.scrambled = dense.defaced
	}
	// Files that compressed are found both by their numbers and one by one, which works amid any number of others.
	inPlace := gone.overwritten.shareOf(all)
	surely, perhaps = max(surely, inPlace+legible.defaced.shareOf(all)), max(perhaps, inPlace+legible.scrambled.shareOf(all))
	return surely + dense.defaced.shareOf(all), perhaps + dense.scrambled.shareOf(all), err
}

// obscured is the part of spoilt that concerns files which compressed.
func (f *front) obscured(ctx context.Context, was *record.Snapshot, root chunk.Name, gone census, thorough bool) (surely, perhaps float64, err error) {
	all := amount{float64(was.Files), float64(was.Bytes)}
	if surely = gone.overwritten.shareOf(all); gone.legible == gone.overwritten {
		return surely, surely, nil
	}
	// The others may be noise under other names.
	come, err := f.census(ctx, was.Root, root, thorough)
	noise := amount{come.noise.files - gone.noise.files, come.noise.bytes - gone.noise.bytes}
	share := func(files float64) float64 {
		part := min(files, noise.files) / gone.legible.files
		turned := amount{part * gone.legible.files, part * gone.legible.bytes}
		// A small part may be the samples' error, and files that were merely compressed would be far smaller.
		if part < much || 2*noise.bytes < turned.bytes {
			return surely
		}
		return max(surely, turned.shareOf(all))
	}
	if perhaps = share(gone.legible.files); alike(noise.files, gone.legible.files) && alike(noise.bytes, gone.legible.bytes) {
		return perhaps, perhaps, err
	}
	// New files that compress may have taken their place instead, beside photos that were added.
	return share(gone.legible.files - come.legible.files), perhaps, err
}

func alike(a, b float64) bool { return min(a, b) >= nearlyAll*max(a, b) }

// census sorts files by how they begin, since the inside of a database or an image turns to noise in the ordinary way.
type census struct {
	// legible leaves out the files that were only written anew.
	legible, noise amount
	// overwritten are those of the legible that have noise of about their size under their name.
	overwritten amount
	// firsts is a sample of the files that compress little or not at all, or have left their place.
	firsts []fate
}

// addFiles counts so many files like one.
func (a *amount) addFiles(files float64, like fate) {
	a.files, a.bytes = a.files+files, a.bytes+files*float64(like.File.Size)
}

// census estimates the files of target that base lacks, even edited.
func (f *front) census(ctx context.Context, base, target chunk.Name, thorough bool) (c census, err error) {
	var anywhere chunk.Name
	if thorough {
		anywhere = base
	}
	return f.censusBeyond(ctx, base, target, anywhere)
}

// censusBeyond is a census without what the tree at anywhere has.
func (f *front) censusBeyond(ctx context.Context, base, target, anywhere chunk.Name) (c census, err error) {
	changed, err := f.changes(ctx, base, target, anywhere)
	if err != nil {
		return c, err
	}
	for _, class := range changed.firsts {
		fates, err := class.fates(ctx, f.Store)
		if err != nil {
			return c, err
		}
		for _, first := range fates {
			c.add(first)
		}
	}
	return c, nil
}

func (c *census) add(first fate) {
	switch now := namesake(first.File); {
	case first.survives():
	case first.packed > compressible:
		if c.firsts = append(c.firsts, first); first.packed > incompressible {
			c.noise.addFiles(first.files, first)
		}
	case now == nil:
		c.firsts = append(c.firsts, first)
		c.legible.addFiles(first.files, first)
	case couldHold(first.File.Entry, now) && compressedShare(first.successors) > incompressible:
		c.legible.addFiles(first.files, first)
		c.overwritten.addFiles(first.files, first)
	}
}
