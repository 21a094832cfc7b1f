package audit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
)

// One run of a command reads a snapshot in many calls, at every node, and gets one entry.
const (
	// readWindow is how often a long restore is recorded again.
	readWindow = time.Hour
	// The site remembers maxLoggedReads for each credential, and a node maxSeenReads in all.
	// Forgetting one costs only a repeated entry.
	maxLoggedReads, maxSeenReads = 256, 1 << 16
)

// RecordRead notes that the caller in ctx is about to be given part of a
// snapshot's content. If it fails, the content must be withheld.
func (l *Log) RecordRead(ctx context.Context, id record.ID) error {
	purpose := rpc.PurposeOf(ctx)
	read := seenRead{rpc.Caller(ctx).Key, id, purpose}
	if l.reads.has(read) {
		return nil
	}
	detail, command := id.String(), cmp.Or(purpose.Command, "unnamed")
	l.group.Look(func(r kv.Reader) {
		if entry, ok := l.catalog.Snapshots.Lookup(r, id); ok {
			detail += fmt.Sprintf(" of %s/%s", entry.Snapshot.Host, entry.Snapshot.Dataset)
		}
	})
	e := NewEvent(ctx, "snapshots/read", detail+", for "+command)
	e.Entry.Command, e.Run = command, cmp.Or(purpose.Run, command)
	if err := l.Record(ctx, e); err != nil {
		return err
	}
	l.reads.add(read)
	return nil
}

// loggedRead is a read that has its entry. The site keeps a list for each credential, oldest first.
type loggedRead struct {
	_      struct{} `cbor:",toarray"`
	Digest uint64
	Time   int64
}

func (e Event) readsKey() []byte { return append(e.lastKey(), 'r') }

func (e Event) readDigest() uint64 {
	sum := sha256.Sum256(kv.Encode([]string{e.Run, e.Entry.Detail}))
	return binary.BigEndian.Uint64(sum[:])
}

func (e Event) recentReads(r kv.Reader) []loggedRead {
	reads, _ := kv.Load[[]loggedRead](r, e.readsKey())
	return slices.DeleteFunc(reads, func(read loggedRead) bool {
		return e.Entry.Time.Sub(time.Unix(read.Time, 0)).Abs() >= readWindow
	})
}

func (e Event) rememberRead(tx kv.Tx) {
	reads := append(e.recentReads(tx), loggedRead{Digest: e.readDigest(), Time: e.Entry.Time.Unix()})
	kv.Store(tx, e.readsKey(), reads[max(0, len(reads)-maxLoggedReads):])
}

type seenRead struct {
	key      trust.Fingerprint
	snapshot record.ID
	purpose  rpc.Purpose
}

// seenReads saves a node looking at the site's state for every call of a restore.
type seenReads struct {
	mu       sync.Mutex
	recorded map[seenRead]time.Time
}

func (s *seenReads) has(read seenRead) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.recorded[read]) < readWindow
}

func (s *seenReads) add(read seenRead) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.recorded == nil || len(s.recorded) >= maxSeenReads {
		s.recorded = map[seenRead]time.Time{}
	}
	s.recorded[read] = time.Now()
}
