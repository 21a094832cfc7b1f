package tools

import (
	"os/exec"
	"strings"
	"sync"
)

const (
	// streams is the most rsyncs on one link. Some are always busy with the round
	// trips and the slow start with which each begins.
	streams = 32
	// spread is how many streams divide what is waiting, if each gets minLoad bytes.
	// One can't fill a long path, whose window exceeds the largest send buffer.
	spread  = 6
	minLoad = 2 << 20
)

// A courier copies files from one site's store to another's with parallel rsyncs.
type courier struct {
	*daemons
	from, to int

	mu      sync.Mutex
	waiting []parcel // bounded by the files of the repositories
	running int
}

type parcel struct {
	file
	arrival *event
}

// send queues parcels, and starts as many streams as are free and have work.
func (c *courier) send(parcels []parcel) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = append(c.waiting, parcels...)
	var backlog int64
	for _, p := range c.waiting {
		backlog += p.size
	}
	for ; c.running < streams && len(c.waiting) > 0; c.running++ {
		n := 0
		for size := int64(0); n < len(c.waiting) && size < max(minLoad, backlog/spread); n++ {
			size += c.waiting[n].size
		}
		load := c.waiting[:n]
		c.waiting = c.waiting[n:]
		c.transfers.Go(func() { c.carry(load) })
	}
}

func (c *courier) carry(load []parcel) {
	var names strings.Builder
	for _, p := range load {
		names.WriteString(p.name + "\n")
	}
	// With its time, a copy is still known as shipped when a host fails over to it.
	cmd := exec.Command("rsync", "--whole-file", "--ignore-times", "--times", "--files-from=-", c.store(c.from), c.url(c.to))
	cmd.Stdin = strings.NewReader(names.String())
	err := c.transfer(c.from, cmd)
	for _, p := range load {
		p.arrival.fire(err)
	}
	c.mu.Lock()
	c.running--
	c.mu.Unlock()
	c.send(nil)
}
