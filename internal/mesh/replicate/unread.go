package replicate

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/wait"
)

// unreadEvery is how soon a hold ends once the site has the records.
const unreadEvery = 100 * time.Millisecond

// followUnread keeps the scheduler told how far behind the site is in each site's records.
func (d *director) followUnread() {
	for d.noteUnread(); d.Group.Rest(d.ctx, unreadEvery); {
		d.noteUnread()
	}
}

func (d *director) noteUnread() {
	contacts := d.Gossip.Contacts()
	var unread map[string]uint64
	d.Group.Look(func(r kv.Reader) { unread = unreadByAuthor(r, contacts) })
	d.mu.Lock()
	defer d.mu.Unlock()
	now, wasHolding := time.Now(), d.queue.Holding()
	d.queue.Behind(now, unread)
	switch holding := d.queue.Holding(); {
	case holding && !wasHolding:
		d.catchUp = catchUp{began: now, asked: d.catchUp.asked}
		d.Log.Info("far behind in the catalog, so missed snapshots wait", "unread", unread, "asked", d.catchUp.asked)
	case wasHolding && !holding:
		d.Log.Info("missed snapshots are fetched now", "waited", now.Sub(d.catchUp.began), "unread", unread, "asked", d.catchUp.asked)
	}
	if wasHolding {
		wait.Wake(d.wake)
	}
}

// unreadByAuthor counts the records that other sites are known to have and this one lacks.
// Only a log's first record names its author. Until then the log counts for the sites that have most of it.
func unreadByAuthor(r kv.Reader, contacts []gossip.Contact) map[string]uint64 {
	furthest, unread := record.Vector{}, map[string]uint64{}
	for _, c := range contacts {
		furthest.Merge(c.Ahead)
	}
	for log, seq := range furthest {
		if head := ledger.HeadOf(r, log); head.Seq > 0 {
			unread[head.Site] += seq - min(seq, head.Seq)
			continue
		}
		for _, c := range contacts {
			if c.Ahead[log] == seq {
				unread[c.Site] += seq
			}
		}
	}
	return unread
}

// catchUp is what the log tells of the last time that the site was far behind.
type catchUp struct {
	began time.Time
	// asked counts the term's requests, but for those of offered segments.
	asked struct{ Plans, Segments int }
	// tonight says that the site has since asked for a snapshot that was made after it began.
	tonight bool
}

// countRequest needs the director's mutex.
func (d *director) countRequest(f schedule.Fetch) {
	c := &d.catchUp
	switch {
	case f.Offered || f.Inline:
		return
	case f.Plan != nil:
		c.asked.Plans++
	default:
		c.asked.Segments++
	}
	if !c.tonight && !c.began.IsZero() && f.Transfer.Time.After(c.began) {
		c.tonight = true
		d.Log.Info("began on the snapshots made since the site was behind", "after", time.Since(c.began), "asked", c.asked)
	}
}
