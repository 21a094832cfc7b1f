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
	shape   links.Shape
	waiting []*pipe
	news    *time.Timer
	carried int64
}

func newLink(shape links.Shape) *link {
	l := &link{shape: shape, news: time.NewTimer(0)}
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
			p, rate := l.waiting[0], l.shape.BytesPerSecond()
			l.waiting = l.waiting[1:]
			size := min(p.unsentBytes, max(leastBytes, int(rate*turn.Seconds())))
			time.Sleep(time.Duration(float64(size) / rate * float64(time.Second)))
			p.onLink = false
			if !p.from.network.isCut(p.from, p.to) {
				l.carried += int64(size)
				p.depart(size)
				p.send()
			}
		}
	}
}
