// Package pin keeps collection away from work in progress. A pin is a lease in
// the site's replicated state, taken by a backup, a restore or a transfer.
//
// While a pin lasts, no pack that was condemned after its start is dropped, unless
// its holder is known not to rely on it, and the site does not release its snapshot.
// Safety never rests on a pin, because the gate checks every listing afresh. Losing
// one, to a timeout or a wrong clock, can only make its holder send data again.
package pin

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

const (
	// Lease is how long a pin outlives its last renewal.
	Lease = 30 * time.Second
	// maxAge ends a pin however often it is renewed, so that no client can stop collection for good.
	maxAge = 72 * time.Hour

	byKey      = "gp" // key -> Pin
	bySnapshot = "gs" // snapshot, key -> nothing
	traces     = "gt" // key -> Trace
	reliances  = "gr" // key, pack / rowPacks -> packtable.Bits
	lastEnded  = "ge" // the end of a key -> ended
)

// Pin is one lease.
type Pin struct {
	Key record.Key
	// Snapshot is what the holder reads or builds on. It may be zero.
	Snapshot record.ID
	// Since is where the pin began. A renewal moves Renewed, and Since only if it asks to.
	Since, Renewed consensus.Position
	// Accounted is set for a backup that relies only on its base and its own uploads.
	// Of the packs from before its start, it keeps only those that Rely has recorded.
	Accounted bool `cbor:",omitempty"`
	// RecordsLater says that Rely also records the later packs that it reuses. See Wrote.
	RecordsLater bool `cbor:",omitzero" format:"6"`
}

func pinKey(key record.Key) []byte { return slices.Concat([]byte(byKey), key[:]) }

func (p *Pin) snapshotKey() []byte { return slices.Concat([]byte(bySnapshot), p.Snapshot[:], p.Key[:]) }

// Set opens the pin, or renews it. A zero snapshot leaves the pinned one as it is.
func Set(tx kv.Tx, at consensus.Position, key record.Key, snapshot record.ID) {
	renew(tx, at, &Pin{Key: key, Snapshot: snapshot})
}

// SetAccounted is Set for a pin that is Accounted, unless it is open already.
func SetAccounted(tx kv.Tx, at consensus.Position, key record.Key, snapshot record.ID) {
	renew(tx, at, &Pin{Key: key, Snapshot: snapshot, Accounted: true})
}

// IsOpen reports whether the pin is open.
func IsOpen(r kv.Reader, key record.Key) bool {
	_, open := r.Get(pinKey(key))
	return open
}

func renew(tx kv.Tx, at consensus.Position, asked *Pin) {
	p, open := kv.Load[Pin](tx, pinKey(asked.Key))
	if !open {
		p = Pin{Key: asked.Key, Since: at, Accounted: asked.Accounted, RecordsLater: asked.Accounted && kv.Format(tx) >= 6}
	}
	if !asked.Snapshot.IsZero() {
		tx.Delete(p.snapshotKey())
		p.Snapshot = asked.Snapshot
		tx.Set(p.snapshotKey(), nil)
	}
	p.Since, p.Renewed = max(p.Since, min(asked.Since, at)), at
	kv.Store(tx, pinKey(p.Key), p)
}

// Clear ends the pin of a backup that is being committed.
func Clear(tx kv.Tx, key record.Key) {
	noteEnd(tx, ended{Key: key, Saved: true})
	remove(tx, key)
}

func remove(tx kv.Tx, key record.Key) {
	if p, open := kv.Load[Pin](tx, pinKey(key)); open {
		tx.Delete(p.snapshotKey())
		tx.Delete(pinKey(key))
		for row := range kv.Prefix(tx, rowsOf(key)) {
			tx.Delete(row)
		}
	}
}

// Holds reports whether any pin names the snapshot.
func Holds(r kv.Reader, snapshot record.ID) bool {
	for range kv.Prefix(r, slices.Concat([]byte(bySnapshot), snapshot[:])) {
		return true
	}
	return false
}

// All returns the open pins.
func All(r kv.Reader) (pins []Pin) {
	for _, value := range kv.Prefix(r, []byte(byKey)) {
		pins = append(pins, kv.Decode[Pin](value))
	}
	return pins
}

// Any reports whether a pin is open.
func Any(r kv.Reader) bool {
	for range kv.Prefix(r, []byte(byKey)) {
		return true
	}
	return false
}

// Renew opens or renews the pin Key on Snapshot. A holder whose work from before
// some position has ended may give that as Since, and so lets collection past.
var Renew = renewing("pin.extend", leaveTrace)

// End ends pins by Key. One whose Renewed is set ends only if it was not renewed since.
var End = ending("pin.abandon", leaveTrace)

// Extend and Finish are Renew and End for work that is never resumed. They leave no trace.
var (
	Extend = renewing("pin.renew", traceless)
	Finish = ending("pin.end", traceless)
)

func traceless(kv.Tx, consensus.Position, Pin) {}

func renewing(kind string, leave tracer) consensus.Command[Pin, rpc.Empty] {
	return consensus.Command[Pin, rpc.Empty]{Kind: kind, Apply: func(tx kv.Tx, at consensus.Position, p *Pin) (*rpc.Empty, error) {
		was, open := kv.Load[Pin](tx, pinKey(p.Key))
		if open && p.Since > was.Since {
			leave(tx, at, was)
		}
		if open || !crossedEnd(tx, p.Key) {
			renew(tx, at, p)
		}
		return &rpc.Empty{}, nil
	}}
}

func ending(kind string, leave tracer) consensus.Command[[]Pin, rpc.Empty] {
	return consensus.Command[[]Pin, rpc.Empty]{Kind: kind, Apply: func(tx kv.Tx, at consensus.Position, pins *[]Pin) (*rpc.Empty, error) {
		for _, p := range *pins {
			if was, open := kv.Load[Pin](tx, pinKey(p.Key)); open && (p.Renewed == 0 || p.Renewed == was.Renewed) {
				leave(tx, at, was)
				remove(tx, p.Key)
			}
			if p.Renewed == 0 {
				noteEnd(tx, ended{Key: p.Key})
			}
		}
		return &rpc.Empty{}, nil
	}}
}

// Commands returns what the Raft group must know to apply.
func Commands() []consensus.AnyCommand {
	return []consensus.AnyCommand{Renew, End, Extend, Finish, Rely}
}

// Expire revokes abandoned pins whenever this node leads, until ctx ends.
func Expire(ctx context.Context, group *consensus.Group) {
	group.WhileLeader(ctx, func(ctx context.Context) {
		var watched watch
		var clock wakingClock
		for group.Rest(ctx, Lease/15) {
			var pins []Pin
			group.Look(func(r kv.Reader) { pins = All(r) })
			if stale := watched.stale(clock.read(time.Now()), pins); len(stale) > 0 {
				_, _ = End.Propose(ctx, group, &stale) // the next turn tries again
			}
		}
	})
}

// wakingClock leaves out a leader's pauses. If the site has no other majority, the leader still leads when it wakes,
// and no holder could renew a pin meanwhile.
type wakingClock struct{ last, shown time.Time }

func (c *wakingClock) read(now time.Time) time.Time {
	c.last, c.shown = now, c.shown.Add(min(now.Sub(c.last), Lease/6))
	return c.shown
}

// watch times pins by the leader's own clock, from when it first saw them.
type watch map[record.Key]sighting

type sighting struct {
	pin             Pin
	opened, renewed time.Time
}

func (w *watch) stale(now time.Time, pins []Pin) (stale []Pin) {
	next := make(watch, len(pins))
	for _, p := range pins {
		s := (*w)[p.Key]
		if s.pin.Since != p.Since {
			s.opened = now
		}
		if s.pin.Renewed != p.Renewed {
			s.renewed = now
		}
		s.pin = p
		next[p.Key] = s
		if now.Sub(s.renewed) > Lease || now.Sub(s.opened) > maxAge {
			stale = append(stale, p)
		}
	}
	*w = next
	return stale
}
