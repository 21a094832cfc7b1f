package replicate

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/record"
)

// offerGrace is how long offers outlast their backup, so that the last are still delivered.
const offerGrace = 5 * time.Second

// offerLog keeps the offers that a node has made until their backups have ended. So another site can
// take them when it has room, or is in reach again, and take them again after it has changed its leader.
// When it has no room, the oldest are dropped, and a site that had not taken them needs a plan.
type offerLog struct {
	memory *budget.Budget

	mu     sync.Mutex
	offers []loggedOffer // in the order of their numbers
	next   uint64
	weight int
	// seen is when each of their backups was last known to run.
	seen map[record.Key]time.Time
}

type loggedOffer struct {
	offer
	number uint64
}

func (l *offerLog) add(o offer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.seen == nil {
		l.seen = map[record.Key]time.Time{}
	}
	l.offers, l.seen[o.Backup] = append(l.offers, loggedOffer{o, l.next}), time.Now()
	l.next++
	l.weight += o.weight()
	l.fit()
}

func (l *offerLog) trim() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fit()
}

func (l *offerLog) fit() {
	for room := int(l.memory.Room(budget.Offers)); l.weight > room; l.offers = l.offers[1:] {
		l.weight -= l.offers[0].weight()
		l.offers[0] = loggedOffer{}
	}
	l.memory.Holds(budget.Offers, int64(l.weight))
}

// read returns about limit bytes of offers from that number on, and the number of the next.
func (l *offerLog) read(from uint64, limit int) (offers []offer, next uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, _ := slices.BinarySearchFunc(l.offers, from, func(o loggedOffer, n uint64) int { return cmp.Compare(o.number, n) })
	for _, o := range l.offers[first:] {
		if limit <= 0 {
			return offers, o.number
		}
		offers, limit = append(offers, o.offer), limit-o.weight()
	}
	return offers, l.next
}

// backups returns those that have offers.
func (l *offerLog) backups() []record.Key {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.seen))
}

// retire drops the offers of the backups that have not been running for a while.
func (l *offerLog) retire(now time.Time, running map[record.Key]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := len(l.seen)
	for backup, seen := range l.seen {
		if running[backup] {
			l.seen[backup] = now
		} else if now.Sub(seen) > offerGrace {
			delete(l.seen, backup)
		}
	}
	if len(l.seen) == before {
		return
	}
	l.offers = slices.DeleteFunc(l.offers, func(o loggedOffer) bool {
		_, kept := l.seen[o.Backup]
		if !kept {
			l.weight -= o.weight()
		}
		return !kept
	})
	l.fit()
}
