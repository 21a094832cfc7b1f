package consensus

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// The log keeps its last tailEntries in memory, as long as none is larger than tailEntryBytes.
const tailEntries, tailEntryBytes = 128, 64 << 10

// entryID names a log entry, and so everything before it.
type entryID struct{ Term, Index uint64 }

func idOf(e *pb.Entry) entryID { return entryID{e.GetTerm(), e.GetIndex()} }

// compare orders logs by their last entries, as Raft's elections do.
func (id entryID) compare(other entryID) int {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Index, other.Index))
}

// raftLog is the durable log. One goroutine at a time appends, and one truncates.
type raftLog struct {
	disk  *disk
	syncs gauge

	mu sync.RWMutex // never held across a sync
	// terms[0] is the last entry truncated away. The rest are the first entries
	// of each later term.
	terms []entryID
	last  entryID
	// tail has the last few entries. Raft reads each soon after it was written, to apply and to send it.
	tail []*pb.Entry
}

func openLog(d *disk) *raftLog {
	l := &raftLog{disk: d}
	truncated, _ := kv.Load[entryID](reader{d.db}, []byte(truncatedKey))
	l.reset(truncated)
	for _, value := range kv.Prefix(reader{d.db}, []byte(entryPrefix)) {
		l.note(idOf(decodeEntry(value)))
	}
	return l
}

func decodeEntry(value []byte) *pb.Entry {
	e := new(pb.Entry)
	must(proto.Unmarshal(value, e))
	return e
}

// reset records that the log on disk is empty, and follows id.
func (l *raftLog) reset(id entryID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.terms, l.last = []entryID{id}, id
	l.tail = nil
}

// note records that id is now the last entry.
func (l *raftLog) note(id entryID) {
	for l.terms[len(l.terms)-1].Index >= id.Index {
		l.terms = l.terms[:len(l.terms)-1]
	}
	if l.terms[len(l.terms)-1].Term != id.Term {
		l.terms = append(l.terms, id)
	}
	l.last = id
}

// hungAfter is how long a write to the log may take before hosts are better off at another site.
const hungAfter = 15 * time.Second

// hangs reports whether the disk has stopped answering. Where all of a site's disks do, no node falls behind the others.
func (l *raftLog) hangs() bool { return l.syncs.underWay() > hungAfter }

// syncNothing times a sync that changes no key.
func (l *raftLog) syncNothing() {
	batch := l.disk.db.NewBatch()
	must(batch.LogData(nil, nil))
	l.syncs.measure(func() { commit(batch, pebble.Sync) })
}

// append writes entries in order, with one sync. Each replaces whatever the log
// holds from its index on.
func (l *raftLog) append(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	batch := l.disk.db.NewBatch()
	last := l.lastID().Index
	for _, e := range entries {
		key := numberKey(entryPrefix, e.GetIndex())
		if e.GetIndex() <= last {
			must(batch.DeleteRange(key, numberKey(entryPrefix, last+1), nil))
		}
		must(batch.Set(key, marshal(e), nil))
		last = e.GetIndex()
	}
	l.syncs.measure(func() { commit(batch, pebble.Sync) })

	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		l.note(idOf(e))
		l.keep(e)
	}
}

// keep makes e the last entry of the tail.
func (l *raftLog) keep(e *pb.Entry) {
	for len(l.tail) > 0 && l.tail[len(l.tail)-1].GetIndex() >= e.GetIndex() {
		l.tail = l.tail[:len(l.tail)-1]
	}
	if len(e.GetData()) > tailEntryBytes {
		l.tail = nil
		return
	}
	l.tail = append(l.tail[max(len(l.tail)-tailEntries+1, 0):], e)
}

// truncate drops the entries up to index, which must have been applied.
func (l *raftLog) truncate(index uint64) {
	l.mu.Lock()
	if index <= l.terms[0].Index {
		l.mu.Unlock()
		return
	}
	l.terms = l.terms[l.termSlot(index):]
	l.terms[0].Index = index
	truncated := l.terms[0]
	l.mu.Unlock()

	batch := l.disk.db.NewBatch()
	must(batch.DeleteRange([]byte(entryPrefix), numberKey(entryPrefix, index+1), nil))
	must(batch.Set([]byte(truncatedKey), kv.Encode(truncated), nil))
	commit(batch, pebble.NoSync)
}

func (l *raftLog) termSlot(index uint64) int {
	slot, _ := slices.BinarySearchFunc(l.terms, index+1, func(id entryID, i uint64) int { return cmp.Compare(id.Index, i) })
	return slot - 1
}

func (l *raftLog) lastID() entryID {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.last
}

func (l *raftLog) firstIndex() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.terms[0].Index + 1
}

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.firstIndex(), nil }

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.lastID().Index, nil }

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch {
	case index < l.terms[0].Index:
		return 0, raft.ErrCompacted
	case index > l.last.Index:
		return 0, raft.ErrUnavailable
	}
	return l.terms[l.termSlot(index)].Term, nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch {
	case lo <= l.terms[0].Index:
		return nil, raft.ErrCompacted
	case hi > l.last.Index+1:
		return nil, raft.ErrUnavailable
	}
	var entries []*pb.Entry
	var size uint64
	for e := range l.between(lo, hi) {
		size += uint64(proto.Size(e))
		if size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// between yields the entries from lo up to, but without, hi. The caller holds mu.
func (l *raftLog) between(lo, hi uint64) iter.Seq[*pb.Entry] {
	if len(l.tail) > 0 && lo >= l.tail[0].GetIndex() && lo <= hi {
		first := l.tail[0].GetIndex()
		return slices.Values(l.tail[lo-first : hi-first])
	}
	return func(yield func(*pb.Entry) bool) {
		for _, value := range (reader{l.disk.db}).Scan(numberKey(entryPrefix, lo), numberKey(entryPrefix, hi)) {
			if !yield(decodeEntry(value)) {
				return
			}
		}
	}
}

// storage is what Raft sees of the disk, in one epoch.
type storage struct {
	*raftLog
	state *machine
	epoch epoch
}

// InitialState implements raft.Storage. A new run has voted for nobody.
func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	head := s.state.head.Load()
	return &pb.HardState{Term: new(s.epoch.firstTerm()), Commit: new(head.applied.Index)}, head.membership.confState(), nil
}

// Snapshot implements raft.Storage. The state itself is streamed by sendState.
func (s storage) Snapshot() (*pb.Snapshot, error) { return s.state.head.Load().snapshot(), nil }
