// Package network is the simulation's TCP: reliable streams with delay, shared
// links between sites, cuts, stalls and resets.
package network

import (
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
)

const (
	lanDelay = 100 * time.Microsecond
	// A connection whose packets have all been lost for so long is given up at both ends.
	lanSilence, wanSilence = 30 * time.Second, 10 * time.Second
)

// Network joins the processes of several sites.
type Network struct {
	// Chatter is the size up to which a write passes a link without using it, if nothing of its connection waits.
	// Probes and heartbeats don't shrink with the data, and would fill links that have been scaled down with that.
	Chatter int
	// Headers is the share that packets' headers add to the bytes on a link.
	Headers float64

	links     [][]*link // by the sites at their ends
	listeners map[string]*listener
	// dark holds the addresses of machines without power, which answer nothing.
	dark     map[string]bool
	conns    map[int]*conn // the dialling ends, in order of their opening
	cuts     map[int]func(from, to *Host) bool
	troubles []*Trouble
	losses   []timedLoss
	last     int // numbers connections and cuts
}

// New returns a network with links of these shapes. It ignores their loss.
func New(topology links.Topology) *Network {
	n := &Network{
		listeners: map[string]*listener{}, dark: map[string]bool{},
		conns: map[int]*conn{}, cuts: map[int]func(from, to *Host) bool{},
	}
	for _, shapes := range topology {
		var row []*link
		for _, shape := range shapes {
			row = append(row, newLink(n, shape))
		}
		n.links = append(n.links, row)
	}
	return n
}

// Address returns the address of a site's nth machine. It is on loopback, though nothing is sent there.
func Address(site, n int) string {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(site + 1), 0, byte(n + 1)}), 7401).String()
}

// Reshape gives one direction of a link another rate and round trip.
func (n *Network) Reshape(from, to int, shape links.Shape) { n.links[from][to].shape = shape }

// Shape returns the shape of one direction of a link.
func (n *Network) Shape(from, to int) links.Shape { return n.links[from][to].shape }

// Cut loses every packet that matches, until heal is called. Connections that
// last until then deliver late what they were given.
func (n *Network) Cut(match func(from, to *Host) bool) (heal func()) {
	n.last++
	id := n.last
	n.cuts[id] = match
	giveUp := func(silence time.Duration, afar bool) *time.Timer {
		return time.AfterFunc(silence, func() {
			n.eachConn(func(c *conn) {
				a, b := c.out.from, c.out.to
				if (match(a, b) || match(b, a)) && afar == (a.Site != b.Site) {
					c.abort(0, syscall.ETIMEDOUT)
				}
			})
		})
	}
	near, far := giveUp(lanSilence, false), giveUp(wanSilence, true)
	return func() {
		near.Stop()
		far.Stop()
		delete(n.cuts, id)
		n.eachConn(func(c *conn) {
			c.out.send()
			c.in.send()
		})
	}
}

// Trouble is asked at every write how long the connection stalls, and whether it breaks.
type Trouble func(from, to *Host) (stall time.Duration, reset bool)

// Trouble troubles every connection until end is called.
func (n *Network) Trouble(t Trouble) (end func()) {
	n.troubles = append(n.troubles, &t)
	return func() { n.troubles = slices.DeleteFunc(n.troubles, func(other *Trouble) bool { return other == &t }) }
}

func (n *Network) eachConn(f func(*conn)) {
	for _, id := range slices.Sorted(maps.Keys(n.conns)) {
		f(n.conns[id])
	}
}

func (n *Network) isCut(from, to *Host) bool {
	for _, match := range n.cuts {
		if match(from, to) {
			return true
		}
	}
	return false
}

func (n *Network) delay(from, to *Host) time.Duration {
	if from.Site == to.Site {
		return lanDelay + rand.N(lanDelay)
	}
	return n.links[from.Site][to.Site].delay()
}

// Host is one process's access to the network.
type Host struct {
	Site int
	// Address is where it listens, and is empty for a client.
	Address string

	network  *Network
	listener *listener
	conns    map[int]*conn
	closed   bool
}

// Host returns the network as a new process at a site sees it.
func (n *Network) Host(site int) *Host { return &Host{Site: site, network: n, conns: map[int]*conn{}} }

// Close closes all that the host has open, as the kernel does for a process that has ended.
func (h *Host) Close() { h.end(func(c *conn) { _ = c.Close() }) }

// Vanish ends the host without a word to its peers, as a power cut does.
func (h *Host) Vanish() {
	h.network.dark[h.Address] = true
	h.end(func(c *conn) { c.abort(time.Second+rand.N(lanSilence), syscall.ECONNRESET) })
}

func (h *Host) end(end func(*conn)) {
	h.closed = true
	for _, id := range slices.Sorted(maps.Keys(h.conns)) {
		end(h.conns[id])
	}
	clear(h.conns)
	if h.listener != nil {
		_ = h.listener.Close()
	}
}

// Dial connects to an address.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	fail := func(err error) (net.Conn, error) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: tcpAddr(address), Err: err}
	}
	n, far := h.network, &Host{Address: address}
	if ip := tcpAddr(address).IP.To4(); ip != nil {
		far.Site = int(ip[1]) - 1
	}
	if far.Site < 0 || far.Site >= len(n.links) {
		return fail(syscall.EHOSTUNREACH)
	}
	for pause := time.Second; n.dark[address] || n.isCut(h, far) || n.isCut(far, h) || n.loses(h, far, 0, time.Now()); pause *= 2 {
		if !sleep(ctx, pause) {
			return fail(ctx.Err())
		}
	}
	if !sleep(ctx, n.delay(h, far)+n.delay(far, h)) {
		return fail(ctx.Err())
	}
	l := n.listeners[address]
	if l == nil || h.closed {
		return fail(syscall.ECONNREFUSED)
	}
	n.last++
	there, back := newPipe(h, l.host), newPipe(l.host, h)
	near := &conn{id: n.last, out: there, in: back}
	accepted := &conn{id: -n.last, out: back, in: there}
	n.conns[near.id], h.conns[near.id], l.host.conns[accepted.id] = near, near, accepted
	l.backlog = append(l.backlog, accepted)
	l.news.Reset(0)
	return near, nil
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Listen opens a port.
func (h *Host) Listen(address string) (net.Listener, error) {
	if h.network.listeners[address] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: tcpAddr(address), Err: syscall.EADDRINUSE}
	}
	h.Address, h.listener = address, &listener{host: h, news: time.NewTimer(0)}
	h.network.listeners[address] = h.listener
	delete(h.network.dark, address)
	return h.listener, nil
}

type listener struct {
	host    *Host
	backlog []*conn
	news    *time.Timer
	closed  bool
}

func (l *listener) Accept() (net.Conn, error) {
	for ; !l.closed; <-l.news.C {
		if len(l.backlog) > 0 {
			c := l.backlog[0]
			l.backlog = l.backlog[1:]
			return c, nil
		}
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	if !l.closed {
		l.closed = true
		delete(l.host.network.listeners, l.host.Address)
		for _, c := range l.backlog {
			_ = c.Close()
		}
		l.news.Reset(0)
	}
	return nil
}

func (l *listener) Addr() net.Addr { return tcpAddr(l.host.Address) }

// tcpAddr parses an address. One that is empty or malformed has no IP.
func tcpAddr(address string) *net.TCPAddr {
	parsed, _ := netip.ParseAddrPort(address)
	return net.TCPAddrFromAddrPort(parsed)
}
