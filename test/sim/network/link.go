package network

import (
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
)

// A connection has a link for one turn at a time, or for leastBytes if that is longer.
const turn, leastBytes = 5 * time.Millisecond, 1024

// link is one direction between two sites. Connections share it equally and lose
// nothing, as under a perfect congestion control.
type link struct {
	network *Network
	shape   links.Shape
	waiting []*pipe
	news    *time.Timer
	carried float64
	// sharedSince is when other traffic began, or zero. That had taken others until then, and carriedThen is what carried was.
	sharedSince         time.Time
	others, carriedThen float64
	// queueFull is when that traffic will next have filled the queue, which last lost queueDrop of its length.
	queueFull time.Time
	queueDrop float64
}

func newLink(n *Network, shape links.Shape) *link {
	l := &link{network: n, shape: shape, news: time.NewTimer(0)}
	if shape.Mbit > 0 {
		go l.run()
	}
	return l
}

func (l *link) join(p *pipe) {
	p.onLink = true
	l.waiting = append(l.waiting, p)
	l.news.Reset(0)
}

func (l *link) run() {
	for range l.news.C {
		for len(l.waiting) > 0 {
			p, rate := l.waiting[0], l.ownRate()
			l.waiting = l.waiting[1:]
			size := min(p.unsentBytes, max(leastBytes, int(rate*turn.Seconds())))
			onWire := float64(size) * (1 + l.network.Headers)
			time.Sleep(time.Duration(onWire / rate * float64(time.Second)))
			p.onLink = false
			if !p.from.network.isCut(p.from, p.to) {
				l.carried += onWire
				p.depart(size)
				p.send()
			}
		}
	}
}
