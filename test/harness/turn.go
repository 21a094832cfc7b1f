//go:build linux

package harness

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

const (
	// nodesPerCore bounds the nodes that a user's tests run at once, over all test binaries.
	nodesPerCore = 3
	// leastSlots lets a small machine run two large meshes at once, since they mostly wait.
	leastSlots = 24
	// longestWait is when the first in the queue starts anyway. The tests that hold the
	// slots may be waiting for it, since it occupies one of the places of go test's -parallel.
	longestWait = 2 * time.Minute
	// queueByte is the byte of the file that the first in the queue locks. Each further byte is a slot.
	queueByte = 0

	retryAfter = 50 * time.Millisecond
)

// holders has the names of the tests that hold slots.
var holders sync.Map

// awaitTurn holds a slot for each node of a mesh until the test ends. A test's
// further meshes take none, since two tests that each held some could wait for each other.
func awaitTurn(t testing.TB, config mesh.Config) {
	t.Helper()
	test, _, _ := strings.Cut(t.Name(), "/")
	if _, holds := holders.Load(test); holds {
		return
	}
	if _, holds := holders.LoadOrStore(t.Name(), true); holds {
		return
	}
	t.Cleanup(func() { holders.Delete(t.Name()) })
	path := filepath.Join(os.TempDir(), fmt.Sprint("meshvault-test-slots-", os.Getuid()))
	takeSlots(t, path, cmp.Or(len(config.Places), config.Sites, 4)*cmp.Or(config.Nodes, 3), max(nodesPerCore*runtime.GOMAXPROCS(0), leastSlots))
}

// takeSlots locks count of a file's slots, or all if it has fewer, until the file is closed or the test ends.
// The kernel frees those of a test binary that dies.
func takeSlots(t testing.TB, path string, count, slots int) *os.File {
	t.Helper()
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	Check(t, err)
	t.Cleanup(func() { _ = f.Close() })
	set := func(kind int16, at int) bool {
		err := unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: int64(at), Len: 1})
		if !errors.Is(err, unix.EAGAIN) {
			Check(t, err)
		}
		return err == nil
	}
	for !set(unix.F_WRLCK, queueByte) {
		time.Sleep(retryAfter)
	}
	defer set(unix.F_UNLCK, queueByte)
	held := map[int]bool{}
	for began := time.Now(); time.Since(began) < longestWait; time.Sleep(retryAfter) {
		for slot := range slots {
			if set(unix.F_WRLCK, queueByte+1+slot) {
				held[slot] = true
			}
			if len(held) == min(count, slots) {
				return f
			}
		}
	}
	return f
}

// Lock holds a name until the test ends, so that tests with the same fixed addresses take turns. The lock
// is an abstract socket, which like an address is shared by a whole network namespace, whatever TMPDIR is.
func Lock(t testing.TB, name string) {
	t.Helper()
	for ; ; time.Sleep(retryAfter) {
		lock, err := net.Listen("unix", "@meshvault-test-"+name)
		if !errors.Is(err, unix.EADDRINUSE) {
			Check(t, err)
			t.Cleanup(func() { _ = lock.Close() })
			return
		}
	}
}
