package browse

import (
	"archive/tar"
	"archive/zip"
	"context"
	"encoding/binary"
	"io"
	"io/fs"
	"math"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
	"github.com/meshvault/meshvault/internal/host/links"
)

// Archive writes a folder as one stream. An error leaves it without its end marker.
type Archive struct {
	Source chunk.Source
	// Entry is the folder, and Path the name that it gets, with a leading slash.
	Path  string
	Entry *manifest.Entry
	// LeftOut hears of each entry that the archive can't have, or not all of, or only in an old version.
	LeftOut func(path, why string)
	// Displaced, unless it is nil, is added to the folder, in place of the snapshot's own folder of displaced entries.
	Displaced *Displaced
}

// write calls add for each entry that was backed up, with its name in the archive. wanted is as for stream.
func (a Archive) write(ctx context.Context, wanted func(manifest.Event) (bool, error),
	add func(at *manifest.Path, name string, e *manifest.Entry) (io.Writer, error),
) error {
	src, top, err := a.tree(ctx)
	if err != nil {
		return err
	}
	guarded := "" // All below this path lies in a folder of displaced entries.
	return stream(ctx, src, a.Path, top, wanted, func(at *manifest.Path, e *manifest.Entry) (io.Writer, error) {
		path := at.String()
		if e.Displaced && at.Depth() > 0 {
			guarded = path + "/"
		}
		if e.Omitted != "" {
			a.LeftOut(path, "the backup could not read it: "+e.Omitted)
		} else if acl.Incomplete(e.Xattrs) {
			a.LeftOut(path, "the backup left out some of its extended attributes")
		}
		if e.Carried != nil {
			a.LeftOut(path, DescribeCarry(e.Carried))
		}
		if e.Changed {
			a.LeftOut(path, Torn)
		}
		name := strings.TrimPrefix(path, "/")
		switch {
		case name == "", e.Omitted != "" && e.Type != manifest.Dir:
			return nil, nil
		case e.IsMadeUp() && !e.IsEmptyDir(): // It would be unpacked over a real one's owner and mode.
			if e.Mode&0o001 == 0 && (guarded == "" || !strings.HasPrefix(path, guarded)) {
				a.LeftOut(path, "its mode and owner are not known, so it is unpacked as any new folder")
			}
			return nil, nil
		case e.Type == manifest.Dir:
			name += "/"
		}
		if e.Flags != 0 {
			a.LeftOut(path, "an archive can't hold its chattr flags")
		}
		return add(at, name, e)
	})
}

// tree returns the folder to write, and a source of it.
func (a Archive) tree(ctx context.Context) (chunk.Source, *manifest.Entry, error) {
	if a.Displaced == nil {
		return a.Source, a.Entry, nil
	}
	top := *a.Entry
	tree, src, err := manifest.WithoutDisplaced(ctx, a.Displaced.Source, top.Tree)
	if err != nil {
		return nil, nil, err
	}
	made, folder := manifest.NewOverlay(src), a.Displaced.Entry
	top.Tree, err = manifest.EditDir(ctx, src, manifest.Root(tree), []manifest.Edit{{Name: folder.Name, Entry: folder}}, made.Emit)
	return made, &top, err
}

var tarTypes = map[manifest.Type]byte{
	manifest.File: tar.TypeReg, manifest.Dir: tar.TypeDir, manifest.Symlink: tar.TypeSymlink,
	manifest.CharDevice: tar.TypeChar, manifest.BlockDevice: tar.TypeBlock, manifest.FIFO: tar.TypeFifo,
}

// WriteTar writes a POSIX tar archive, with hard links, ACLs, extended attributes and
// exact times. An entry's mode grants no more than its ACL, for a tar that ignores that.
func (a Archive) WriteTar(ctx context.Context, w io.Writer) error {
	out := tar.NewWriter(w)
	if err := a.AddToTar(ctx, out); err != nil {
		return err
	}
	return out.Close()
}

// AddToTar is WriteTar for an archive that the caller ends.
func (a Archive) AddToTar(ctx context.Context, out *tar.Writer) error {
	// The walk runs ahead of the writing, so each keeps its own table.
	var planned, linked links.Table
	defer planned.Close()
	defer linked.Close()
	isFirstName := func(ev manifest.Event) (bool, error) {
		first, err := earlierName(&planned, ev.Path, ev.Entry)
		return first == nil, err
	}
	return a.write(ctx, isFirstName, func(at *manifest.Path, name string, e *manifest.Entry) (io.Writer, error) {
		typ, ok := tarTypes[e.Type]
		if !ok {
			a.LeftOut("/"+name, "tar has no "+e.Type.String())
			return nil, nil
		}
		h := &tar.Header{
			Format: tar.FormatPAX, Typeflag: typ, Name: name, Linkname: e.Target, Size: int64(e.Size),
			Mode: int64(acl.ModeWithout(e)), Uid: int(e.UID), Gid: int(e.GID), Uname: e.User, Gname: e.Group,
			ModTime: e.ModTime.Time(), Devmajor: int64(e.Major), Devminor: int64(e.Minor), PAXRecords: paxRecords(e),
		}
		first, err := earlierName(&linked, at, e)
		if err != nil {
			return nil, err
		}
		if first != nil {
			h.Typeflag, h.Linkname, h.Size = tar.TypeLink, first.String()[1:], 0
			return nil, out.WriteHeader(h)
		}
		return out, out.WriteHeader(h)
	})
}

// earlierName returns the first name of e's file, unless that is e's own.
func earlierName(table *links.Table, at *manifest.Path, e *manifest.Entry) (*manifest.Path, error) {
	if e.Omitted != "" {
		return nil, nil
	}
	first, earlier, err := table.Join(at, e)
	if earlier {
		return first.Path, err
	}
	if first != nil {
		first.Finish("")
	}
	return nil, err
}

// paxRecords puts e's attributes where GNU tar looks for them, with --xattrs, --acls and --selinux.
func paxRecords(e *manifest.Entry) map[string]string {
	records := map[string]string{}
	for _, x := range acl.WithoutAliases(acl.Unmarked(e.Xattrs)) {
		// GNU tar's escapes, since a record's key ends at "=".
		records["SCHILY.xattr."+strings.NewReplacer("%", "%25", "=", "%3D").Replace(x.Name)] = x.Value
		switch x.Name {
		case acl.Access:
			records["SCHILY.acl.access"] = acl.Text(x.Value)
		case acl.Default:
			records["SCHILY.acl.default"] = acl.Text(x.Value)
		case "security.selinux":
			records["RHT.security.selinux"] = strings.TrimSuffix(x.Value, "\x00")
		}
	}
	return records
}

// WriteZip writes a zip archive of the files, folders and symlinks.
func (a Archive) WriteZip(ctx context.Context, w io.Writer) error {
	out := zip.NewWriter(w)
	err := a.write(ctx, nil, func(_ *manifest.Path, name string, e *manifest.Entry) (io.Writer, error) {
		if e.Type != manifest.File && e.Type != manifest.Dir && e.Type != manifest.Symlink {
			a.LeftOut("/"+name, "zip has no "+e.Type.String())
			return nil, nil
		}
		h := &zip.FileHeader{Name: name, Method: zip.Deflate}
		if !setZipTime(h, e.ModTime) {
			a.LeftOut("/"+name, "zip can't hold its time of modification, and has the nearest")
		}
		h.SetMode(e.FileMode()&^fs.ModePerm | fs.FileMode(acl.ModeWithout(e)).Perm())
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

// setZipTime reports whether t fits. Zip has a date that begins in 1980, and for
// the readers that know it a count of seconds since 1970. Both wrap around.
func setZipTime(h *zip.FileHeader, t manifest.Time) bool {
	sec := min(max(t.Sec, 0), math.MaxUint32)
	if h.Modified = (manifest.Time{Sec: sec}).Time(); h.Modified.Year() < 1980 {
		const firstOfJanuary = 1<<5 | 1
		h.Modified, h.ModifiedDate = time.Time{}, firstOfJanuary //nolint:staticcheck // Modified would set both fields
		h.Extra = binary.LittleEndian.AppendUint32([]byte("UT\x05\x00\x01"), uint32(sec))
	}
	return sec == t.Sec
}
