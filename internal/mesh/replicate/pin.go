package replicate

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/wait"
)

// pinStep is how often the pin moves on, past the backups that have arrived.
const pinStep = 500 * time.Millisecond

// pinPrefix begins the keys of the leaders' pins, so that a later leader can tell them.
const pinPrefix = "copy"

// receiving reports whether chunks are arriving, and since where in the log
// some have that no snapshot in the catalog may refer to. Only offers bring
// those: collection itself keeps the chunks of a snapshot that it knows of.
func (d *director) receiving() (since consensus.Position, active bool) {
	applied := d.Group.Applied()
	d.mu.Lock()
	defer d.mu.Unlock()
	first, active := d.queue.Receiving(time.Now(), applied)
	return first, active && !d.full // A full site's queue is waiting for collection.
}

// packsChanged returns where a pack was last added or condemned. A pin that is past that is in
// nobody's way. If it followed the log instead, each renewal would be the reason for the next.
func (d *director) packsChanged() consensus.Position {
	table := d.Store.Table.Summary()
	if last := d.Store.Table.Pack(table.Last); last != nil {
		return max(last.Added, table.Disturbed)
	}
	return table.Disturbed
}

// keepPinned holds a pin while the site is receiving, so that collection makes way,
// and does not drop what a backup at another site has sent ahead, however long that runs.
func (d *director) keepPinned() {
	var held pin.Pin
	var renewed time.Time
	inherited := true
	for pause := time.Duration(0); wait.Nap(d.ctx, pause, d.begun); {
		if inherited && d.isFull() {
			inherited = d.endPinsBut(held.Key) != nil
		}
		since, receiving := d.receiving()
		switch age := time.Since(renewed); {
		case !receiving && held.Key.IsZero():
			pause = time.Hour
			continue
		case !receiving:
			_, _ = pin.End.Propose(d.ctx, d.Group, &[]pin.Pin{{Key: held.Key}}) // or it lapses
			held = pin.Pin{}
		case held.Key.IsZero():
			held.Key, renewed = record.NewKey(), time.Time{}
			copy(held.Key[:], pinPrefix)
			fallthrough
		case age > pin.Lease/3 || min(since, d.packsChanged()) > held.Since:
			if _, err := pin.Renew.Propose(d.ctx, d.Group, &pin.Pin{Key: held.Key, Since: since}); err == nil {
				held.Since, renewed = since, time.Now()
			}
		}
		pause = 0
		wait.Sleep(d.ctx, pinStep)
	}
}

// endPinsBut ends the pins of earlier leaders. A full site holds none, and would wait for theirs to lapse.
func (d *director) endPinsBut(own record.Key) error {
	var pins []pin.Pin
	err := d.Group.Read(d.ctx, func(r kv.Reader) error {
		pins = slices.DeleteFunc(pin.All(r), func(p pin.Pin) bool { return p.Key == own || string(p.Key[:len(pinPrefix)]) != pinPrefix })
		return nil
	})
	if err == nil && len(pins) > 0 {
		_, err = pin.End.Propose(d.ctx, d.Group, &pins)
	}
	return err
}
