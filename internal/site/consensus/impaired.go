package consensus

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/time/rate"

	"github.com/meshvault/meshvault/internal/wait"
)

// A node is impaired if it has a fault that the others don't have: suspect links to most of them, or a disk or a process that
// crawls beside theirs. It does not lead. While the site can spare it, it is also set aside, and counts as down.
// Every node works this out for itself, from what all say in their probes. See journal/grey-failures.md.

// mostWitnesses is how many of the others a node is compared with. They are the voters, as far as those are present.
const mostWitnesses = 7

// impairment is the verdict on one node.
type impairment struct {
	why   string
	aside bool
}

const (
	whyLinks  = "it loses packets, or cannot call the other nodes; check its cable, switch port, MTU and firewall"
	whyDisk   = "the disk with its data folder is far slower than those of the other nodes"
	whyWaking = "its process keeps standing still; check its machine's processors and memory"
)

// crawl says what crawls at a node, or returns "".
func (h *hello) crawl() string {
	switch {
	case h.Waking.Crawls: // It slows the syncs too.
		return whyWaking
	case h.Syncing.Crawls:
		return whyDisk
	}
	return ""
}

// findImpaired returns the verdicts by name, given the latest word of each node that is present.
func findImpaired(members membership, present map[string]hello) map[string]impairment {
	found, all := map[string]impairment{}, witnesses(members, present)
	for _, m := range all {
		others := slices.DeleteFunc(slices.Clone(all[:min(len(all), mostWitnesses+1)]), func(other string) bool { return other == m })
		if h := present[m]; h.crawl() != "" {
			found[m] = impairment{why: h.crawl()}
		} else if standsOut(m, others, present) {
			found[m] = impairment{why: whyLinks}
		}
	}
	sound := func(name string) bool { return present[name].Stage.Ready && found[name].why == "" }
	out, votes := 0, 0
	for _, m := range members.Members {
		if h := present[m.Name]; h.Run != m.Run || h.Stopping || h.Diskless || !sound(m.Name) || slices.ContainsFunc(h.Unreached, sound) {
			out++
		} else if m.Voter {
			votes++
		}
	}
	// Any pack can be read without two nodes, and a write needs most nodes.
	setAside := out <= 2 && 2*out < len(members.Members) && votes >= quorum(len(members.voters()))
	for name, verdict := range found {
		found[name] = impairment{verdict.why, setAside}
	}
	return found
}

// witnesses returns the names of the members that are present and not stopping, voters first.
func witnesses(members membership, present map[string]hello) []string {
	byVote := map[bool][]string{}
	for _, m := range members.Members {
		if h, ok := present[m.Name]; ok && !h.Stopping {
			byVote[m.Voter] = append(byVote[m.Voter], m.Name)
		}
	}
	return append(byVote[true], byVote[false]...)
}

// standsOut reports whether most of a node's links to the others are suspect, and few of those among the others are even shaky.
// One link alone does not tell which of its ends is at fault.
func standsOut(name string, others []string, present map[string]hello) bool {
	suspects := func(a, b string) bool { return slices.Contains(present[a].Suspects, b) }
	distrusts := func(a, b string) bool { return suspects(a, b) || slices.Contains(present[a].Shaky, b) }
	count := func(a string, to []string, says func(a, b string) bool) (n int) {
		for _, b := range to {
			if says(a, b) || says(b, a) {
				n++
			}
		}
		return n
	}
	if own := count(name, others, suspects); own < 2 || 2*own <= len(others) {
		return false
	}
	links, bad := 0, 0
	for i, other := range others {
		links, bad = links+i, bad+count(other, others[:i], distrusts)
	}
	return 3*bad < links
}

// present returns the latest word of this node and of those that are present, by name.
func (p *peers) present() map[string]hello {
	self := p.self()
	present := map[string]hello{}
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, w := range p.watches {
		if w.present() {
			present[w.word().Name] = *w.word()
		}
	}
	present[self.Name] = self
	return present
}

// anyComplains reports whether another node has a suspect link, or crawls.
func (p *peers) anyComplains() bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, w := range p.watches {
		if h := w.word(); (h.crawl() != "" || len(h.Suspects) > 0) && w.present() {
			return true
		}
	}
	return false
}

// each calls f with the watch of each of these members that has one.
func (p *peers) each(members []Member, f func(*watch)) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, m := range members {
		if w := p.watches[m.Addr]; w != nil {
			f(w)
		}
	}
}

// judge keeps the verdicts up to date, until the member stops.
func (g *Group) judge() {
	rounds := rate.Sometimes{Interval: neighbourGap}
	for suspected := false; g.timeSteps(); {
		members, self, before := g.membership(), g.cfg.Self.Name, suspected
		if !g.activity.idle() {
			rounds.Do(g.examineNeighbour)
		}
		g.peers.noteTimeouts(g.cfg.Mux.Timeouts())
		if choked := g.peers.mostChoked(); !g.choked.Swap(choked) && choked {
			g.cfg.Mux.Dismiss()
		}
		suspects, _ := g.peers.suspects()
		if suspected = len(suspects) > 0; suspected && !before { // The fault may be this node's own.
			g.activity.stir()
			g.peers.examine(members.voters()...)
		}
		var found map[string]impairment
		if suspected || g.entries.syncs.read().Crawls || g.wakes.read().Crawls || g.peers.anyComplains() {
			found = findImpaired(members, g.peers.present())
		}
		if old := g.peers.impaired.Swap(&found); old != nil && !maps.Equal(*old, found) {
			g.cfg.Log.Warn("the impaired nodes changed", "nodes", slices.Sorted(maps.Keys(found)), "suspect_links", suspects)
			g.activity.stir()
			if found[self].aside && !(*old)[self].aside {
				g.cfg.Mux.Dismiss()
			}
		}
	}
}

// timeSteps sleeps, and then compares the gauges with the other nodes'. It reports whether the member still runs.
func (g *Group) timeSteps() bool {
	pause, woke := g.activity.pause(2*tick, idleRest)
	due := time.Now().Add(pause)
	if !wait.Nap(g.ctx, pause, woke) {
		return false
	}
	late := time.Since(due)
	if g.wakes.note(late); late > slowStep {
		g.activity.stir()
	}
	g.wakes.compare(g.peers, g.membership(), func(h *hello) reading { return h.Waking })
	g.entries.syncs.compare(g.peers, g.membership(), func(h *hello) reading { return h.Syncing })
	if r := g.replica(); r != nil && g.entries.syncs.read().Crawls { // Only a sync can clear it, and an idle site has none.
		wait.Wake(r.appends.wake)
		g.activity.stir()
	}
	return true
}

func (p *peers) impairment(name string) impairment {
	if found := p.impaired.Load(); found != nil {
		return (*found)[name]
	}
	return impairment{}
}

// Impaired says what is wrong with a member that half works, or returns "".
func (g *Group) Impaired(m Member) string { return g.peers.impairment(m.Name).why }

// SetDiskless says whether this node has no working disk for shards, and so cannot stand in for an impaired one.
func (g *Group) SetDiskless(diskless bool) { g.peers.diskless.Store(diskless) }

// stepAside passes the lead to the sound voter with the longest log, of those that have applied up to least.
// It does not go by this node's probes, since an open connection may carry the message where they fail.
func (g *Group) stepAside(r *replica, least Position) {
	members, present := g.membership(), g.peers.present()
	r.do(func() {
		transferee, longest := raft.None, Position(0)
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			m, _ := members.byRun(id)
			if h := present[m.Name]; m.Voter && id != r.id && h.Run == id && h.Stage.follows() && g.Impaired(m) == "" && h.Applied.Index >= least && p.Match > longest {
				transferee, longest = id, p.Match
			}
		})
		if transferee != raft.None && r.raft.BasicStatus().LeadTransferee == raft.None {
			r.raft.TransferLeader(transferee)
		}
	})
}

// ignores reports whether a message is one by which a node that is set aside would keep the lead, or gain it.
// The others then elect another without its help, which its links may not carry. To Raft the message is lost.
func (g *Group) ignores(m *pb.Message) bool {
	if found := g.peers.impaired.Load(); found == nil || len(*found) == 0 {
		return false
	}
	from, _ := g.membership().byRun(m.GetFrom())
	return g.peers.impairment(from.Name).aside && slices.Contains([]pb.MessageType{pb.MsgHeartbeat, pb.MsgApp, pb.MsgPreVote}, m.GetType())
}
