package replicate

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

// A backup's record leaves its site only once the disks there have it, and another site lists it only once its own disks have
// the chunks and the record. One after the other, that is half of a tiny night. So the origin says when a host asks to commit, and
// the other sites move that backup's chunks to their disks meanwhile. The word lists nothing, and enters no catalog.
// journal/settling-at-once.md has the options and their figures.

const (
	// endingFor is how long the word waits for the backup's last segments. By then the record has normally come.
	endingFor = time.Second
	// maxEnding bounds the backups that wait so. Among more, the site's disks are never at rest anyway.
	maxEnding = 64
)

// Ending tells the other sites that a host has asked to commit a backup. It never waits.
func (r *Replicator) Ending(backup record.Key) {
	r.announce(r.site, announcements{Ending: []record.Key{backup}})
}

// ending has when the director heard that each of some backups is about to commit.
type ending map[record.Key]time.Time

func (e *ending) note(now time.Time, backup record.Key) {
	if *e == nil {
		*e = ending{}
	}
	if len(*e) < maxEnding {
		(*e)[backup] = now
	}
}

// prepareEnding has the chunks of those that have all arrived written, and moved to the disks. It needs the director's mutex.
func (d *director) prepareEnding(now time.Time) {
	for backup, heard := range d.ending {
		t := d.queue.AwaitsCommit(backup)
		if now.Sub(heard) > endingFor || d.queue.FreshDrain() > endingFor { // In a long night, a moment gains nothing and costs seeks.
			delete(d.ending, backup)
			continue
		}
		if t == nil || d.Store.Copies.Busy() { // The word may have overtaken its offers, and the site's own commits go first.
			continue
		}
		delete(d.ending, backup)
		arriving := d.claims.demand(t)
		d.wg.Go(func() {
			if awaitAttempts(d.ctx, arriving) {
				d.Store.Copies.Prepare(d.ctx)
			}
		})
	}
}

// awaitAttempts reports whether they have all ended before ctx.
func awaitAttempts(ctx context.Context, attempts []*attempt) bool {
	for _, a := range attempts {
		select {
		case <-a.ended:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
