package restore

import (
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// A mark says that something was mounted at a folder, and its subtree says what. The top of a file system is a disk
// for sure. Any other folder may have been bound from under the mount point of a disk that was away. Then its subtree has
// the path of that mount point in front. So such a mark vouches only for a folder with the same subtree.

// vouchesFor reports whether a mark with one subtree shows that its backup has read the folder with another.
// A container can't tell whether a volume is on the file system around it on the host, so the mark may lack the dot.
func vouchesFor(marked, other string) bool {
	return marked == "" || marked == other || "."+marked == other
}

// missedDisk is a mount point at which a snapshot shows no file system. Its backup has read what lies
// under that, unless it had folders of the disk mounted one by one, as a container has its volumes.
type missedDisk struct {
	at *manifest.Path
	// subtree is that of the folder which is mounted there.
	subtree string
}

// matches reports whether an entry below d is marked as the very folder that the disk has at its path.
func (d *missedDisk) matches(path *manifest.Path, e *manifest.Entry) bool {
	return e.Subtree != "" && vouchesFor(e.Subtree, d.subtree+path.Below(d.at.Depth()))
}

// mayHide reports whether a marked entry below d may have been bound from under the mount point.
func (d *missedDisk) mayHide(path *manifest.Path, e *manifest.Entry) bool {
	return strings.HasSuffix(e.Subtree, path.Below(max(d.at.Depth()-1, 0)))
}

// hasVolume reports whether an entry's mark shows beyond doubt that it is a folder of the disk.
func (d *missedDisk) hasVolume(path *manifest.Path, e *manifest.Entry) bool {
	return d.matches(path, e) && !d.mayHide(path, e) && !e.IsEmptyDir()
}
