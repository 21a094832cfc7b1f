// Package stripe moves packs to and from the nodes that hold their shards. It
// works around any node that is dead, slow or rotten.
package stripe

import (
	"context"
	"errors"
	"sync"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// ErrLost says that bytes are beyond parity: every member that should hold a
// shard has answered, and what they have is not enough. A node that cannot be
// reached never causes it.
var ErrLost = errors.New("beyond what parity can restore")

// Stripes reads and writes packs across a site.
type Stripes struct {
	group  *consensus.Group
	client *rpc.Client
	roster *roster.Roster
	secret [32]byte

	// A slow writer is not waited for. A stalled one has held up a pack that
	// needed it, and is left out of the next.
	slowReaders, slowWriters, stalled roster.Laggards
	backlogs                          backlogs

	// probes has a key for each slow node to which a shard is on its way.
	probes sync.Map
	// late counts the goroutines that wait for shards after their pack's commit.
	late sync.WaitGroup
}

// New returns a Stripes whose packs are sealed under secret.
func New(group *consensus.Group, client *rpc.Client, r *roster.Roster, secret [32]byte) *Stripes {
	return &Stripes{group: group, client: client, roster: r, secret: secret}
}

// Wait returns once every write has ended, which their contexts decide.
func (s *Stripes) Wait() { s.late.Wait() }

// Cipher returns the cipher of a pack.
func (s *Stripes) Cipher(id pack.ID) *pack.Cipher { return pack.NewCipher(s.secret, id) }

// call runs a method on a node, for no longer than the node is up.
func call[Req, Resp any](ctx context.Context, s *Stripes, m rpc.Method[Req, Resp], n *roster.Node, req *Req) (*Resp, error) {
	bound, cancel := n.Bind(ctx)
	defer cancel()
	resp, err := m.Call(bound, s.client, n.Addr, req)
	if err != nil && ctx.Err() == nil && n.Up {
		s.roster.PollNow(n.ID)
	}
	return resp, err
}

// piece is some ranges of one shard.
type piece struct {
	pack   *packtable.Pack
	shard  int
	ranges []pack.Range
}

func (p piece) length() (n int) {
	for _, r := range p.ranges {
		n += int(r.Length)
	}
	return n
}

// fetched is what became of a piece. Without err, its node has answered.
type fetched struct {
	// data is the ranges back to back, or nil if the file is gone.
	data   []byte
	rotten []uint32
	err    error
}

func (f fetched) good() bool { return f.data != nil && len(f.rotten) == 0 }

// fetch asks one node for pieces in one call. Their bytes are valid until loan ends.
func (s *Stripes) fetch(ctx context.Context, loan *buffer.Loan, n *roster.Node, pieces ...piece) []fetched {
	req := &keeper.ReadRequest{Node: n.ID, Wants: make([]keeper.Want, len(pieces)), Background: keeper.IsBackground(ctx), Exact: keeper.IsExact(ctx)}
	for i, p := range pieces {
		req.Wants[i] = keeper.Want{Name: p.pack.Name(p.shard), Size: p.pack.Code().ShardSize(), Ranges: p.ranges}
	}
	results := make([]fetched, len(pieces))
	reply, err := call(ctx, s, keeper.Read, n, req)
	var bulk []byte
	if err == nil {
		bulk = reply.Bytes()
		loan.Add(reply.Lent...)
		if req.Background {
			s.backlogs.note(n.ID, reply.Backlog)
		}
	}
	for i, p := range pieces {
		switch length := p.length(); {
		case err != nil:
			results[i].err = err
		case i < len(reply.Answers) && reply.Answers[i].Error != "":
			results[i].err = rpc.Errorf(rpc.Unavailable, "node %s: %s", n.Name, reply.Answers[i].Error)
		case i < len(reply.Answers) && reply.Answers[i].Reading.Gone:
		case i >= len(reply.Answers) || len(bulk) < length:
			results[i].err = rpc.Errorf(rpc.Internal, "node %s sent less than it was asked for", n.Name)
		default:
			results[i] = fetched{data: bulk[:length:length], rotten: reply.Answers[i].Reading.Rotten}
			bulk = bulk[length:]
		}
	}
	return results
}
