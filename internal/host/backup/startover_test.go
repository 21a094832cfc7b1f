//go:build linux

package backup_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/rpc"
)

// startOver makes a backup whose commit fails once for each change, which is made before the next try. Its last try is at a new site.
func (h *host) startOver(changes ...func()) *backup.Result {
	h.Helper()
	job, err := backup.Prepare(h.options)
	h.must(err)
	defer job.Close()
	h.site.before = func(req any) error {
		if _, ok := req.(*api.CommitRequest); ok {
			return rpc.Errorf(rpc.Full, "no room")
		}
		return nil
	}
	for _, change := range changes {
		if _, err := h.site.run(h.Context(), job); err == nil {
			h.Fatal("the commit has not failed")
		}
		change()
	}
	h.site, h.events = newSite(h.T, "oslo"), nil
	result, err := h.site.run(h.Context(), job)
	h.must(err)
	return result
}

func TestABackupThatStartsOverNamesWhatItHadReadAndLacks(t *testing.T) {
	h := newHost(t)
	for i, name := range []string{"stays", "edited", "moved", "copied", "spool/deleted", "replaced"} {
		h.write(name, noise(i, 100))
	}
	result := h.startOver(func() { h.write("late", noise(10, 100)) }, func() {
		h.write("edited", noise(11, 100))
		h.rename("moved", "spool/moved")
		h.moveByCopy("copied", "spool/copy")
		h.write("new", noise(12, 100))
		h.rename("new", "replaced")
		h.must(os.Remove(h.path("spool/deleted")))
		h.must(os.Remove(h.path("late")))
	})
	for _, name := range []string{"spool/deleted", "replaced", "late"} {
		if !h.reported(backup.Omitted, name) {
			t.Errorf("%s is not named", name)
		}
	}
	if omitted := result.Snapshot.Snapshot.Omitted; omitted != 3 || result.Gaps() != string(record.GapLeft) {
		t.Errorf("%d items are omitted, for %q: %v", omitted, result.Gaps(), h.events)
	}
}

func TestABackupThatStartsOverFindsTheOneThatLeftAmongMany(t *testing.T) {
	h := newHost(t)
	name := func(i int) string { return fmt.Sprint(i%7, "/", i, strings.Repeat("x", 200)) }
	for i := range 4000 { // Their names take several frames.
		h.write(name(i), noise(i, 20))
	}
	result := h.startOver(func() { h.must(os.Remove(h.path(name(7)))) })
	if result.Omitted.Load() != 1 || !h.reported(backup.Omitted, name(7)) {
		t.Errorf("%d items are omitted", result.Omitted.Load())
	}
}
