package backup_test

import (
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/host/backup"
)

func TestACentralJobLeavesOutACredentialThatArrivesAsTheFileIsOpened(t *testing.T) {
	h := newHost(t)
	h.options.Central = true
	h.write("letter", []byte("text"))
	pem := h.credentials()
	file, err := os.Create(h.path("profile"))
	h.must(err)
	defer file.Close()
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skip("it needs leases:", err)
	}
	var server sync.WaitGroup
	defer server.Wait()
	server.Go(func() { // A file server writes what its client has cached once another opens the file.
		for lease := unix.F_WRLCK; lease == unix.F_WRLCK && !t.Failed(); time.Sleep(time.Millisecond) {
			lease, _ = unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
		}
		_, _ = file.WriteString(pem)
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	})
	h.saveWith(0, 0)
	h.expectFiles("letter=text")
	if !h.reported(backup.Notice, "profile") {
		t.Errorf("the events are %v", h.events)
	}
}
