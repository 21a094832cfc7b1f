//go:build linux

package locks_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/harness"
)

func TestNeitherAnAdministratorNorTheKitEndsALock(t *testing.T) {
	w, a, b := start(t)
	byHand, unlocked := w.spread(a), w.spread(a)
	w.run(a, "lock", byHand, "--for", "1h")
	w.says(b, "until at least", "lock", byHand[:8], "--for", "7y")
	until := w.lockedUntil(b, byHand)
	w.run(b, "lock", byHand, "--for", "1ms")
	if got := w.lockedUntil(b, byHand); !got.Equal(until) || until.Before(time.Now().AddDate(7, 0, -1)) {
		t.Fatalf("a lock until %v now ends %v", until, got)
	}
	w.run(a, "policy", "set", "vault", "--host", "web", "--lock", "30d")
	w.says(a, "--lock 30d", "policy", "list")
	byPolicy, imported := w.backup(a), w.backup(a, "--time", "2001-01-01")
	w.refused(a, "is locked until", "forget", unlocked, byPolicy)
	w.refused(a, "is locked until", "forget", "--dry-run", imported)
	w.says(a, "none expires", "policy", "apply")

	w.run(a, "policy", "remove", "vault")
	w.run(a, "policy", "floor", "--host", "*", "--off", "--kit", w.Kit)
	last := w.spread(a)
	w.run(a, "policy", "set", "thin", "--host", "*", "--keep-last", "1")
	w.says(a, "locked until "+until.Format(time.DateTime), "policy", "apply", "--dry-run")
	harness.Eventually(t, "the policy to expire what it may", func() bool {
		w.run(a, "policy", "apply")
		return harness.Run(t, a, nil, "snapshots", unlocked).Exit == 1
	})
	w.run(a, "forget", last)
	w.run(a, "policy", "longest-lock", "0s", "--kit", w.Kit)
	w.keeps(a, byHand, byPolicy, imported)
	w.keeps(b, byHand, byPolicy, imported)

	w.run(b, "site", "retire", a.Name, "--force")
	w.keeps(b, byHand, byPolicy)
}

func TestTheLongestLock(t *testing.T) {
	w, a, b := start(t)
	id, profile := w.spread(a), filepath.Join(t.TempDir(), "profile")
	w.run(a, "host", "add", "web", "--out", profile)
	harness.Exits(t, 12, a, nil, "lock", id, "--for", "1h", "--profile", profile)
	for length, why := range map[string]string{"11y": "at most 3653d", "0s": "above zero", "-1h": "not a length", "1y6m": "not a length", "999y": "not a length", "7": "not a length"} {
		w.refused(a, why, "lock", id, "--for", length)
		w.refused(a, "lock", "policy", "set", "p", "--host", "*", "--keep-last", "3", "--lock", length)
	}
	w.refused(a, "no snapshot", "lock", id, "ffffffff", "--for", "1h")
	if until := w.lockedUntil(a, id); !until.IsZero() {
		t.Fatalf("a command that failed has locked it until %v", until)
	}
	w.run(a, "policy", "set", "p", "--host", "*", "--keep-last", "3", "--lock", "10y")
	w.refused(a, "policy p locks for", "policy", "longest-lock", "90d", "--kit", w.Kit)
	w.run(a, "policy", "remove", "p")
	w.refused(a, "kit", "policy", "longest-lock", "90d")
	w.run(a, "policy", "longest-lock", "90d", "--kit", w.Kit)
	harness.Eventually(t, "the other site to hear", func() bool { return strings.Contains(w.run(b, "policy", "list"), "at most 90d") })
	w.refused(b, "at most 90d", "lock", id, "--for", "91d")
	w.run(b, "lock", id, "--for", "90d")
	w.run(b, "policy", "longest-lock", "30y", "--kit", w.Kit)
	w.run(b, "lock", "latest", "--host", "web", "--for", "30y")
	w.says(b, "policy/longest-lock", "audit")
	w.says(b, "expiry/lock", "audit")
}

func TestWrongClocksShortenNoLock(t *testing.T) {
	w, a, b := start(t)
	before, brief := w.spread(a), w.spread(a)
	w.run(a, "lock", before, "--for", "1d")
	w.run(a, "policy", "set", "vault", "--host", "web", "--lock", "1d")
	w.setClock(a, "-1000h")
	w.setClock(b, "1000h")
	harness.Check(t, w.WaitHealthy(t.Context()))
	bySlowClock := w.spread(a)
	w.keeps(b, before, bySlowClock)

	began := time.Now()
	w.run(a, "lock", brief, "--for", "3s")
	w.eventually(b, "forget", brief)
	if lasted := time.Since(began); lasted < 3*time.Second {
		t.Errorf("a lock of 3s lasted %v", lasted)
	}
	harness.Eventually(t, "it to be freed", func() bool { return !strings.Contains(w.run(b, "trash", "--json"), brief) })
	w.setClock(a, "0s")
	w.keeps(a, before, bySlowClock)
}

func TestALockOutlastsARollbackAndARebuild(t *testing.T) {
	w, a, b := start(t)
	id := w.spread(a)
	rollBack := w.copyDisks(a)
	harness.Heal(t, a)
	w.eventually(a, "lock", id, "--for", "1d")
	harness.Kill(b.Nodes...)
	rollBack()
	w.setClock(a, "0s")
	w.eventually(a, "forget", id) // It knows of no lock.
	w.run(a, "gc")
	harness.Heal(t, b)
	w.keeps(a, id)

	harness.Heal(t, a)
	w.wipe(b)
	w.setClock(b, "1000h")
	harness.Heal(t, b)
	w.keeps(b, id)
}

func TestLocksWinOverWhatACutOffSiteExpires(t *testing.T) {
	w, a, b := start(t)
	id := w.spread(a)
	harness.Kill(b.Nodes...)
	harness.Exits(t, 4, a, nil, "lock", id, "--for", "1d")
	w.run(a, "policy", "set", "vault", "--host", "web", "--lock", "1d")
	harness.Kill(a.Nodes...)
	w.setClock(b, "0s")
	apart := w.backup(b)
	w.run(b, "forget", id, apart)
	w.run(b, "gc")
	harness.Heal(t, a)
	w.keeps(b, id, apart)
	w.keeps(a, id, apart)
}

func TestADateKeepsItsOwnDayFromForgetAndNotFromHold(t *testing.T) {
	w, a, _ := start(t)
	earlier, thatDay := w.backup(a, "--time", "2025-12-31 12:00:00"), w.backup(a, "--time", "2026-01-01 12:00:00")
	selection := []string{"--host", "web", "--before", "2026-01-01"}
	w.says(a, "Holding 2 snapshots", append([]string{"hold"}, selection...)...)
	w.says(a, "snapshot "+earlier[:8], append([]string{"hold", "--remove", "--yes"}, selection...)...)
	w.run(a, "hold", "--remove", thatDay)
	w.refused(a, "no snapshot from before", append([]string{"forget", "--yes", "--latest", "1"}, selection...)...)
	w.says(a, "snapshot "+earlier[:8], append([]string{"forget", "--yes"}, selection...)...)
	w.run(a, "snapshots", thatDay)
}

func TestForgetLeavesOutAHostThatIsOnHold(t *testing.T) {
	w, a, _ := start(t)
	w.awaitFormat(a)
	held := w.backup(a)
	w.run(a, "backup", w.source, "--host", "web-2")
	w.run(a, "hold", "--host", "web", "--future", "--reason", "case 1")
	w.says(a, "Put snapshot", "forget", "--host", "web*", "--yes")
	w.run(a, "snapshots", held)
}

func TestAReasonIsNotEmptyAndNoHostReadsIt(t *testing.T) {
	w, a, _ := start(t)
	w.awaitFormat(a)
	id, profile := w.backup(a), filepath.Join(t.TempDir(), "web.profile")
	w.run(a, "host", "add", "web", "--out", profile)
	w.run(a, "hold", id, "--reason", "fraud inquiry")
	w.refused(a, "--reason is empty", "hold", "--remove", id, "--reason", "")
	w.says(a, "fraud inquiry", "snapshots", "--json")
	if list := w.run(a, "snapshots", "--json", "--profile", profile); !strings.Contains(list, id) || strings.Contains(list, "fraud") {
		t.Errorf("the host reads %s", list)
	}
}
