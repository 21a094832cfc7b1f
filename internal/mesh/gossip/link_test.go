package gossip

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// longLog returns the state of a site "a" that has written so many records.
func longLog(t *testing.T, records int) kv.Reader {
	c, state := catalog.New(members.Mesh{Site: "a"}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), pin.Holds), kv.NewMemory()
	c.Log.Open(state, [16]byte{1})
	for i := range records {
		if err := settings.Set(c.Log, state, "topic", fmt.Sprint(i), make([]byte, 200)); err != nil {
			t.Fatal(err)
		}
	}
	return state
}

func TestALinkWidensOnlyWhileItsPeerIsQuick(t *testing.T) {
	state, link, now := longLog(t, 24_000), NewLink("a"), time.Unix(1e9, 0)
	// round answers all that the link will send at once after a delay, and returns its bytes.
	round := func(delay time.Duration) (bytes int) {
		var sent []*Exchange
		for x, _ := link.Next(state, now); x != nil; x, _ = link.Next(state, now) {
			sent, bytes = append(sent, x), x.Bytes
		}
		now = now.Add(delay)
		for _, x := range sent {
			link.Done(state, now, x, &Reply{Progress: ledger.Progress{At: ledger.Cursor{Log: 7}}, Taken: true})
		}
		return bytes
	}
	round(0) // The peer says that it has nothing.
	const quick, slow = 250 * time.Millisecond, time.Second
	for i, step := range []struct {
		delay time.Duration
		width int
	}{{slow, 1}, {quick, 1}, {quick, 2}, {quick, maxWidth}, {slow, maxWidth}, {slow, 1}} {
		if bytes := round(step.delay); bytes/maxBytesInFlight != step.width {
			t.Fatalf("round %d had %d bytes under way, want %d times the least", i, bytes, step.width)
		}
	}
}

func TestALinkYieldsABacklogThatAnotherSiteSendsSooner(t *testing.T) {
	state, link, now := longLog(t, 2*FarBehind), NewLink("a"), time.Unix(1e9, 0)
	// round answers all that the link will send at once, and returns how many requests that was.
	round := func(redundant bool) int {
		var sent []*Exchange
		for x, _ := link.Next(state, now); x != nil; x, _ = link.Next(state, now) {
			sent = append(sent, x)
		}
		for _, x := range sent {
			link.Done(state, now, x, &Reply{Progress: ledger.Progress{At: ledger.Cursor{Log: 7}}, Taken: true, Redundant: redundant})
		}
		return len(sent)
	}
	round(false) // The peer says that it has nothing.
	if first, paused := round(true), round(true); first < 2 || paused != 0 {
		t.Fatalf("it sent %d requests, and then %d more although they were redundant", first, paused)
	}
	now = now.Add(yieldFor)
	if tried, resumed := round(false), round(false); tried != 1 || resumed < 2 {
		t.Errorf("it tried again with %d requests, and went on with %d", tried, resumed)
	}
}

func TestALinkDoesNotRepeatARedundantPullAtOnce(t *testing.T) {
	for _, redundant := range []bool{false, true} {
		state, link, now := longLog(t, 0), NewLink("a"), time.Unix(1e9, 0)
		// The peer has all of this site's records, and a log of which none comes.
		has := ledger.Vector(state)
		has[7] = 100
		pulls := 0
		for began := now; now.Sub(began) < 10*time.Second; now = now.Add(100 * time.Millisecond) {
			x, _ := link.Next(state, now)
			if x == nil {
				continue
			}
			reply := &Reply{Progress: ledger.Progress{At: ledger.Cursor{Log: 8}, Have: has}, Taken: true}
			if x.Request.Pull != nil {
				pulls, reply.Pulled, reply.Redundant = pulls+1, &ledger.Batch{}, redundant
			}
			link.Done(state, now, x, reply)
		}
		if redundant && (pulls < 2 || pulls > 4) || !redundant && pulls < 50 {
			t.Errorf("it pulled %d times in ten seconds; were they redundant? %t", pulls, redundant)
		}
	}
}
