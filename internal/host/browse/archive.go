package browse

import (
	"archive/tar"
	"archive/zip"
	"context"
	"io"
	"strings"

	"meshvault/internal/format/chunk"
	"meshvault/internal/format/manifest"
	"meshvault/internal/host/links"
)

// Archive writes a folder as one stream. An error leaves it without its end marker.
type Archive struct {
	Source chunk.Source
	// Entry is the folder, and Path the name that it gets, with a leading slash.
	Path  string
	Entry *manifest.Entry
	// LeftOut hears of each entry that the archive can't have, or not all of.
	LeftOut func(path, why string)
}

// write calls add for each entry that was backed up, with its name in the archive.
func (a Archive) write(ctx context.Context, add func(name string, e *manifest.Entry) (io.Writer, error)) error {
	return stream(ctx, a.Source, a.Path, a.Entry, func(path string, e *manifest.Entry) (io.Writer, error) {
		if e.Omitted != "" {
			a.LeftOut(path, "the backup could not read it: "+e.Omitted)
		}
		name := strings.TrimPrefix(path, "/")
		switch {
		case name == "", e.Omitted != "" && e.Type != manifest.Dir:
			return nil, nil
		case e.Type == manifest.Dir:
			name += "/"
		}
		return add(name, e)
	})
}

var tarTypes = map[manifest.Type]byte{
	manifest.File: tar.TypeReg, manifest.Dir: tar.TypeDir, manifest.Symlink: tar.TypeSymlink,
	manifest.CharDevice: tar.TypeChar, manifest.BlockDevice: tar.TypeBlock, manifest.FIFO: tar.TypeFifo,
}

// WriteTar writes a POSIX tar archive, with hard links, extended attributes and exact times.
func (a Archive) WriteTar(ctx context.Context, w io.Writer) error {
	out := tar.NewWriter(w)
	var linked links.Table
	defer linked.Close()
	err := a.write(ctx, func(name string, e *manifest.Entry) (io.Writer, error) {
		typ, ok := tarTypes[e.Type]
		if !ok {
			a.LeftOut("/"+name, "tar has no "+e.Type.String())
			return nil, nil
		}
		h := &tar.Header{
			Format: tar.FormatPAX, Typeflag: typ, Name: name, Linkname: e.Target, Size: int64(e.Size),
			Mode: int64(e.Mode), Uid: int(e.UID), Gid: int(e.GID), Uname: e.User, Gname: e.Group,
			ModTime: e.ModTime.Time(), Devmajor: int64(e.Major), Devminor: int64(e.Minor), PAXRecords: map[string]string{},
		}
		for _, x := range e.Xattrs {
			// GNU tar's escapes, since a record's key ends at "=".
			h.PAXRecords["SCHILY.xattr."+strings.NewReplacer("%", "%25", "=", "%3D").Replace(x.Name)] = x.Value
		}
		switch first, earlier, err := linked.Join(name, e); {
		case err != nil:
			return nil, err
		case earlier:
			h.Typeflag, h.Linkname, h.Size = tar.TypeLink, first.Path, 0
			return nil, out.WriteHeader(h)
		case first != nil:
			first.Finish("")
		}
		return out, out.WriteHeader(h)
	})
	if err != nil {
		return err
	}
	return out.Close()
}

// WriteZip writes a zip archive of the files, folders and symlinks.
func (a Archive) WriteZip(ctx context.Context, w io.Writer) error {
	out := zip.NewWriter(w)
	err := a.write(ctx, func(name string, e *manifest.Entry) (io.Writer, error) {
		if e.Type != manifest.File && e.Type != manifest.Dir && e.Type != manifest.Symlink {
			a.LeftOut("/"+name, "zip has no "+e.Type.String())
			return nil, nil
		}
		h := &zip.FileHeader{Name: name, Method: zip.Deflate, Modified: e.ModTime.Time()}
		h.SetMode(e.FileMode())
		content, err := out.CreateHeader(h)
		if err == nil && e.Type == manifest.Symlink {
			_, err = io.WriteString(content, e.Target)
		}
		return content, err
	})
	if err != nil {
		return err
	}
	return out.Close()
}
