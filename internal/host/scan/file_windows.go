package scan

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/windows"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// File is an open file or folder.
type File struct {
	file *os.File
	path string
}

// Top returns the folder in which names are whole paths. It is not to be closed.
func Top() *File { return &File{} }

// openHandle opens a path without keeping others from writing or deleting it.
func openHandle(path string, access uint32, follow bool) (*File, error) {
	long := path
	if len(filepath.VolumeName(path)) == len("C:") {
		long = `\\?\` + path
	}
	wide, err := windows.UTF16PtrFromString(long)
	if err != nil {
		return nil, err
	}
	flags := uint32(windows.FILE_FLAG_BACKUP_SEMANTICS)
	if !follow {
		flags |= windows.FILE_FLAG_OPEN_REPARSE_POINT
	}
	const share = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	handle, err := windows.CreateFile(wide, access, share, nil, windows.OPEN_EXISTING, flags, 0)
	if err != nil {
		return nil, err
	}
	return &File{file: os.NewFile(uintptr(handle), path), path: path}, nil
}

// Look describes the entry name of the folder f, or with follow what it links to.
func (f *File) Look(name string, follow bool) (Info, error) {
	entry, err := openHandle(filepath.Join(f.path, name), windows.FILE_READ_ATTRIBUTES, follow)
	if err != nil {
		return Info{}, err
	}
	defer entry.Close()
	return entry.Stat()
}

// Stat describes f itself. Junctions count as symlinks.
func (f *File) Stat() (Info, error) {
	st, err := f.file.Stat()
	if err != nil {
		return Info{}, err
	}
	handle := windows.Handle(f.file.Fd())
	var index windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(handle, &index); err != nil {
		return Info{}, err
	}
	var basic struct {
		creation, access, write, change int64
		attributes, _                   uint32
	}
	if err := windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic))); err != nil {
		return Info{}, err
	}
	const ticksPerSecond, epoch = 10_000_000, 11_644_473_600
	change := max(basic.change, basic.write) // FAT has no change time
	info := Info{
		Type: manifest.File, Mode: uint32(st.Mode().Perm()) &^ 0o022, Size: st.Size(), Allocated: st.Size(),
		ModTime:    manifest.TimeOf(st.ModTime()),
		ChangeTime: manifest.Time{Sec: change/ticksPerSecond - epoch, Nsec: uint32(change%ticksPerSecond) * 100},
		Device:     uint64(index.VolumeSerialNumber), Inode: uint64(index.FileIndexHigh)<<32 | uint64(index.FileIndexLow),
		Links: index.NumberOfLinks,
	}
	switch isDir := basic.attributes&windows.FILE_ATTRIBUTE_DIRECTORY != 0; {
	case st.IsDir():
		info.Type = manifest.Dir
	case isDir || st.Mode()&fs.ModeSymlink != 0:
		info.Type = manifest.Symlink
	case st.Mode()&fs.ModeSocket != 0:
		info.Type = manifest.Socket
	}
	return info, nil
}

// Open opens the entry name of the folder f, which Look described as info, and
// brings info up to date. It always follows reparse points, which is how
// deduplicated and cloud files yield their bytes.
func (f *File) Open(name string, _ bool, info *Info) (*File, error) {
	entry, err := openHandle(filepath.Join(f.path, name), windows.GENERIC_READ, true)
	if err != nil {
		return nil, err
	}
	return entry.confirm(info)
}

// Path returns the path that f was opened by.
func (f *File) Path() string { return f.path }

// reopen opens the folder f anew, to be listed from its start.
func (f *File) reopen() (*os.File, error) {
	again, err := openHandle(f.path, windows.GENERIC_READ, true)
	if err != nil {
		return nil, err
	}
	return again.file, nil
}

// Close releases f.
func (f *File) Close() { _ = f.file.Close() }

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, offset int64) (int, error) { return f.file.ReadAt(p, offset) }

// NextData returns all that is left: holes are read as zeros on Windows.
func (f *File) NextData(offset, size int64) (start, end int64) { return offset, size }

// readNames appends the folder's next names, and returns io.EOF after the last.
func (f *File) readNames(names []string) ([]string, error) {
	more, err := f.file.Readdirnames(1024)
	return append(names, more...), err
}

// Readlink returns the target of the symlink name in the folder f.
func (f *File) Readlink(name string) (string, error) { return os.Readlink(filepath.Join(f.path, name)) }

// Xattrs returns nothing: security descriptors and alternate streams are not saved.
func (f *File) Xattrs() ([]manifest.Xattr, error) { return nil, nil }

// XattrsOf returns nothing, as Xattrs does.
func (f *File) XattrsOf(string) ([]manifest.Xattr, error) { return nil, nil }

// Flags returns zero: Windows has none of chattr's.
func (f *File) Flags() uint32 { return 0 }

// ReadDevice fails: no path is a block device here.
func (f *File) ReadDevice() (io.ReadCloser, error) { return nil, errors.ErrUnsupported }

func (f *File) readOnce(p []byte, offset int64) (int, error) {
	n, err := f.ReadAt(p, offset)
	if n > 0 {
		return n, nil
	}
	return 0, err
}

// An open file can't be made to bypass the cache here.
func (f *File) bypassCache() error { return nil }
func (f *File) useCache()          {}
