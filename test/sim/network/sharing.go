package network

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
)

// Other traffic is modelled on eight CUBIC flows beside BBR, as measured on a link whose queue holds one round trip.
// Whoever does not make way gets ownShare of the link, and the flows take all the rest. The queue fills in toothTrips
// round trips, and then loses from leastDrop to mostDrop of its length, seldom much more than the least.
const ownShare, toothTrips, leastDrop, mostDrop = 0.5, 10, 0.2, 0.8

// Compete has other traffic share one direction of a link until stop is called. The link's rate must not change meanwhile.
func (n *Network) Compete(from, to int) (stop func()) {
	l := n.links[from][to]
	l.sharedSince, l.queueFull, l.carriedThen = time.Now(), time.Now(), l.carried
	return func() { l.others, l.sharedSince = l.otherBytes(), time.Time{} }
}

// Counters returns the bytes that one direction of a link has carried. It counts no packets.
func (n *Network) Counters(from, to int) links.Counters {
	l := n.links[from][to]
	return links.Counters{Bytes: int64(l.carried), Other: int64(l.otherBytes())}
}

func (l *link) shared() bool { return !l.sharedSince.IsZero() }

func (l *link) otherBytes() float64 {
	if !l.shared() {
		return l.others
	}
	return l.others + time.Since(l.sharedSince).Seconds()*l.shape.BytesPerSecond() - (l.carried - l.carriedThen)
}

// ownRate returns the most bytes a second that the connections can have.
func (l *link) ownRate() float64 {
	if l.shared() {
		return ownShare * l.shape.BytesPerSecond()
	}
	return l.shape.BytesPerSecond()
}

// delay returns how long a packet takes, in the queue of other traffic too.
func (l *link) delay() time.Duration {
	if !l.shared() || l.shape.RoundTrip == 0 {
		return l.shape.RoundTrip / 2
	}
	tooth := toothTrips * l.shape.RoundTrip
	if time.Now().After(l.queueFull) {
		l.queueFull, l.queueDrop = time.Now().Add(tooth-time.Since(l.queueFull)%tooth), leastDrop+(mostDrop-leastDrop)*math.Pow(rand.Float64(), 4)
	}
	queue := 1 - l.queueDrop*float64(time.Until(l.queueFull))/float64(tooth)
	return l.shape.RoundTrip/2 + time.Duration(queue*float64(l.shape.RoundTrip))
}
