package backup

import (
	"io"
	"path"
	"path/filepath"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/trust"
)

// maxRootKey is far more bytes than the file of a root key has.
const maxRootKey = 64 << 10

const kitLeftOut = "this belongs to a recovery kit, and is left out; to save it, name it as a source, without a wildcard or a list"

// isUnnamedKit reports whether an entry holds secrets of a recovery kit, and was not asked for.
// Whoever may restore the snapshot could otherwise take over the mesh.
func (f *folder) isUnnamedKit(at *target) bool {
	switch {
	case f.inNamedKit:
		return false
	case at.place != nil:
		return !at.place.named && !f.isInNamedKit(filepath.Base(at.place.path)) && f.liesInUnnamedKit(at.place.path)
	case slices.Contains(kit.Entries, at.name):
		return isRootKey(at.dir, kit.RootFile) && !f.isNamedKit(kit.Entries)
	case at.name == path.Base(kit.RootFile): // The folder around it may be a copy under another name.
		// Under its own name it is either a source, or has passed the case above.
		wanted := f.path.Name() == path.Dir(kit.RootFile) && (f.isNamedSource() || f.place == nil)
		return !wanted && isRootKey(at.dir, at.name) && !f.isNamedKit(kit.RecoveryEntries)
	}
	return false
}

// liesInUnnamedKit reports whether a path on this host is one of a kit's entries, or lies below one with no named source in between.
func (p *pass) liesInUnnamedKit(at string) bool {
	for ; at != filepath.Dir(at) && !p.sources.named[at]; at = filepath.Dir(at) {
		name := filepath.Base(at)
		if slices.Contains(kit.Entries, name) && isRootKey(scan.Top(), filepath.Join(filepath.Dir(at), kit.RootFile)) ||
			name == path.Base(kit.RootFile) && isRootKey(scan.Top(), at) {
			return true
		}
	}
	return false
}

// isNamedKit reports whether f is a source that holds only the given entries.
// Whoever names a home folder does not mean a kit that was written straight into it.
func (f *folder) isNamedKit(entries []string) bool {
	only := f.isNamedSource()
	return only && f.dir.EachName(func(name string) { only = only && slices.Contains(entries, name) }) == nil && only
}

// isInNamedKit reports whether an entry of f belongs to a kit that was asked for.
func (f *folder) isInNamedKit(name string) bool {
	among := func(entries []string) bool {
		return slices.Contains(entries, name) && f.dir != nil && f.isNamedKit(entries)
	}
	return f.inNamedKit || among(kit.Entries) || among(kit.RecoveryEntries)
}

func (f *folder) isNamedSource() bool {
	return f.place != nil && f.place.source != nil && !f.place.source.Found
}

func isRootKey(dir *scan.File, name string) bool {
	info, err := dir.Look(name, false)
	if err != nil || info.Type != manifest.File {
		return false
	}
	file, err := dir.Open(name, false, &info)
	if err != nil {
		return false
	}
	defer file.Close()
	text, err := io.ReadAll(io.NewSectionReader(file, 0, maxRootKey))
	if err == nil {
		_, err = trust.ParseKit(text)
	}
	return err == nil
}

// isOldKit is isUnnamedKit for the entry e of the base's folder dir. An earlier release, or a backup that named it, may have saved one.
func (p *pass) isOldKit(nodes chunk.Source, dir, e *manifest.Entry) bool {
	key := e
	if slices.Contains(kit.Entries, e.Name) && dir != nil {
		key, _ = manifest.Lookup(p.ctx, nodes, dir.Tree, kit.RootFile)
	}
	if key == nil || key.Name != path.Base(kit.RootFile) || key.Type != manifest.File || key.Size > maxRootKey {
		return false
	}
	content, err := p.savedContent(nodes, key)
	if err == nil {
		_, err = trust.ParseKit(content)
	}
	return err == nil
}

// savedContent fetches the bytes of a small file, without its holes.
func (p *pass) savedContent(nodes chunk.Source, e *manifest.Entry) ([]byte, error) {
	var names []chunk.Name
	for span, err := range manifest.Extents(p.ctx, nodes, e, 0, e.Size) {
		if err != nil {
			return nil, err
		}
		if !span.Name.IsZero() {
			names = append(names, span.Name)
		}
	}
	parts, err := nodes.Get(p.ctx, names)
	if err == nil && slices.ContainsFunc(parts, func(part []byte) bool { return part == nil }) {
		return nil, errLostAtSite
	}
	return slices.Concat(parts...), err
}

// isOldNamedKit is isNamedKit for the base's version of a source.
func (p *pass) isOldNamedKit(nodes chunk.Source, source *manifest.Entry) bool {
	if source.Type != manifest.Dir {
		return false
	}
	for e, err := range manifest.Entries(p.ctx, nodes, source.Tree) {
		if err != nil || !slices.Contains(kit.Entries, e.Name) && !slices.Contains(kit.RecoveryEntries, e.Name) {
			return false
		}
	}
	return true
}
