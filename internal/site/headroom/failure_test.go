package headroom

import (
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Left to itself, Pebble ends the process over some of these with "unlock of unlocked mutex".
func TestEveryFailedWriteOfADatabaseIsReported(t *testing.T) {
	for _, fault := range []error{syscall.EIO, syscall.EBADMSG} {
		expectReported(t, fault, errorfs.OpCreate, errorfs.OpReuseForWrite, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData)
	}
}

// A thinly provisioned disk whose pool is full takes the write, and fails the sync.
func TestEveryFailedSyncIsReportedWhateverItsError(t *testing.T) {
	for _, fault := range []error{syscall.ENOSPC, syscall.EDQUOT, syscall.ESTALE} {
		expectReported(t, fault, errorfs.OpFileSync, errorfs.OpFileSyncData)
	}
}

// expectReported has the operations of some kinds fail, from each one on in turn.
func expectReported(t *testing.T, fault error, kinds ...errorfs.OpKind) {
	t.Helper()
	for working := int32(0); ; working++ {
		var writes atomic.Int32
		h := Reserve(vfs.NewMem(), "spare", slog.New(slog.DiscardHandler))
		h.fs = errorfs.Wrap(h.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slices.Contains(kinds, op.Kind) && writes.Add(1) > working {
				return fault
			}
			return nil
		}))
		done := make(chan error, 1)
		go func() { done <- fillDatabase(h.FS()) }()
		select {
		case err := <-h.Failed():
			if !errors.Is(err, fault) {
				t.Fatalf("after %d writes, the failure is %v", working, err)
			}
		case err := <-done:
			if err != nil || working == 0 {
				t.Fatalf("after %d writes, the database returned %v", working, err)
			}
			return
		}
	}
}

// fillDatabase writes enough to change the log and the manifest.
func fillDatabase(fs vfs.FS) error {
	db, err := pebble.Open("db", &pebble.Options{FS: fs, MemTableSize: 64 << 10, CacheSize: 1 << 20})
	if err != nil {
		return err
	}
	for i := range 3 {
		err = errors.Join(err, db.Set([]byte(strconv.Itoa(i)), make([]byte, 24<<10), pebble.Sync))
	}
	return errors.Join(err, db.Flush(), db.Close())
}
