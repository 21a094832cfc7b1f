package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A leader puts off a truncation that would cut off a follower, which on a busy site would be sent the state
// over and over. It waits until maxLogBytes, or maxLogStretch times Config.LogEntries, have been applied
// since the last truncation. So a follower that is stuck can make the log hold twice that at most.
const (
	maxLogBytes   = 1 << 30
	maxLogStretch = 100
)

// followerNeeds reports whether this run leads a follower that answers, and that
// can catch up from the log only if the entries up to index stay in it.
func (r *replica) followerNeeds(index Position) (needs bool) {
	truncated := r.g.entries.firstIndex() - 1
	r.do(func() {
		if r.lead.Load() != r.id {
			return
		}
		r.raft.WithProgress(func(run uint64, _ raft.ProgressType, p tracker.Progress) {
			has := p.Match
			if p.State != tracker.StateReplicate { // Match doesn't yet count a state that was just sent.
				has = max(p.Next-1, p.PendingSnapshot)
			}
			l := r.links[run]
			needs = needs || l != nil && l.answers() && truncated <= has && has < index
		})
	})
	return needs
}

// dropEarlierFormats truncates the log up to the entry that turned the site's format on. A leader first lets
// the followers that answer take those entries, which is far cheaper than to send each of them the state.
func (r *replica) dropEarlierFormats() {
	since := r.g.state.head.Load().formatSince
	if since >= r.g.entries.firstIndex() && r.sending.Load() == 0 && !r.followerNeeds(since) {
		r.g.cutLog(since)
	}
}

// cutLog drops the entries up to index, which must have been applied.
func (g *Group) cutLog(index Position) {
	g.state.mu.Lock()
	defer g.state.mu.Unlock()
	g.entries.truncate(min(index, g.entries.lastID().Index))
}
