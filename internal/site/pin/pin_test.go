package pin

import (
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestRenewalKeepsTheStartAndOutrunsRevocation(t *testing.T) {
	state, key, snapshot := kv.NewMemory(), record.Key{1}, record.ID{2}
	Set(state, 10, key, snapshot)
	seen := All(state)
	Set(state, 20, key, record.ID{})
	if _, err := End.Apply(state, 21, &seen); err != nil {
		t.Fatal(err)
	}
	if !Holds(state, snapshot) || !Any(state) || All(state)[0].Since != 10 {
		t.Fatalf("after a renewal and a late revocation: %+v", All(state))
	}
	if _, err := End.Apply(state, 22, &[]Pin{{Key: key}}); err != nil {
		t.Fatal(err)
	}
	if Holds(state, snapshot) || Any(state) {
		t.Fatalf("after its end: %+v", All(state))
	}
}

func TestOnlyAbandonedOrAncientPinsGoStale(t *testing.T) {
	var w watch
	start := time.Unix(0, 0)
	abandoned, renewed := Pin{Key: record.Key{1}, Since: 1, Renewed: 1}, Pin{Key: record.Key{2}, Since: 2, Renewed: 2}
	w.stale(start, []Pin{abandoned, renewed})
	renewed.Renewed++
	if stale := w.stale(start.Add(Lease+1), []Pin{abandoned, renewed}); len(stale) != 1 || stale[0] != abandoned {
		t.Fatalf("after one lease: %+v", stale)
	}
	renewed.Renewed++
	if stale := w.stale(start.Add(maxAge+1), []Pin{renewed}); len(stale) != 1 {
		t.Fatalf("after the greatest age: %+v", stale)
	}
}

func TestALeadersPauseEndsNoLease(t *testing.T) {
	var w watch
	var clock wakingClock
	pins, woke := []Pin{{Key: record.Key{1}, Since: 1, Renewed: 1}}, time.Unix(0, 0).Add(time.Hour)
	w.stale(clock.read(time.Unix(0, 0)), pins)
	now := woke
	for len(w.stale(clock.read(now), pins)) == 0 && now.Sub(woke) <= Lease {
		now = now.Add(Lease / 15)
	}
	if left := now.Sub(woke); left < Lease*2/3 || left > Lease {
		t.Errorf("the pin went stale %v after the pause", left)
	}
}

func TestAHolderMovesItsStartOnlyForwardAndNotPastTheLog(t *testing.T) {
	state, key := kv.NewMemory(), record.Key{1}
	Set(state, 10, key, record.ID{})
	for _, step := range []struct{ at, asked, want consensus.Position }{{20, 15, 15}, {21, 12, 15}, {22, 99, 22}} {
		if _, err := Renew.Apply(state, step.at, &Pin{Key: key, Since: step.asked}); err != nil || All(state)[0].Since != step.want {
			t.Fatalf("%+v: %+v, %v", step, All(state), err)
		}
	}
}

func TestAPinThatEndsWithoutACommitLeavesATrace(t *testing.T) {
	state, moved, committed := kv.NewMemory(), record.Key{1}, record.Key{2}
	Set(state, 10, moved, record.ID{})
	Set(state, 11, committed, record.ID{})
	Clear(state, committed)
	_, _ = Renew.Apply(state, 20, &Pin{Key: moved, Since: 15})
	_, _ = End.Apply(state, 21, &[]Pin{{Key: moved}, {Key: committed}})
	WipeTraces(state, 20)
	if got := Traces(state); len(got) != 1 || got[0] != (Trace{Key: moved, Since: 10, Left: 21}) {
		t.Fatalf("got %+v", got)
	}
	if WipeTraces(state, 21); len(Traces(state)) > 0 {
		t.Error("the trace was not wiped")
	}
}

func TestWhichRenewalsOpenAPinAgain(t *testing.T) {
	key := record.Key{1}
	steps := map[string]func(kv.Tx){
		"begin":  func(tx kv.Tx) { Set(tx, 1, key, record.ID{}) },
		"renew":  func(tx kv.Tx) { _, _ = Renew.Apply(tx, 2, &Pin{Key: key}) },
		"end":    func(tx kv.Tx) { _, _ = End.Apply(tx, 3, &[]Pin{{Key: key}}) },
		"lapse":  func(tx kv.Tx) { _, _ = End.Apply(tx, 3, new(All(tx))) },
		"commit": func(tx kv.Tx) { Clear(tx, key) },
		"other":  func(tx kv.Tx) { Clear(tx, record.Key{2}) },
	}
	for history, open := range map[string]bool{
		"begin commit renew renew":     false,
		"begin commit end renew renew": false,
		"begin end renew":              false,
		"end renew":                    false,
		"begin lapse renew":            true,
		"begin end begin renew":        true,
		"begin begin end renew renew":  true,
		"other renew":                  true,
	} {
		state := kv.NewMemory()
		kv.Store(state, []byte(kv.FormatKey), 5)
		for step := range strings.FieldsSeq(history) {
			steps[step](state)
		}
		if IsOpen(state, key) != open {
			t.Errorf("after %q the pin is open: %v", history, !open)
		}
	}
}
