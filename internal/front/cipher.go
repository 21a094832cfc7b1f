package front

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// cipherOverhead allows, with a sixteenth of its size, for the padding and the key that ransomware adds to a file that is no smaller.
	cipherOverhead = 16 << 10
	// slightOverhead does so for any file, even one that keeps its name and its format as if written anew.
	slightOverhead = 1024
	// maxEndings is how many kinds of name are remembered.
	maxEndings = 1 << 12
	// tries is how many new files of each kind are read for one that has vanished.
	tries = 2
)

// harm is what may have become of a file.
type harm uint8

const (
	unharmed harm = iota
	// scrambled means that what has taken its place may be its encrypted form.
	scrambled
	// defaced means that too, and that it compressed or was of a well-known format, unlike that.
	defaced
)

// harmTo returns the harm to a file whose place one of no such format has taken.
func harmTo(first fate) harm {
	if hasSignature(first.old.Data) || first.packed <= compressible {
		return defaced
	}
	return scrambled
}

// couldHold reports whether now is large enough to have the content of was.
func couldHold(was, now *manifest.Entry) bool { return now.Size >= was.Size/2 }

// fitsCipher reports whether now has the size that encryption would give was.
func fitsCipher(was, now *manifest.Entry) bool {
	return now.Size >= was.Size-was.Size/16 && now.Size <= was.Size+was.Size/16+min(max(was.Size, slightOverhead), cipherOverhead)
}

// harmInPlace judges a file that has other content under its name. Text or zeros of its size ruin it as noise does.
func (f *front) harmInPlace(ctx context.Context, first fate, now *manifest.Entry) (harm, error) {
	was := first.File.Entry
	if !couldHold(was, now) {
		return unharmed, nil
	}
	left := compressedShare(first.successors)
	// Short text does not compress either, and a file that barely does may do so a little better the next night.
	isNoise, isFiller := left > incompressible, was.Size >= slightOverhead && first.packed-left > incompressible-compressible
	head, err := f.head(ctx, now)
	switch {
	case err != nil:
		return unharmed, err
	case hasSignature(first.old.Data) && !hasSignature(head) && (isNoise || fitsCipher(was, now)):
		return defaced, nil
	case !isNoise && !isFiller:
	case formatOf(head) != formatOf(first.old.Data) && fitsCipher(was, now), now.Size >= was.Size && now.Size-was.Size <= slightOverhead:
		return scrambled, nil
	}
	return unharmed, nil
}

// sameFolder reports whether a file of an old tree and one of a new tree lie in one folder,
// or else each in a folder that the other tree lacks, which may have been renamed too.
func sameFolder(was, now *manifest.Versions) bool {
	if len(now.Folder.Old) == 0 {
		return len(was.Folder.Old) == 0
	}
	return now.Folder.Old[0].Tree == was.Folder.Tree
}

// extendsName reports whether now has the whole name of was within its own, not as part of a longer number, and
// another ending. In another folder, only a name with an extension is telling, and only at the start.
func extendsName(was, now *manifest.Versions) bool {
	const digits = "0123456789"
	before, after, found := strings.Cut(now.Name, was.Name)
	if !found || manifest.EndingOf(now.Name) == manifest.EndingOf(was.Name) {
		return false
	}
	meet := func(a, b string) bool { return strings.TrimRight(a, digits) != a && strings.TrimLeft(b, digits) != b }
	return !meet(before, was.Name) && !meet(was.Name, after) && (sameFolder(was, now) || path.Ext(was.Name) != "" && before == "")
}

// suspects are the new files that may be the encrypted form of one that has vanished.
type suspects struct {
	// named means that one extends its name, which is all that can show for a file that never compressed.
	named bool
	// foreign extend its name, or end like none of the vanished and join no pile. Alike end as it does.
	// They are tried apart, so that new photos hide neither.
	foreign, alike []manifest.Item
	// rotated means that a file of its own kind has taken its place, as usual, so that a foreign one proves nothing.
	rotated bool
}

// nearest adds item to the few whose size is nearest to the given one, the larger before the smaller.
func nearest(few []manifest.Item, item manifest.Item, size uint64) []manifest.Item {
	at, _ := slices.BinarySearchFunc(few, item, func(a, b manifest.Item) int { return cmp.Compare(a.File.Size-size, b.File.Size-size) })
	if at < tries {
		few = slices.Insert(few[:min(len(few), tries-1)], at, item)
	}
	return few
}

// suspectsOf returns those in root for each of the files of old that have vanished, and how many new files are foreign in all.
func (f *front) suspectsOf(ctx context.Context, old, root chunk.Name, vanished []fate, usual routine) (all []suspects, foreign float64, err error) {
	going := map[manifest.Ending]bool{}
	for _, first := range vanished {
		going[manifest.EndingOf(first.File.Name)] = true
	}
	piles := newPiles(f.Store.Nodes(), vanished)
	err = f.newFiles(ctx, root, old, func(item manifest.Item) {
		if piles.addGone(item.File); len(going) < maxEndings {
			going[manifest.EndingOf(item.File.Name)] = true
		}
	})
	if err != nil {
		return nil, 0, err
	}
	all = make([]suspects, len(vanished))
	err = f.newFiles(ctx, old, root, func(item manifest.Item) {
		ending := manifest.EndingOf(item.File.Name)
		isForeign := !going[ending]
		for i, first := range vanished {
			was, now := first.File, item.File
			switch named := couldHold(was.Entry, now.Entry) && extendsName(was, now); {
			case named && first.packed > compressible:
				all[i].named = true
			case !named && !(sameFolder(was, now) && fitsCipher(was.Entry, now.Entry)):
			case named, !going[ending] && !piles.beside(ctx, was, now, usual.covers(first)):
				all[i].rotated = !named && usual.covers(first) && piles.dwindled(ctx, was, now) <= 0
				all[i].foreign, isForeign = nearest(all[i].foreign, item, was.Size), true
			case ending == manifest.EndingOf(was.Name):
				all[i].alike = nearest(all[i].alike, item, was.Size)
			}
		}
		if isForeign {
			foreign++
		}
	})
	return all, foreign, cmp.Or(err, piles.err)
}

// harmElsewhere tells found of the harm to files of old that have left their place, and for how many each counts.
//
// A new file that extends the name of one is its encrypted form, whatever it holds. Otherwise noise of its size
// in its folder may be. Archives and photos that give way to new ones leave that too, but of a kind that also goes.
func (f *front) harmElsewhere(ctx context.Context, old, root chunk.Name, vanished []fate, usual routine, found func(h harm, files float64, like fate)) error {
	if len(vanished) == 0 {
		return nil
	}
	slices.SortStableFunc(vanished, func(a, b fate) int { return cmp.Compare(b.File.Size, a.File.Size) })
	all, foreign, err := f.suspectsOf(ctx, old, root, vanished, usual)
	if err != nil {
		return err
	}
	going := map[string]bool{}
	var names []chunk.Name
	for i, s := range all {
		if going[formatOf(vanished[i].old.Data)] = true; s.named || !hasSignature(vanished[i].old.Data) {
			all[i].alike = nil
		}
		for _, item := range slices.Concat(s.foreign, all[i].alike) {
			names = append(names, item.Name)
		}
	}
	chunks, err := readChunks(ctx, f.Store, names)
	if err != nil {
		return err
	}
	for i, s := range all {
		first, sure, byForeign := vanished[i], s.named, unharmed
		for j, now := range chunks[:len(s.foreign)+len(s.alike)] {
			switch {
			case compressedShare([]chunk.Chunk{now}) <= incompressible:
			case j >= len(s.foreign):
				sure = sure || !hasSignature(now.Data) && !going[formatOf(now.Data)]
			case !hasSignature(now.Data) && !s.rotated:
				byForeign = harmTo(first)
			case !hasSignature(now.Data), takesPassword(now.Data), signature(now.Data) == signature(first.old.Data):
				byForeign = max(byForeign, scrambled)
			}
		}
		if chunks = chunks[len(s.foreign)+len(s.alike):]; sure {
			found(harmTo(first), first.files, first)
		} else if byForeign != unharmed { // One odd file has the size of many, but can hold only one: the largest, for all we know.
			files := min(first.files, foreign)
			found(byForeign, files, first)
			foreign -= files
		}
	}
	return nil
}

// harms adds up files by their harm. The scrambled include the defaced.
type harms struct{ scrambled, defaced amount }

func (all *harms) add(h harm, files float64, like fate) {
	if h >= scrambled {
		all.scrambled.addFiles(files, like)
	}
	if h == defaced {
		all.defaced.addFiles(files, like)
	}
}

// harmOf estimates what has become, in the tree at root, of the files of old that a census has sampled.
func (f *front) harmOf(ctx context.Context, old, root chunk.Name, firsts []fate, usual routine) (dense, legible harms, err error) {
	var vanished []fate
	for _, first := range firsts {
		now := namesake(first.File)
		if now == nil {
			vanished = append(vanished, first)
			continue
		}
		h, err := f.harmInPlace(ctx, first, now)
		if err != nil {
			return dense, legible, err
		}
		if h != scrambled || !f.isRenewed(ctx, first.File, now, usual.third) {
			dense.add(h, first.files, first)
		}
	}
	err = f.harmElsewhere(ctx, old, root, vanished, usual, func(h harm, files float64, like fate) {
		if like.packed > compressible {
			dense.add(h, files, like)
		} else {
			legible.add(h, files, like)
		}
	})
	return dense, legible, err
}

// newFiles visits the first chunk of each file that has a name and a beginning in target which it lacks in base.
func (f *front) newFiles(ctx context.Context, base, target chunk.Name, visit func(manifest.Item)) error {
	return f.diffChunks(ctx, base, target, func(item manifest.Item) error {
		if item.Offset == 0 && namesake(item.File) == nil {
			visit(item)
		}
		return nil
	})
}
