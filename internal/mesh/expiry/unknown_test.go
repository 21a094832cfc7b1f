package expiry_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

// A command may find a snapshot at one site, and then have to go on at another.
func TestASiteChangesNoSnapshotThatItHasNotHeardOf(t *testing.T) {
	virtual.Test(t, testASiteChangesNoSnapshotThatItHasNotHeardOf)
}

func testASiteChangesNoSnapshotThatItHasNotHeardOf(t *testing.T) {
	m := start(t, map[string]time.Duration{"a": time.Hour})
	known := m.snapshot()
	m.Cut(m.c, m.a, m.b)
	both := ids(known, m.c.Commit("web", time.Now(), known))
	ask(m, m.a, api.Forget, both, rpc.NotFound)
	if entry, _ := m.a.Lookup(known); entry.Expired() {
		t.Error("the other snapshot was forgotten")
	}
}
