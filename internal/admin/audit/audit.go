// Package audit records who changed or read what. Entries are signed catalog
// records, so every site has them all, and no command removes one.
package audit

import (
	"context"
	"crypto/sha256"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/events"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	operatorsTopic = "audit/1/operators"
	hostsTopic     = "audit/1/hosts"

	// repeatWindow is how long an entry stands for the retries of its call.
	repeatWindow = time.Minute
	// maxDetail keeps an entry within a catalog record. Longer ones are split.
	maxDetail = 32 << 10
	maxError  = 500

	pageEntries = 1000
	pageBytes   = 1 << 20
)

// Event is something that a caller did, before it is written.
type Event struct {
	Entry api.AuditEntry
	Topic string
	// Run is set for a read. It tells one run of a command from the next.
	Run string
	// Call is the run of a command that makes a change. Only its own retries count as repeats.
	Call string `json:",omitempty"`
	// AtCommas says that a long detail is split between the items of its lists.
	AtCommas bool `json:",omitempty"`
}

// NewEvent describes what the caller in ctx is doing now.
func NewEvent(ctx context.Context, action, detail string) Event {
	caller := rpc.Caller(ctx)
	e := Event{Topic: operatorsTopic, Call: rpc.PurposeOf(ctx).Run, AtCommas: true, Entry: api.AuditEntry{
		Time: clock.Now().UTC(), Who: caller.String(), Key: caller.Key, Action: action, Detail: detail,
	}}
	if caller.Role == trust.Host || caller.Role == trust.Token {
		e.Topic = hostsTopic
	}
	return e
}

// lastEntry is kept for each credential, under 'a' and its key.
type lastEntry struct {
	Digest [32]byte
	Time   int64
}

func (e Event) lastKey() []byte { return append([]byte{'a'}, e.Entry.Key...) }

func (e Event) digest() [32]byte {
	return sha256.Sum256(kv.Encode([]string{e.Call + e.Entry.Action, e.Entry.Detail + string(e.Entry.SealedPath), e.Entry.Error}))
}

// repeats reports whether an entry at this site stands for the event already.
func (e Event) repeats(r kv.Reader) bool {
	if e.Run != "" {
		return slices.ContainsFunc(e.recentReads(r), func(read loggedRead) bool { return read.Digest == e.readDigest() })
	}
	last, _ := kv.Load[lastEntry](r, e.lastKey())
	return last.Digest == e.digest() && e.Entry.Time.Sub(time.Unix(last.Time, 0)).Abs() < repeatWindow
}

// Write appends the event to the log, as part of the change that it describes.
func (e Event) Write(tx kv.Tx, w ledger.Appender) error {
	if e.repeats(tx) {
		return nil
	}
	if e.Run != "" {
		e.rememberRead(tx)
	} else {
		kv.Store(tx, e.lastKey(), lastEntry{e.digest(), e.Entry.Time.Unix()})
	}
	entry := e.Entry
	for rest := entry.Detail; ; {
		n := min(len(rest), maxDetail)
		if comma := strings.LastIndexByte(rest[:n], ','); e.AtCommas && n < len(rest) && comma > n/2 {
			n = comma + 1
		}
		entry.Detail, rest = strings.ToValidUTF8(rest[:n], "?"), rest[n:]
		if err := events.Note(w, tx, e.Topic, kv.Encode(entry)); err != nil || rest == "" {
			return err
		}
	}
}

// Command returns the change that the log makes to a site's state.
func Command(w ledger.Appender) consensus.Command[Event, rpc.Empty] {
	return consensus.Change("audit.write", func(tx kv.Tx, e *Event) error { return e.Write(tx, w) })
}

// Log is one node's access to the audit log.
type Log struct {
	// settle returns once what an operator has changed would outlast the data folders.
	settle func(context.Context) error

	group    *consensus.Group
	catalog  *catalog.Catalog
	mux      *rpc.Mux
	names    catalog.Names
	log      *slog.Logger
	reads    seenReads
	denials  rate.Sometimes
	refusals refusals
	refused  chan Event
}

// New serves the log on mux, and records the calls that mux serves.
func New(group *consensus.Group, cat *catalog.Catalog, mux *rpc.Mux, sealer trust.Sealer, settle func(context.Context) error, log *slog.Logger) *Log {
	l := &Log{group: group, catalog: cat, mux: mux, settle: settle, log: log, denials: rate.Sometimes{First: 100, Interval: time.Second}}
	l.names = catalog.Names{Sealer: sealer}
	l.refused = make(chan Event, refusalsPerHour)
	api.Audit.Handle(mux, l.List)
	mux.Intercept(l.intercept)
	mux.Observe(l.logDenial)
	return l
}

// Record returns once the event is durable at this site.
func (l *Log) Record(ctx context.Context, e Event) error {
	var repeats bool
	l.group.Look(func(r kv.Reader) { repeats = e.repeats(r) })
	if repeats {
		return nil
	}
	_, err := Command(l.catalog.Log).Propose(ctx, l.group, &e)
	return err
}

// List returns a page of the log.
func (l *Log) List(ctx context.Context, req *api.AuditRequest) (*api.AuditResponse, error) {
	if _, err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	topic := operatorsTopic
	if req.Hosts {
		topic = hostsTopic
	}
	if req.Log == api.RefusalsLog || req.Log == api.PoliciesLog {
		topic = string(req.Log)
	} else if req.Log != "" {
		return nil, rpc.Errorf(rpc.Invalid, "there is no log %.80q", req.Log)
	}
	var resp api.AuditResponse
	l.group.Look(func(r kv.Reader) {
		size := 0
		for event := range events.All(r, topic, req.After) {
			resp.Entries = append(resp.Entries, l.shownTo(rpc.Caller(ctx), entryOf(event)))
			size += len(event.Data)
			if size > pageBytes || len(resp.Entries) == pageEntries {
				resp.Next = event.Cursor
				return
			}
		}
	})
	return &resp, nil
}

func entryOf(event events.Event) (entry api.AuditEntry) {
	if err := kv.Unmarshal(event.Data, &entry); err != nil {
		entry = api.AuditEntry{Action: "unreadable", Error: err.Error()}
	}
	entry.Site = event.Site
	return entry
}

// OfOperators yields the log of what operators did, newest first.
func OfOperators(r kv.Reader) iter.Seq[api.AuditEntry] {
	return func(yield func(api.AuditEntry) bool) {
		for event := range events.All(r, operatorsTopic, nil) {
			if !yield(entryOf(event)) {
				return
			}
		}
	}
}
