package network

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// firstTimeout is when a lost packet is sent again. The time doubles with each further loss.
const firstTimeout = 200 * time.Millisecond

// Loss says whether a packet is lost. One of no bytes opens a connection.
type Loss func(from, to *Host, bytes int) bool

type timedLoss struct {
	Loss
	until time.Time
}

// Lose loses packets for a time. Each write counts as one packet.
func (n *Network) Lose(d time.Duration, loss Loss) {
	n.losses = slices.DeleteFunc(n.losses, func(l timedLoss) bool { return time.Now().After(l.until) })
	n.losses = append(n.losses, timedLoss{loss, time.Now().Add(d)})
}

func (n *Network) loses(from, to *Host, bytes int, at time.Time) bool {
	return slices.ContainsFunc(n.losses, func(l timedLoss) bool { return at.Before(l.until) && l.Loss(from, to, bytes) })
}

// suffer holds the pipe up until a packet of that size gets through.
func (p *pipe) suffer(bytes int) {
	at := time.Now()
	for timeout := firstTimeout; p.from.network.loses(p.from, p.to, bytes, at); timeout *= 2 {
		if timeout > firstTimeout {
			p.lostAgain = append(p.lostAgain, at)
		}
		at = at.Add(timeout)
	}
	if at.After(p.lastArrival) {
		p.lastArrival = at
	}
}

// Delivery answers in the kernel's place.
func (c *conn) Delivery() rpc.Delivery {
	p, now := c.out, time.Now()
	if c.closed || p.writing.check("write") != nil {
		return rpc.Delivery{}
	}
	if len(p.unsent) > 0 && p.from.network.isCut(p.from, p.to) {
		return rpc.Delivery{Resent: uint32(now.Unix()), Pending: true, Stuck: 1}
	}
	before := len(p.lostAgain)
	p.lostAgain = slices.DeleteFunc(p.lostAgain, now.After)
	p.resent += uint32(before - len(p.lostAgain))
	if !p.lastArrival.After(now) {
		p.delivered = p.resent
	}
	return rpc.Delivery{Resent: p.resent, Pending: p.lastArrival.After(now), Stuck: int(p.resent - p.delivered)}
}
