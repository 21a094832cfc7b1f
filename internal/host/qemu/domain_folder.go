package qemu

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/filelock"
)

const (
	// lockFile is locked while the folder's backup, or a virsh that it has started, lives.
	lockFile = "lock"
	// turnFile is locked by whoever cleans up after a dead backup, who is so not taken for a live one.
	turnFile = "turn"
	// sharedFolder belongs to QEMU's user, and has the NBD socket and what the guest has overwritten.
	sharedFolder = "qemu"
	// guardPatience lasts until the next night's backup, which cleans up too.
	guardPatience = 24 * time.Hour
)

// domainFolder is a backup's own folder in Machine.Scratch. It tells what the backup
// has done to a libvirt domain, so the same steps follow a success, a failure and a crash.
type domainFolder struct {
	virsh
	dir string
}

func (f domainFolder) file(names ...string) string {
	return filepath.Join(append([]string{f.dir}, names...)...)
}

func (f domainFolder) socket() string { return f.file(sharedFolder, serverSocket) }

// claim cleans up after the domain's dead backups, makes the folder, and starts its guard.
func (f *domainFolder) claim(job Job, scratch string, guard []string) (release func() error, err error) {
	if scratch, err = filepath.Abs(scratch); err != nil {
		return nil, err
	}
	prefix := ours + shortHash(f.domain) + "-"
	if err := f.cleanUpOthers(job, scratch, prefix); err != nil {
		return nil, err
	}
	if f.dir, err = os.MkdirTemp(scratch, prefix); err != nil {
		return nil, fmt.Errorf("--scratch: %w", err)
	}
	var dismiss func(clean bool)
	if err = f.takeLock(); err == nil {
		dismiss, err = startGuard(guard, orders{Domain: f.domain, Dir: f.dir})
	}
	if err != nil {
		_ = f.lock.Close()
		return nil, errors.Join(err, os.RemoveAll(f.dir))
	}
	return func() error {
		err := errors.Join(f.cleanUp(), f.lock.Close())
		dismiss(err == nil)
		return err
	}, nil
}

func (f *domainFolder) takeLock() (err error) {
	if f.lock, err = os.OpenFile(f.file(lockFile), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return err
	}
	return filelock.Try(f.lock)
}

// shareWith makes sharedFolder for QEMU's user.
func (f domainFolder) shareWith(user int) error {
	if err := errors.Join(os.Chmod(f.dir, 0o711), os.Mkdir(f.file(sharedFolder), 0o700)); err != nil { //nolint:gosec // QEMU's user must pass through.
		return err
	}
	if err := os.Chown(f.file(sharedFolder), user, -1); err != nil {
		return fmt.Errorf("%w; run the backup as root or as QEMU's user", err)
	}
	return nil
}

func (f domainFolder) cleanUpOthers(job Job, scratch, prefix string) error {
	entries, err := os.ReadDir(scratch)
	if err != nil {
		return fmt.Errorf("--scratch: %w", err)
	}
	var dirs []string
	for _, e := range entries {
		dirs = append(dirs, filepath.Join(scratch, e.Name()))
	}
	socket, err := f.jobSocket() // That backup may have had another --scratch.
	if err != nil {
		return err
	}
	for _, f.dir = range append(dirs, filepath.Dir(filepath.Dir(socket))) {
		if !strings.HasPrefix(filepath.Base(f.dir), prefix) {
			continue
		}
		switch err := f.cleanUpDead(); {
		case errors.Is(err, filelock.ErrLocked):
			return errors.New("another backup of the domain is running")
		case errors.Is(err, errFrozen):
			job.Notify("warning: %v", err)
		case err != nil:
			return fmt.Errorf("cleaning up after an earlier backup: %w", err)
		}
	}
	return nil
}

// cleanUpDead fails with filelock.ErrLocked if the folder's backup lives.
func (f domainFolder) cleanUpDead() error {
	info, err := os.Lstat(f.dir)
	if errors.Is(err, os.ErrNotExist) {
		return f.endJob()
	}
	if err != nil || !isOwnFolder(info) { // Anybody can make one in /var/tmp.
		return err
	}
	turn, err := f.awaitTurn()
	if err == nil {
		defer turn.Close()
		err = f.takeLock()
		defer f.lock.Close()
	}
	if errors.Is(err, os.ErrNotExist) { // The other process has finished.
		return nil
	} else if err != nil {
		return err
	}
	return f.cleanUp()
}

func (f domainFolder) cleanUpForGuard() error {
	if err := reachLibvirt(); err != nil { // If it came back in the middle of jobSocket, the job would seem to have ended.
		return err
	}
	return f.cleanUpDead()
}

// awaitTurn waits until no other process cleans the folder up.
func (f domainFolder) awaitTurn() (*os.File, error) {
	turn, err := os.OpenFile(f.file(turnFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(3 * patience); time.Now().Before(deadline); time.Sleep(poll) {
		if err = filelock.Try(turn); !errors.Is(err, filelock.ErrLocked) {
			break
		}
	}
	if err != nil {
		return nil, errors.Join(err, turn.Close())
	}
	return turn, nil
}

func reachLibvirt() error {
	_, err := runVirsh(nil, nil, "list")
	return err
}

// cleanUp keeps the folder if it fails, for the next try.
func (f domainFolder) cleanUp() error {
	if err := cmp.Or(f.endJob(), f.thaw()); err != nil {
		return err
	}
	f.removeKey()
	return os.RemoveAll(f.dir)
}

func (f domainFolder) thaw() error {
	if _, err := os.Lstat(f.file(frozenMark)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if _, failed := f.run("domfsthaw"); failed != nil && f.checkThawed() != nil {
		if now, err := f.describe(); err != nil || now.hasAgent() { // Otherwise the guest has been stopped since.
			return fmt.Errorf("%w: %w", errFrozen, failed)
		}
	}
	return os.Remove(f.file(frozenMark))
}

// checkThawed asks the guest for its time, which a frozen one does not tell.
func (v virsh) checkThawed() error {
	_, err := v.run("domtime")
	return err
}

// jobSocket returns the NBD socket of the domain's backup job, whoever began it, or nothing.
func (v virsh) jobSocket() (string, error) {
	text, err := v.run("backup-dumpxml")
	if err != nil { // There is none, if libvirt answers at all.
		return "", reachLibvirt()
	}
	var job struct {
		Server struct {
			Socket string `xml:"socket,attr"`
		} `xml:"server"`
	}
	err = xml.Unmarshal(text, &job)
	return job.Server.Socket, err
}

// endJob ends the backup's job, and no other, and waits until it is gone. A guest that it has stalled then runs on.
func (f domainFolder) endJob() error {
	for deadline, aborted := time.Now().Add(patience), false; time.Now().Before(deadline); aborted = true {
		socket, err := f.jobSocket()
		if socket != f.socket() {
			if aborted && err == nil && f.stalled() {
				_, err = f.run("resume")
			}
			return err
		}
		_, _ = f.run("domjobabort") // It may be ending already.
	}
	return errors.New("virsh domjobabort has had no effect")
}

// stalled reports whether QEMU has paused the guest over a write, as it does when the scratch disk is full. It repeats that write on resuming.
func (v virsh) stalled() bool {
	state, _ := v.run("domstate", "--reason")
	return strings.HasPrefix(string(state), "paused (I/O error)")
}
