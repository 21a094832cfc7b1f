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
	contacts, lags := d.Gossip.Contacts(), map[string]schedule.Lag{}
	var unread map[string]uint64
	d.Group.Look(func(r kv.Reader) { unread = unreadByAuthor(r, contacts) })
	for site, records := range unread {
		lags[site] = schedule.Lag{Unread: records}
	}
	for _, c := range contacts {
		lags[c.Site] = schedule.Lag{Unread: unread[c.Site], Unsent: c.Lacks}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	now, c := time.Now(), &d.catchUp
	d.queue.Behind(now, lags)
	ours, theirs := d.queue.Holding()
	if c.ours || c.theirs { // One of several holds may have ended.
		wait.Wake(d.wake)
	}
	if ours && !c.ours {
		c.began, c.tonight = now, false
	}
	if ours != c.ours || theirs != c.theirs {
		c.ours, c.theirs = ours, theirs
		d.Log.Info("catching up", "held_for_own_records", ours, "held_for_peers_records", theirs, "lags", lags, "asked", c.asked)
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
	// ours and theirs are what the scheduler last said of its holds.
	ours, theirs bool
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
		d.Log.Info("catching up has reached the snapshots made since it began", "after", time.Since(c.began), "asked", c.asked)
	}
}
