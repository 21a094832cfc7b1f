package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/statefile"
)

// Nodes keep copies of the state beside their shards. A copy is no log: it has no part in any vote, and is
// used only where a site would otherwise form empty. The node with the newest then founds an epoch on top of it, in the same lineage.
// To the rest of the code, that is a site which was rolled back by a moment.
// No cold start goes on from a log that a copy has left behind, since that would undo what the site has confirmed.

// mostCopyEpochs bounds what a hello tells of a copy's history.
const mostCopyEpochs = 1024

// Watcher is told the rows that each entry writes, before any reader can see them. It must not wait.
// With no rows, the state at that stamp has taken the place of all before it.
type Watcher func(at statefile.Stamp, rows []statefile.Row)

// Watch sets the node's one watcher, and tells it where the state stands.
func (g *Group) Watch(w Watcher) {
	g.state.mu.Lock()
	defer g.state.mu.Unlock()
	g.state.watcher = w
	w(g.state.head.Load().stamp(), nil)
}

// tell calls the watcher. The caller holds m.mu.
func (m *machine) tell(at *head, written map[string]hotRow) {
	if m.watcher == nil {
		return
	}
	rows := make([]statefile.Row, 0, len(written))
	for key, row := range written {
		rows = append(rows, statefile.Row{Key: []byte(key), Value: row.value, Deleted: !row.exists})
	}
	m.watcher(at.stamp(), rows)
}

// StampOf returns a state's place in the site's history.
func StampOf(r kv.Reader) statefile.Stamp { return headOf(r).stamp() }

func (h *head) stamp() statefile.Stamp {
	return statefile.Stamp{Lineage: h.membership.Lineage, Term: h.applied.Term, Index: h.applied.Index}
}

// foundCopy is what a node has found on its disks that is later than its log. Its Copy may be nil.
type foundCopy struct {
	*statefile.Copy
	members membership
	// epochs are the last ones of its history.
	epochs []epoch
	// damaged says that the node's own files may hold more than Copy, and that it has yet to read them together with those of the others.
	damaged   bool
	gathering atomic.Bool
}

// seekCopy has the disks looked at.
func (g *Group) seekCopy() {
	if g.cfg.Copies == nil {
		g.copy.Store(new(foundCopy))
		return
	}
	last := g.entries.lastID()
	own := statefile.Stamp{Lineage: g.membership().Lineage, Term: last.Term, Index: last.Index}
	go func() { // It is no worker, since a disk may hang.
		files, unlisted := g.cfg.Copies.Files()
		found, err := g.findCopy(files, own)
		found.damaged = err != nil || found.Copy != nil && found.Later != nil
		if err = errors.Join(err, unlisted); err != nil && g.ctx.Err() == nil {
			g.cfg.Log.Error("can't read the copy of the site's state on this node's disks", "error", err)
		}
		g.copy.Store(found)
	}()
}

func (g *Group) findCopy(files []statefile.File, after statefile.Stamp) (*foundCopy, error) {
	found := new(foundCopy)
	c, err := statefile.NewestOf(g.ctx, files, g.cfg.Copies.Secret, after)
	if c == nil {
		return found, err
	}
	if err = c.Rows(g.ctx, termPrefix[:1], found.note); err == nil {
		found.Copy, found.epochs = c, found.epochs[max(len(found.epochs)-mostCopyEpochs, 0):]
	}
	return found, err
}

// note takes in one of this package's own rows.
func (f *foundCopy) note(key, value []byte) error {
	if string(key) == membershipKey {
		return kv.Unmarshal(value, &f.members)
	}
	if bytes.HasPrefix(key, []byte(termPrefix)) {
		if e := epochOf(kv.Decode[uint64](value)); len(f.epochs) == 0 || f.epochs[len(f.epochs)-1] != e {
			f.epochs = append(f.epochs, e)
		}
	}
	return nil
}

// describeCopy completes the hello of a waiting node.
func (g *Group) describeCopy(h *hello, empty bool) {
	found := g.copy.Load()
	h.Gathering = empty && found != nil && found.damaged
	if h.Seeking = found == nil; h.Seeking || found.Copy == nil {
		return
	}
	h.Copy, h.CopyEpochs = &found.Stamp, found.epochs
	if empty && len(g.cfg.LastMembers) == 0 && found.Installation == g.cfg.Installation { // A later installation names all its nodes.
		h.Expects = nil
		for _, m := range found.members.Members {
			h.Expects = append(h.Expects, Peer{Name: m.Name, Addr: m.Addr})
		}
	}
}

// newestCopy returns the member that has the newest copy, or "", and those that are still looking for theirs.
// A copy is of no use once most disks are gone, and more than parity covers.
func (s coldStartState) newestCopy(members membership) (holder string, seeking []string) {
	for _, m := range members.Members {
		switch h := s.heard[m.Name]; {
		case h.Seeking || h.Gathering:
			seeking = append(seeking, m.Name)
		case h.Copy != nil && (holder == "" || h.Copy.Compare(*s.heard[holder].Copy) > 0):
			holder = m.Name
		}
	}
	if len(seeking) > 0 {
		return "", seeking
	}
	lacking := 0
	for _, m := range members.Members {
		if c := s.heard[m.Name].Copy; c == nil || c.Lineage != s.heard[holder].Copy.Lineage {
			lacking++
		}
	}
	if lacking > max(pack.Spares, len(members.Members)/2) {
		return "", seeking
	}
	return holder, seeking
}

func allEmpty(heard map[string]hello) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(heard)), func(h hello) bool { return h.Last.Index > 0 })
}

// lateDisks returns the nodes that show no copy, if they may between them have every copy of a later state than this node's.
func (s coldStartState) lateDisks() (names []string) {
	lacking, excused := 0, excusedBy(s.heard, true)
	for _, m := range s.copy.members.Members {
		h, answers := s.heard[m.Name]
		if h.Copy != nil && h.Copy.Lineage == s.copy.Lineage {
			continue
		}
		if lacking++; answers && !slices.Contains(excused, m.Name) { // Otherwise an operator has rebuilt the site without it.
			names = append(names, m.Name)
		}
	}
	if lacking <= pack.Spares {
		return nil
	}
	return names
}

// Includes reports whether this node's history has all that a file of its lineage has. What is torn counts
// as more only if the site went on from just there by force, and so without a log that had it.
func (g *Group) Includes(e *statefile.End) bool {
	if applied := g.Applied(); e.Index > applied || e.Torn && e.Index == applied {
		return false
	}
	next, changes := kv.Load[uint64](reader{g.disk.db}, numberKey(termPrefix, e.Index+1))
	cut := e.Torn && changes && epochOf(next)>>randomBits > epochOf(e.Term)>>randomBits+forcedLeap
	return !cut && g.inHistory(entryID{Index: e.Index, Term: e.Term})
}

// behindCopies says why the site must not go on from the best log, or returns "". A copy of another history
// is for the rule about rivals to judge. It also returns the nodes that are still looking for theirs.
func (s coldStartState) behindCopies(best hello) (why string, seeking []string) {
	var holders, old []string
	for name, h := range s.heard {
		if h.Seeking {
			seeking = append(seeking, name)
		}
		if h.Last.Index > 0 {
			old = append(old, name)
		}
		if c := h.Copy; c != nil && c.Lineage == best.Lineage && slices.Contains(h.CopyEpochs, epochOf(best.Last.Term)) &&
			best.Last.compare(entryID{Index: c.Index, Term: c.Term}) < 0 {
			holders = append(holders, name)
		}
	}
	if len(holders) == 0 {
		return "", seeking
	}
	return fmt.Sprintf("the disks of %s have a later state of the site than any data folder; bring back the data folders that the site last ran on, "+
		"or to go on from the disks, stop all the nodes and start %s on empty ones", listOf(holders), listOf(old)), seeking
}

// planReturn is the formation of a site on this node's copy, with the same nodes as it would have without.
// Those that have their disks take their IDs back, since the pack table would otherwise need a write for every shard.
func (s coldStartState) planReturn(expected membership) plan {
	members, resumed := s.copy.members, map[string]uint64{}
	members.Members = nil
	for _, m := range expected.Members {
		if old, known := s.copy.members.byName(m.Name); known {
			m = old
			if h := s.heard[m.Name]; h.Copy != nil && h.Copy.Lineage == s.copy.Lineage {
				h.Disk = m.ID
				s.heard[m.Name], resumed[m.Name] = h, m.ID
			}
		}
		members = members.with(m)
		members.Removed = slices.DeleteFunc(slices.Clone(members.Removed), func(name string) bool { return name == m.Name })
	}
	self := s.heard[s.self]
	self.Last = entryID{Index: s.copy.Index, Term: s.copy.Term}
	s.heard[s.self] = self
	p := s.staff(members)
	p.from, p.resumed, p.forced = s.copy.Copy, resumed, true
	return p
}

func (g *Group) resume(id uint64) {
	if id != 0 {
		must(g.disk.setID(id))
	}
}

// stageCopy turns a copy into a table that installCopy can take in.
func (g *Group) stageCopy(c *statefile.Copy) (path string, err error) {
	g.blocked.Store(new("every data folder is empty, so " + g.cfg.Self.Name + " reads the site's state from its disks"))
	path, err = g.disk.writeTable("copy", func(table *sstable.Writer) error { return c.Rows(g.ctx, "", table.Set) })
	if err != nil {
		g.copy.Store(nil) // It may have rotted since it was checked.
		g.seekCopy()
		return "", fmt.Errorf("read the site's state from the disks: %w", err)
	}
	return path, nil
}

// installCopy makes a staged copy this node's state. The entry that follows it goes in with it, since a state
// without that would wait for the data folders that it names.
func (g *Group) installCopy(c *statefile.Copy, staged string, founding *pb.Entry) {
	applied := entryID{Index: c.Index, Term: c.Term}
	log, err := g.disk.writeTable("log", func(table *sstable.Writer) error {
		return errors.Join(table.Set(numberKey(entryPrefix, founding.GetIndex()), marshal(founding)), table.Set([]byte(truncatedKey), kv.Encode(applied)))
	})
	must(err)
	g.replaceState(log, staged)
	g.cfg.Log.Warn("every data folder is empty, so the site goes on from the copy of its state on the disks", "file", c.Path, "position", c.Index)
	if c.Later != nil {
		g.cfg.Log.Error("that copy is damaged, and what the site did last is lost unless other sites have it", "up_to", c.Later.Index)
	}
}

func (d *disk) writeTable(name string, fill func(*sstable.Writer) error) (path string, err error) {
	path, table, err := d.createTable(name)
	if err != nil {
		return "", err
	}
	return path, errors.Join(fill(table), table.Close())
}

// replaceState takes in some tables, in one step, in place of the state and the log.
func (g *Group) replaceState(tables ...string) {
	g.state.mu.Lock()
	defer g.state.mu.Unlock()
	g.disk.hot.clear()
	must(g.disk.db.Ingest(context.WithoutCancel(g.ctx), tables))
	now := headOf(reader{g.disk.db})
	g.entries.reset(now.applied)
	g.state.tell(now, nil)
	g.state.load()
	g.sums.outvoted.Store(false)
	g.sums.latest.Store(nil)
}
