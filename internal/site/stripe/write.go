package stripe

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Shipment is one attempt to put shards of a pack on nodes.
type Shipment struct {
	// Pack has the layout so far. Its Shards gain each shard that is stored, and Add sets its Number.
	Pack packtable.Pack
	// Bytes is the pack. Its spare capacity is used for parity.
	Bytes []byte
	// Coded, if not nil, has the shards to send, and Bytes is not used.
	Coded [][]byte
	// Nodes has the node to send each shard to, or nil for none.
	Nodes []*roster.Node
	shard.Handling
	// Attachment, if set, returns bytes that travel with a node's shard.
	Attachment func(*roster.Node) []byte
	// Refused, if set, collects the nodes whose disks would not take a shard.
	Refused map[uint64]error

	arrivals chan arrival
	// pending is the nodes that have not answered, and whether each is waited for.
	pending map[uint64]bool
	failure error
}

type arrival struct {
	index int
	shard packtable.Shard
	err   error
}

// send starts the calls. A node that is known to be slow is sent one shard at a
// time, and only to learn when it has recovered, unless the pack needs it.
func (s *Stripes) send(ctx context.Context, m *Shipment, avoidSlow bool) {
	code, stamp := m.Pack.Code(), s.group.Applied()
	m.arrivals, m.pending = make(chan arrival, len(m.Nodes)), map[uint64]bool{}
	brisk := slices.DeleteFunc(slices.Clone(m.Nodes), func(n *roster.Node) bool { return n == nil || s.slowWriters.Has(n.ID) })
	shards := m.Coded
	if shards == nil {
		shards = code.Encode(m.Bytes, len(m.Nodes))
	}
	for i, data := range shards {
		n := m.Nodes[i]
		if n == nil {
			continue
		}
		probe := avoidSlow && len(brisk) > code.Data && !slices.Contains(brisk, n)
		if probe {
			if _, busy := s.probes.LoadOrStore(n.ID, true); busy {
				s.slowWriters.Mark(n.ID)
				m.Nodes[i] = nil
				continue
			}
		}
		m.pending[n.ID] = !probe
		req := &keeper.PutRequest{
			Bulk: rpc.Bulk{Parts: [][]byte{data}}, Node: n.ID, Handling: m.Handling,
			Name:  shard.Name{Pack: m.Pack.ID, Stamp: stamp, Nonce: rand.Uint32()},
			Label: shard.Label{Code: code, Trailer: m.Pack.Trailer, Index: i},
		}
		s.late.Go(func() {
			if m.Attachment != nil {
				req.Attachment = m.Attachment(n)
			}
			_, err := call(ctx, s, keeper.Put, n, req)
			if probe {
				s.probes.Delete(n.ID)
			}
			m.arrivals <- arrival{index: i, shard: packtable.Shard{Node: n.ID, Stamp: stamp, Nonce: req.Name.Nonce}, err: err}
		})
	}
}

func (m *Shipment) note(a arrival) {
	delete(m.pending, a.shard.Node)
	if a.err == nil {
		m.Pack.Shards[a.index] = a.shard
		return
	}
	m.failure = errors.Join(m.failure, a.err)
	if m.Refused != nil && rpc.CodeOf(a.err) == rpc.Full {
		m.Refused[a.shard.Node] = a.err
	}
}

func (m *Shipment) hasSpare() bool { return len(m.Pack.Shape().Holders) > m.Pack.Code().Data }

func (m *Shipment) awaited() bool {
	for _, awaited := range m.pending {
		if awaited {
			return true
		}
	}
	return false
}

// Put sends shards and waits for every node. It fails if any does.
func (s *Stripes) Put(ctx context.Context, m *Shipment) error {
	for s.send(ctx, m, false); len(m.pending) > 0; {
		m.note(<-m.arrivals)
	}
	return m.failure
}

// awaitSpare waits until the pack has a spare. If most nodes have long since
// answered, it gives up on the rest, so that a narrower pack can do without them.
func (s *Stripes) awaitSpare(m *Shipment, began time.Time) error {
	var stall <-chan time.Time
	for len(m.pending) > 0 && !m.hasSpare() {
		select {
		case a := <-m.arrivals:
			m.note(a)
		case <-stall:
			for id := range m.pending {
				s.stalled.Mark(id)
			}
			return rpc.Errorf(rpc.Unavailable, "%d nodes are too slow to store their shard", len(m.pending))
		}
		if stored := len(m.Pack.Shape().Holders); stall == nil && stored >= 2 && stored > len(m.pending) {
			stall = time.After(max(4*roster.Patience, 4*time.Since(began)))
		}
	}
	if !m.hasSpare() {
		return rpc.Errorf(rpc.Unavailable, "too few nodes stored their shard: %v", m.failure)
	}
	return nil
}

// Add stores a new pack and enters it in the table. Once the pack has a spare,
// the last nodes get as long again as the others took, or roster.Patience. If one
// misses that, its shard is recorded when it lands, under ctx. Add calls sent
// once the shards are on their way, and done once nothing reads m.Bytes any more.
func (s *Stripes) Add(ctx context.Context, m *Shipment, sent, done func()) error {
	began := time.Now()
	s.send(ctx, m, true)
	sent()
	if err := s.awaitSpare(m, began); err != nil {
		s.late.Go(func() {
			for range m.pending {
				<-m.arrivals
			}
			done()
		})
		return err
	}
	due := time.Now().Add(max(roster.Patience, time.Since(began)))
	for impatience := time.After(time.Until(due)); m.awaited(); {
		select {
		case a := <-m.arrivals:
			m.note(a)
		case <-impatience:
			for id := range m.pending {
				m.pending[id] = false
				s.slowWriters.Mark(id)
			}
		}
	}
	for _, held := range m.Pack.Shards {
		s.slowWriters.Clear(held.Node)
	}
	row, err := packtable.Enter(ctx, s.group, &m.Pack)
	if err == nil {
		m.Pack.Number = row.Number
	}
	if len(m.pending) == 0 {
		done()
		return err
	}
	s.late.Go(func() {
		defer done()
		for range m.pending {
			a := <-m.arrivals
			if a.err != nil || err != nil {
				continue
			}
			if time.Now().Before(due) {
				s.slowWriters.Clear(a.shard.Node)
			}
			row = s.addLate(ctx, row, a)
		}
	})
	return err
}

// addLate enters a shard that has landed after its pack's commit, and returns the pack's row. If that fails, repair fills the gap.
func (s *Stripes) addLate(ctx context.Context, row *packtable.Pack, a arrival) *packtable.Pack {
	shards := slices.Clone(row.Shards)
	shards[a.index] = a.shard
	added, err := packtable.Relay.Propose(ctx, s.group, &packtable.Relaying{Number: row.Number, Layout: row.Layout, Shards: shards, Third: row.Third})
	if err != nil {
		return row
	}
	return added
}
