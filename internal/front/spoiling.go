package front

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// slowest is the most days, and backups, over which files can turn to noise and still add up to a rewrite.
const slowest = 365

// cipherOverhead allows for the padding and the key that ransomware adds to a file.
const cipherOverhead = 1024

// assessSpoiling adds up losses that are each too small to doubt. From the first backup in which a file has turned
// to noise, it compares each with the last one before that, which retention keeps for as long as they say so.
func (f *front) assessSpoiling(ctx context.Context, s *record.Snapshot, p past) error {
	intact := p.intact[s.Shrunken]
	if intact == nil || isSlight(&intact.Snapshot) {
		return nil
	}
	was, backups := &intact.Snapshot, p.recent[0].Snapshot.Spoiling+1
	least := nearlyAll * max(0, min(s.Time.Sub(was.Time).Hours()/24, float64(backups))) / slowest

	surely, perhaps, err := f.spoilt(ctx, was, s.Root, false)
	if err == nil && perhaps > least {
		surely, perhaps, err = f.spoilt(ctx, was, s.Root, true)
	}
	if err != nil || perhaps > least { // Trouble with an old snapshot must cost neither it nor the new one.
		s.Spoiling = backups
	}
	if err != nil || 2*surely < 1 || s.Rewritten || backups == 1 {
		return context.Cause(ctx)
	}
	total, err := f.lossOf(ctx, intact, s.Root)
	if surely >= nearlyAll || total.share >= nearlyAll && total.noise {
		s.Rewritten, s.Unproven = true, false
	}
	return err
}

// spoilt estimates the share of was that compressed, and has noise in its place in the tree at root. It may be as
// much as perhaps. If thorough, it reads both trees whole to leave out what was moved or zipped.
func (f *front) spoilt(ctx context.Context, was *record.Snapshot, root chunk.Name, thorough bool) (surely, perhaps float64, err error) {
	all := amount{float64(was.Files), float64(was.Bytes)}
	gone, err := f.census(ctx, root, was.Root, thorough)
	surely = gone.overwritten.shareOf(all)
	if perhaps = surely; !was.Turnover.Usual() {
		perhaps += gone.scrambled.shareOf(all)
	}
	if err != nil || gone.legible == gone.overwritten {
		return surely, perhaps, err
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
	most := share(gone.legible.files)
	if perhaps += most - surely; alike(noise.files, gone.legible.files) && alike(noise.bytes, gone.legible.bytes) {
		return most, perhaps, err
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
	// scrambled are those of the noise that have other noise under their name, of the size that encryption would give.
	scrambled amount
}

// census estimates the files of target that base lacks, even edited.
func (f *front) census(ctx context.Context, base, target chunk.Name, thorough bool) (c census, err error) {
	var anywhere chunk.Name
	if thorough {
		anywhere = base
	}
	changed, err := f.changes(ctx, base, target, anywhere)
	if err != nil {
		return c, err
	}
	fates, err := changed.firsts.fates(ctx, f.Store)
	for _, fate := range fates {
		count := func(a *amount) {
			each := changed.firsts.files / float64(len(fates))
			a.files, a.bytes = a.files+each, a.bytes+each*float64(fate.File.Size)
		}
		var now *manifest.Entry
		if old := fate.File.Old; len(old) > 0 && old[0].Name == fate.File.Name {
			now = old[0]
		}
		switch share := compressedShare([]chunk.Chunk{fate.old}); {
		case fate.survives():
		case share > incompressible:
			if count(&c.noise); now != nil && now.Size >= fate.File.Size && now.Size <= fate.File.Size+cipherOverhead {
				count(&c.scrambled)
			}
		case share > compressible:
		case now == nil:
			count(&c.legible)
		case 2*now.Size >= fate.File.Size && compressedShare(fate.successors) > incompressible:
			count(&c.legible)
			count(&c.overwritten)
		}
	}
	return c, err
}
