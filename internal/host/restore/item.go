package restore

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/links"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// item is an entry, other than a folder, on its way into the target. Several
// workers may each have a piece of it, and the last one finishes it.
type item struct {
	*manifest.Entry
	path *manifest.Path
	in   *folder
	// pending counts unfinished pieces, and the planner while it may add more.
	pending atomic.Int64
	// crowded means that other workers are likely to be in the same folder.
	crowded bool
	// leads is set on the first name of a hard-linked file, and link on the others.
	leads, link *links.First

	// examined guards the next fields, which then stay as they are.
	examined sync.Once
	temp     string
	old      dirfs.Info
	exists   bool
	// kept means that the policy protects old.
	kept bool
	// trusted means that old counts as right without being read.
	trusted bool
	// resumed means that an earlier restore left the temporary file.
	resumed bool

	// lifted are the locks that were taken off old, when it was examined or replaced.
	lifted uint32

	// writing is held while a piece is written. The kernel admits one writer to a
	// file anyway, and the others would spin there.
	writing sync.Mutex

	// mu guards the rest.
	mu  sync.Mutex
	err error
	// differs means that old can't stay, even with new metadata.
	differs bool
	// reusable are the stretches in which old is right and the temporary file is not.
	reusable []span
	// survey is nil until old has turned out to lack a chunk at its offset.
	survey *survey
	// begun means that the temporary file exists, with the identity tempID.
	begun  bool
	tempID dirfs.FileID
	// unnamed means that the open file stands in for the temporary one.
	unnamed bool

	// The worker that does the last piece has these to itself. complete means that the temporary file lacks only
	// its name. inexact is what went wrong with its metadata, and unsynced why it is not on the disk.
	complete          bool
	inexact, unsynced error
}

type span struct{ start, end uint64 }

// tempName is the same for the same name and content, and only then. So what
// an earlier restore left in it is either right or still a hole.
func tempName(e *manifest.Entry) string {
	key := append(append(make([]byte, 0, 128), e.Name...), e.Tree[:]...)
	for _, x := range e.Extents {
		key = binary.AppendUvarint(append(key, x.Name[:]...), x.Size)
	}
	sum := chunk.Sum(key)
	return tempPrefix + hex.EncodeToString(sum[:12]) + tempSuffix
}

const tempPrefix, tempSuffix = ".meshvault-", ".part"

func isTempName(name string) bool {
	return strings.HasPrefix(name, tempPrefix) && strings.HasSuffix(name, tempSuffix)
}

func (it *item) fail(err error) {
	it.mu.Lock()
	defer it.mu.Unlock()
	if it.err == nil || dirfs.IsFull(err) {
		it.err = err
	}
}

// examine looks at what the target has in the item's place. It reports
// whether the item's content has to be compared or written.
func (r *restorer) examine(it *item) bool {
	it.examined.Do(func() {
		var err error
		if it.temp == "" {
			it.temp = tempName(it.Entry)
		}
		if it.old, it.exists, err = it.in.lookup(it.Name); err != nil {
			it.fail(err)
			it.kept = true
			return
		}
		yields := it.exists && r.yields(it.path)
		it.kept = yields || it.exists && (it.Carried != nil || r.keeps(it.Entry, it.old))
		if it.exists && !it.kept && it.Type == manifest.File && r.isDevice(it) {
			it.fail(errors.New("a device is in the way, and is left as it is; `meshvault dump SNAPSHOT PATH --target DEVICE` writes onto it"))
			it.kept = true
			return
		}
		if it.exists && !it.kept && it.old.Type == manifest.File {
			if it.lifted = r.liftLocks(it.in.dir.Named(it.Name), it.Entry); it.lifted != 0 {
				it.old, _ = it.in.dir.Lstat(it.Name) // Its change time has moved. If it is gone, it is written anew.
			}
		}
		looksWritten := it.kept && !yields && it.old.ModTime == it.ModTime && (it.Carried == nil || it.old.Type == it.Type)
		if looksWritten && !r.DryRun {
			r.Spared.add(it.path)
		}
		verifiesKept := r.verifying && looksWritten
		// Giving metadata to a file with other names would change those too. A verification gives none, and
		// can't go by Links: a file that moved during the backup has more names in the snapshot than it ever had links.
		same := it.exists && it.old.Type == it.Type && (r.verifying || it.old.Links <= uint64(max(1, it.Links))) &&
			(it.Type != manifest.File || it.old.Size == it.Size) &&
			(it.old.Links <= 1 || it.link != nil || yields || verifiesKept || r.claims.take(it.old.ID))
		it.trusted = same && r.Overwrite == IfChanged && !r.verifying && it.old.ModTime == it.ModTime && !r.isImage(it)
		it.differs = !same
		if verifiesKept {
			it.kept = false // it is one that the restore wrote, or ought to be the same
		}
		if !r.verifying {
			r.examineTemp(it)
		} else if same && it.Type == manifest.File {
			it.in.dir.Uncache(it.Name)
		}
	})
	return !it.kept && !it.trusted && it.Type == manifest.File && it.link == nil
}

// examineTemp adopts a temporary file that only this user can have written,
// and clears anything else from its place, unless a running restore may be about to rename it.
func (r *restorer) examineTemp(it *item) {
	info, exists, _ := it.in.lookup(it.temp)
	private := !dirfs.HasOwners || info.UID == r.owners.self && info.Mode == 0o600 && info.Links == 1
	switch {
	case !exists:
	case !r.DryRun && it.in.dir.HasOtherWriter(r.ticket):
		it.fail(errRival)
		it.kept = true
	case private && info.Type == manifest.File && info.Size == it.Size && it.Type == manifest.File && !it.kept && !it.trusted && it.link == nil:
		it.resumed, it.begun, it.tempID, it.differs = true, true, info.ID, true
	case !r.DryRun:
		_ = it.in.dir.Remove(it.temp) // if it stays, making a new one fails
	}
}

// install gives the temporary name's file the item's own name.
func (r *restorer) install(it *item) error {
	dir := it.in.dir
	err := r.clearPlace(it)
	if err == nil {
		err = Detach(dir, it.Name, it.old, r.Replace, func() error { return r.replace(it) })
	}
	if err != nil {
		_ = dir.Remove(it.temp)
	}
	return err
}

func (r *restorer) clearPlace(it *item) error {
	if it.in.fresh && runtime.GOOS != "linux" {
		if _, err := it.in.dir.Lstat(it.Name); err == nil {
			return errors.New("this file system takes another restored name for the same one")
		}
	}
	if !it.exists || it.old.Type != manifest.Dir {
		return nil
	}
	if err := it.in.dir.RemoveDir(it.Name); err != nil {
		if r.Delete {
			return fmt.Errorf("a folder is in the way, which --delete spares since the backup may have left some of it out; remove it (%w)", err)
		}
		return fmt.Errorf("a folder is in the way; remove it, or restore with --delete (%w)", err)
	}
	return nil
}

// firstFailure prefers an error that is a failure to one that is only inexact.
func firstFailure(a, b error) error {
	if _, inexact := errors.AsType[inexactError](a); inexact && b != nil {
		return b
	}
	return cmp.Or(a, b)
}

// placeSpecial restores a symlink, device, FIFO or socket.
func (r *restorer) placeSpecial(it *item) (Action, error) {
	dir := it.in.dir
	same := !it.differs && it.old.Major == it.Major && it.old.Minor == it.Minor
	if same && it.Type == manifest.Symlink {
		target, err := dir.Readlink(it.Name)
		same = err == nil && target == it.Target
	}
	isDevice := it.Type == manifest.CharDevice || it.Type == manifest.BlockDevice
	switch {
	case same && r.DryRun:
		r.foretellMetadata(it.path, dir.Named(it.Name), it.Entry)
		return Unchanged, nil
	case same:
		return Unchanged, r.setMetadata(dir.Named(it.Name), it.Entry)
	case isDevice && !r.owners.root:
		return "", inexactError{errors.New("only root can make a device")}
	case r.DryRun:
		return created(it.exists), r.foretellDetach(dir, it.Name, it.old)
	}
	if err := dir.MakeSpecial(it.temp, it.Entry); errors.Is(err, errors.ErrUnsupported) && it.Type != manifest.Symlink {
		return "", inexactError{err}
	} else if err != nil {
		return Failed, err
	}
	err := r.setMetadata(dir.Named(it.temp), it.Entry)
	return created(it.exists), firstFailure(err, r.install(it))
}
