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

const (
	// unreadEvery is how soon a hold ends once the site has the records.
	unreadEvery = 100 * time.Millisecond
	// briefHold is too short to be logged. Each batch of expiries makes one.
	briefHold = 2 * time.Second
)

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
	if c.holds != (holds{}) { // One of several may end.
		wait.Wake(d.wake)
	}
	d.queue.Behind(now, lags)
	var on holds
	if on.ours, on.theirs = d.queue.Holding(); c.holds == (holds{}) {
		c.since = now
	}
	if c.holds = on; on != c.logged && (on == (holds{}) || now.Sub(c.since) >= briefHold) {
		if on.ours && !c.logged.ours {
			c.began, c.tonight = c.since, false
		}
		c.logged = on
		d.Log.Info("catching up", "held_for_own_records", on.ours, "held_for_peers_records", on.theirs, "lags", lags, "asked", c.asked)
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

// holds says whether snapshots wait for this site's reading of records, and for another's.
type holds struct{ ours, theirs bool }

// catchUp is what the log tells of holds.
type catchUp struct {
	// holds are as the scheduler last said, and logged as the log did.
	holds, logged holds
	// since is since when any has been on, and began when the last that was logged for this site's reading began.
	since, began time.Time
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
