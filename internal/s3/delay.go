package s3

import (
	"cmp"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/s3/sigv4"
)

// A network that was cut delivers a request whose client has given it up, and the hanging up only later, or never.
// Such a request looks like a new one, except that it ends a silence on its connection, and that its date is old.
// This file tells the store how long it may have been held up. See journal/held-up-writes.md.

const (
	// No client gives a request up sooner than quickestGiveUp.
	quickestGiveUp = 500 * time.Millisecond
	// A request that was not held up arrives within dateSlack of its date, which has whole seconds.
	dateSlack = 1250 * time.Millisecond
	// A write whose date shows that the network has held it up for longDelay is refused whatever its key holds,
	// since its client may have gone on at a site whose writes have yet to arrive.
	longDelay = 2 * time.Second
	// tailBytes is more than a client's kernel sends again after a cut before it hangs up.
	tailBytes = 256 << 10
)

// errLongDelay has the code that also closes the connection.
var errLongDelay = s3err.Rebuilding.Withf("The request was held up on its way. Try again.")

// Connection is what the handler remembers of the requests on one connection. The zero value has had none.
type Connection struct {
	// lag is the shortest time from a request's date to its arrival, if dated.
	lag   time.Duration
	dated bool
	// trusted says that the client's clock is behind by lag, or by up to a second less. One old date may
	// only have been held up, so that takes a right clock or two dates that agree.
	trusted bool
}

// note takes the lag of a request.
func (c *Connection) note(lag time.Duration) {
	agrees := c.dated && (lag-c.lag).Abs() < time.Second
	if !c.dated || lag < c.lag {
		c.lag, c.dated, c.trusted = lag, true, false
	}
	c.trusted = c.trusted || agrees || isRight(c.lag)
}

// isRight reports whether a lag is that of a request which came at once, from a client with a right clock.
func isRight(lag time.Duration) bool { return lag >= 0 && lag < time.Second }

// delayOf judges a request whose header has arrived now, on a connection that has awaited it since idle.
func (c *Connection) delayOf(claim *sigv4.Claim, idle, now time.Time) (d delay) {
	sentAfter := idle
	if !claim.Presigned() { // The date of a URL says nothing of when it was sent.
		lag := now.Sub(claim.Signed())
		defer c.note(lag)
		// The client's clock is behind by between least and most. It counts as right until its dates show otherwise.
		var least, most time.Duration
		if c.trusted {
			if !isRight(c.lag) {
				least, most = c.lag-time.Second, c.lag
			}
			if signed := claim.Signed().Add(least); signed.After(idle) && lag >= least {
				sentAfter = signed
			}
			d.byDate = min(lag-c.lag-time.Second, now.Sub(idle))
		}
		if lag >= least && lag <= most+dateSlack {
			return delay{}
		}
	}
	if left := sentAfter.Add(quickestGiveUp); left.Before(now) {
		d.left = left
	}
	return d
}

// delay says how long the header of a request was held up.
type delay struct {
	// left is the earliest time at which its client may have given it up, or zero if it came in good time.
	left time.Time
	// byDate is the least that it was held up, unless its client's clock has been set back.
	byDate time.Duration
}

// encode is for the server to which the request is passed on.
func (d delay) encode() string {
	if d.left.IsZero() {
		return ""
	}
	return time.Since(d.left).String()
}

// after adds the delay that the first server has encoded.
func (d delay) after(encoded string, arrived time.Time) delay {
	doubt, err := time.ParseDuration(encoded)
	if err != nil {
		return d
	}
	if left := arrived.Add(-doubt); d.left.IsZero() || left.Before(d.left) {
		d.left = left
	}
	return d
}

// silence finds the first long pause near the present end of a body. The zero value has had none.
type silence struct {
	// These are when the first began in the last stretch of tailBytes, and in the present one, which has had so many bytes.
	last, present time.Time
	bytes         int
}

// note takes a read of n bytes that began at some time.
func (s *silence) note(began time.Time, n int) {
	if s.present.IsZero() && time.Since(began) > quickestGiveUp {
		s.present = began
	}
	if s.bytes += n; s.bytes > tailBytes {
		*s = silence{last: s.present}
	}
}

// with returns the delay of a request whose body has ended now.
func (d delay) with(body silence) bucket.Delay {
	switch began := cmp.Or(body.last, body.present); {
	case !d.left.IsZero():
		return bucket.Delay{Left: d.left}
	case !began.IsZero():
		return bucket.Delay{Left: began.Add(quickestGiveUp), Sure: time.Since(began), InBody: true}
	}
	return bucket.Delay{}
}
