package front

import (
	"context"
	"net/http"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// cipherOverhead allows for the padding and the key that ransomware adds to a file.
	cipherOverhead = 1024
	// namedOverhead does so, with a sixteenth of its size, for a file whose name shows where it came from.
	namedOverhead = 16 << 10
	// maxEndings is how many kinds of name are remembered.
	maxEndings = 1 << 12
	// tries is how many new files of each kind are read for one that has vanished.
	tries = 2
)

// hasSignature reports whether a file begins like a photo, an archive or another well-known binary format.
func hasSignature(first chunk.Chunk) bool {
	kind := http.DetectContentType(first.Data)
	// The signature of a bitmap is so short that noise has it now and then.
	return kind != "application/octet-stream" && kind != "image/bmp" && !strings.HasPrefix(kind, "text/")
}

// namesake returns the file that has the same name in the other tree, or nil.
func namesake(file *manifest.Versions) *manifest.Entry {
	if len(file.Old) > 0 && file.Old[0].Name == file.Name {
		return file.Old[0]
	}
	return nil
}

// extendsName reports whether now has the whole name of was within its own, and another ending.
func extendsName(was, now *manifest.Entry) bool {
	return strings.Contains(now.Name, was.Name) && manifest.EndingOf(now.Name) != manifest.EndingOf(was.Name)
}

// fitsCipher reports whether now has the size that encryption would give was.
func fitsCipher(was, now *manifest.Entry) bool {
	if extendsName(was, now) {
		return now.Size >= was.Size-was.Size/16 && now.Size <= was.Size+was.Size/16+namedOverhead
	}
	return now.Size >= was.Size && now.Size-was.Size <= cipherOverhead
}

// sameFolder reports whether a file of an old tree and one of a new tree lie in one folder,
// or else each in a folder that the other tree lacks, which may have been renamed too.
func sameFolder(was, now *manifest.Versions) bool {
	if len(now.Folder.Old) == 0 {
		return len(was.Folder.Old) == 0
	}
	return now.Folder.Old[0].Tree == was.Folder.Tree
}

// ciphers reports, for the first chunk of each of some files of the tree old,
// whether the file has left its folder, and root has there what may be its encrypted form.
//
// Archives that give way to new ones leave noise of their size too, but that is of a kind that also goes.
// So the new file must have no signature. Its name must extend the old one or end like none of the vanished,
// unless the old file had a signature.
func (f *front) ciphers(ctx context.Context, old, root chunk.Name, firsts []fate) ([]bool, error) {
	found, vanished := make([]bool, len(firsts)), map[int]bool{} // by whether each has a signature
	for i, first := range firsts {
		if namesake(first.File) == nil && !first.survives() {
			vanished[i] = hasSignature(first.old)
		}
	}
	if len(vanished) == 0 {
		return found, nil
	}
	going := map[manifest.Ending]bool{}
	err := f.newFiles(ctx, root, old, func(item manifest.Item) {
		if len(going) < maxEndings {
			going[manifest.EndingOf(item.File.Name)] = true
		}
	})
	if err != nil {
		return nil, err
	}

	// Files of a foreign kind and of the same kind are tried apart, so that new photos hide neither.
	candidates := make([][2]sample, len(firsts))
	err = f.newFiles(ctx, old, root, func(item manifest.Item) {
		for i, signed := range vanished {
			switch was, now := firsts[i].File, item.File; {
			case !sameFolder(was, now) || !fitsCipher(was.Entry, now.Entry):
			case !going[manifest.EndingOf(now.Name)], extendsName(was.Entry, now.Entry):
				candidates[i][0].keep(item, tries)
			case signed && manifest.EndingOf(now.Name) == manifest.EndingOf(was.Name):
				candidates[i][1].keep(item, tries)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	var names []chunk.Name
	var owners []int
	for i, kinds := range candidates {
		for _, item := range append(kinds[0].items, kinds[1].items...) {
			names, owners = append(names, item.Name), append(owners, i)
		}
	}
	chunks, err := readChunks(ctx, f.Store, names)
	for i, first := range chunks {
		found[owners[i]] = found[owners[i]] || isCipher(first)
	}
	return found, err
}

// isCipher reports whether the first chunk of a file is noise from its first byte.
func isCipher(first chunk.Chunk) bool {
	return !hasSignature(first) && compressedShare([]chunk.Chunk{first}) > incompressible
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
