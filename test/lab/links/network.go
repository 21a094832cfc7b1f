// Package links builds a wide-area network on one Linux machine: a network
// namespace for each site, and between each pair a link with its own rate, delay,
// loss and queue. It shapes IP packets, so real TCP meets real loss.
//
// Namespaces and devices have no names outside this process and live only by its
// file descriptors. Several networks can therefore run at once, and the kernel
// removes one when its process dies.
package links

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// MaxSites is the most sites that a network can have. Each direction takes a thread.
const MaxSites = 16

// Config describes a network.
type Config struct {
	Topology   Topology // nil is Standard(4)
	Congestion string   // the sites' default TCP congestion control; empty keeps the machine's
	Seed       uint64   // for random loss
}

// Network is a running set of sites and links. Its methods are safe for concurrent use.
type Network struct {
	namespaces []netns.NsHandle
	devices    [][]int   // [site][peer]; 0 where there is none
	pumps      [][]*pump // [from][to]; nil on the diagonal
	running    sync.WaitGroup
	closeOnce  sync.Once
}

// New builds a network. Without the privileges for it, the error is ErrNoPrivilege.
func New(cfg Config) (*Network, error) {
	if cfg.Topology == nil {
		cfg.Topology = Standard(4)
	}
	sites := len(cfg.Topology)
	if sites < 1 || sites > MaxSites {
		return nil, fmt.Errorf("a network has 1 to %d sites, not %d", MaxSites, sites)
	}
	n := &Network{}
	for from, row := range cfg.Topology {
		n.devices = append(n.devices, make([]int, sites))
		n.pumps = append(n.pumps, make([]*pump, sites))
		for to, shape := range row {
			if err := shape.check(); from != to && err != nil {
				return nil, err
			}
		}
	}
	for site := range sites {
		if err := onThrowawayThread(func() error { return n.buildSite(site, cfg.Congestion) }); err != nil {
			n.Close()
			if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
				return nil, fmt.Errorf("%w (%w)", ErrNoPrivilege, err)
			}
			return nil, err
		}
	}
	cfg.Topology.With(func(from, to int, s *Shape) {
		p := &pump{in: n.devices[from][to], out: n.devices[to][from]}
		p.wire = wire{shape: *s, rng: rand.New(rand.NewPCG(cfg.Seed, uint64(from*sites+to)))}
		n.pumps[from][to] = p
		n.running.Go(p.run)
	})
	return n, nil
}

// Close takes the links down. A site's namespace goes with the last process in it.
func (n *Network) Close() {
	n.closeOnce.Do(func() {
		n.eachPump(func(_, _ int, p *pump) { p.stopped = true })
		n.running.Wait()
		for _, fd := range slices.Concat(n.devices...) {
			if fd != 0 {
				_ = unix.Close(fd)
			}
		}
		for _, ns := range n.namespaces {
			_ = ns.Close()
		}
	})
}

// Sites returns the number of sites.
func (n *Network) Sites() int { return len(n.pumps) }

// Address returns the IP address at which every site reaches this one.
func (n *Network) Address(site int) string { return hostRoute(site).IP.String() }

// At runs f inside a site: the sockets that it opens and the processes that it
// starts belong there. Goroutines that it starts don't.
func (n *Network) At(site int, f func() error) error {
	return onThrowawayThread(func() error {
		if err := netns.Set(n.namespaces[site]); err != nil {
			return fmt.Errorf("enter site %d: %w", site, err)
		}
		return f()
	})
}

// Change alters any directions while traffic flows. One whose new shape is invalid stays as it was.
func (n *Network) Change(change func(from, to int, s *Shape)) (err error) {
	n.eachPump(func(from, to int, p *pump) {
		shape := p.wire.shape
		change(from, to, &shape)
		if invalid := shape.check(); invalid != nil {
			err = invalid
			return
		}
		p.wire.shape = shape
	})
	return err
}

// CutOneWay loses everything that one site sends to another.
func (n *Network) CutOneWay(from, to int) {
	n.setCut(true, func(f, t int) bool { return f == from && t == to })
}

// Cut cuts the link between two sites in both directions.
func (n *Network) Cut(a, b int) {
	n.CutOneWay(a, b)
	n.CutOneWay(b, a)
}

// Partition cuts every link between the given sites and the others.
func (n *Network) Partition(side ...int) {
	n.setCut(true, func(f, t int) bool { return slices.Contains(side, f) != slices.Contains(side, t) })
}

// Heal ends every cut.
func (n *Network) Heal() { n.setCut(false, func(_, _ int) bool { return true }) }

func (n *Network) setCut(cut bool, where func(from, to int) bool) {
	n.eachPump(func(from, to int, p *pump) {
		if where(from, to) {
			p.wire.shape.Cut = cut
		}
	})
}

// Counters returns the traffic so far, as [from][to].
func (n *Network) Counters() [][]Counters {
	all := make([][]Counters, n.Sites())
	for from := range all {
		all[from] = make([]Counters, n.Sites())
	}
	n.eachPump(func(from, to int, p *pump) { all[from][to] = p.wire.counters })
	return all
}

// CPU returns the processor time that shaping has taken. It includes the
// receiving sites' TCP input, which the kernel runs on the delivering thread.
func (n *Network) CPU() (total time.Duration) {
	n.eachPump(func(_, _ int, p *pump) { total += p.cpu })
	return total
}

// eachPump calls f with each pump locked in turn.
func (n *Network) eachPump(f func(from, to int, p *pump)) {
	for from, row := range n.pumps {
		for to, p := range row {
			if p != nil {
				p.mu.Lock()
				f(from, to, p)
				p.mu.Unlock()
			}
		}
	}
}
