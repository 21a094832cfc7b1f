package consensus

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// epoch names one Raft group in the life of a site. See the package's comment.
type epoch uint64

const (
	electionBits = 22
	randomBits   = 20
	// forcedLeap puts a forced recovery ahead of any epochs that an excused node
	// began to found, so that its log never looks best should it return.
	forcedLeap = 64
)

func epochOf(term uint64) epoch { return epoch(term >> electionBits) }

// firstTerm is the term of the founding entry, and of no other.
func (e epoch) firstTerm() uint64 { return uint64(e) << electionBits }

func isFounding(id entryID) bool { return id.Term == epochOf(id.Term).firstTerm() }

func (p plan) epoch() epoch {
	generation := p.after>>randomBits + 1
	if p.forced {
		generation += forcedLeap
	}
	return generation<<randomBits | epoch(randomID()%(1<<randomBits))
}

// pledgedRoster returns what a pledge keeps of the plan's membership.
func (p plan) pledgedRoster() membership {
	return membership{Lineage: p.membership.Lineage, Members: p.membership.voters()}
}

// pledge binds a waiting run to an epoch. The run's log is then known to be the
// one that it described, and the run can serve no other founder.
type pledge struct {
	To address
	// Diverged tells the run instead that the founder's log contradicts its state.
	Diverged bool
	// Roster is that of pledged.
	Roster membership
	// Resume, if not zero, is the ID that the node had before it lost its data folder, and is to have again.
	Resume uint64 `cbor:",omitempty"`
}

var pledgeMethod = rpc.Method[pledge, rpc.Empty]{Path: "/consensus/pledge", Allow: rpc.SiteNodes, MaxBytes: 16 << 10}

func (g *Group) servePledge(_ context.Context, p *pledge) (*rpc.Empty, error) {
	if err := g.refuseOlderEpoch(g.peers.heard()); err != nil {
		return nil, err
	}
	if p.Diverged {
		if run := g.current.Load(); run.id == p.To.Run && run.replica.Load() == nil {
			g.stop(ErrDiverged)
		}
		return &rpc.Empty{}, nil
	}
	_, err := g.admit(p.To.Run, p.To.Epoch, func() {
		g.resume(p.Resume)
		g.notePledge(pledged{p.To.Epoch, p.Roster})
	})
	return &rpc.Empty{}, err
}

// found starts an epoch on top of this node's whole log. Entries that were never
// committed become so, which is harmless: their proposers got no answer.
func (g *Group) found(self *run, p plan) error {
	e := p.epoch()
	for _, h := range p.pledgers {
		if !g.inHistory(h.Applied) {
			_, _ = call(g.ctx, g.cfg.Client, pledgeMethod, h.Addr, &pledge{To: address{e, h.Run}, Diverged: true}) // The next attempt repeats it.
			return fmt.Errorf("node %s: %w", h.Name, ErrDiverged)
		}
	}
	var staged string
	if p.from != nil {
		var err error
		if staged, err = g.stageCopy(p.from); err != nil {
			return err
		}
	}
	voters := p.pledgedRoster()
	var pledges errgroup.Group
	for _, h := range p.pledgers {
		if h.Run != self.id {
			pledges.Go(func() error {
				_, err := call(g.ctx, g.cfg.Client, pledgeMethod, h.Addr, &pledge{To: address{e, h.Run}, Roster: voters, Resume: p.resumed[h.Name]})
				return err
			})
		}
	}
	if err := pledges.Wait(); err != nil {
		return err
	}

	c := change{Op: opFound, Roster: p.membership}
	c.Roster.NotesLeaders = true
	_, _ = rand.Read(c.Nonce[:]) // It never fails.
	r, err := g.admit(self.id, e, func() {
		entry := envelope{run: self.id, kind: membershipKind, body: kv.Encode(c)}.entry()
		entry.Term, entry.Index = new(e.firstTerm()), new(g.entries.lastID().Index+1)
		if p.from != nil {
			entry.Index = new(p.from.Index + 1)
			g.resume(p.resumed[g.cfg.Self.Name])
			g.installCopy(p.from, staged, entry)
		}
		g.entries.append([]*pb.Entry{entry})
		g.state.apply(g.ctx, g.unapplied())
	})
	if err := cmp.Or(err, g.Err()); err != nil {
		return err
	}
	g.cfg.Log.Info("starting the site", "new", len(self.memberships) == 0 && p.from == nil, "forced", p.forced, "position", g.Applied(), "nodes", len(p.pledgers))
	r.do(func() { _ = r.raft.Campaign() }) // If it fails, the election timer tries again.
	return nil
}
