package replicate

import (
	"time"

	"meshvault/internal/format/record"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/pin"
	"meshvault/internal/wait"
)

const (
	// pinStep is how often the pin moves on, past the backups that have arrived.
	pinStep = 500 * time.Millisecond
	// pinTurn is the longest that one backup at another site keeps collection waiting here.
	pinTurn = 10 * time.Minute
)

// receiving reports whether chunks are arriving, and since where in the log
// some have that no snapshot in the catalog may refer to. Only offers bring
// those: collection itself keeps the chunks of a snapshot that it knows of.
func (d *director) receiving() (since consensus.Position, active bool) {
	since = d.Group.Applied()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.full {
		return since, false // The queue is waiting for collection.
	}
	for _, b := range d.backups {
		if len(b.jobs) > 0 || time.Since(b.heard) < backupIdle {
			since, active = min(since, b.since), true
		}
	}
	return since, active || len(d.jobs) > 0
}

// keepPinned holds a pin while the site is receiving, so that collection makes
// way, and does not drop chunks that have only just crossed the WAN.
func (d *director) keepPinned() {
	var held pin.Pin
	var opened, renewed time.Time
	for wait.Sleep(d.ctx, 5*tickEvery) {
		old := held
		since, receiving := d.receiving()
		if !receiving || time.Since(opened) > pinTurn {
			held, opened = pin.Pin{}, time.Time{}
		}
		if receiving && held.Key.IsZero() {
			held, opened, renewed = pin.Pin{Key: record.NewKey()}, time.Now(), time.Time{}
		}
		if age := time.Since(renewed); receiving && (age > pin.Lease/3 || age > pinStep && since > held.Since) {
			if _, err := pin.Renew.Propose(d.ctx, d.Group, &pin.Pin{Key: held.Key, Since: since}); err == nil {
				held.Since, renewed = since, time.Now()
			}
		}
		if old.Key != held.Key && !old.Key.IsZero() {
			_, _ = pin.End.Propose(d.ctx, d.Group, &[]pin.Pin{old}) // or it lapses
		}
	}
}
