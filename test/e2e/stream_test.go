//go:build linux

package e2e

import (
	"testing"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestADumpThatRanOutOfRoomGoesToAnotherSiteNextTime(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 2, Nodes: 3})
	w.limitCapacity(w.Sites[0], "200MiB")
	dump := func() ([]byte, error) {
		return w.Sites[0].Command(nil, "backup", "--host", "db", "--stdin-from-command", "--", "head", "-c", "220M", "/dev/urandom").CombinedOutput()
	}
	if said, err := dump(); err == nil {
		t.Fatalf("the small site had room: %s", said)
	}
	if said, err := dump(); err != nil || len(w.listed(w.Sites[1])) != 1 {
		t.Errorf("the second run: %v: %s", err, said)
	}
}
