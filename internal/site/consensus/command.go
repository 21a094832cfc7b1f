package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/changes"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/version"
)

// MaxCommandBytes bounds an encoded request.
const MaxCommandBytes = 32 << 20

// Command is a kind of change to the site's state.
type Command[Req, Resp any] struct {
	// Kind is stored in the log, and never changes.
	Kind string
	// Apply runs on every member, and must be deterministic. If it returns an
	// error, its writes are discarded and the proposer gets that error.
	//
	// It must also be idempotent: a proposer that loses track of a request, as in
	// a cold start, makes it again. No copy is applied after the one whose result
	// Propose returns.
	Apply func(tx kv.Tx, at Position, req *Req) (*Resp, error)
	// Revokes says that it may end an operator's access. A node that has yet to apply it can't judge who may recover the site.
	Revokes bool
	// Irreversible says that it gives data up for good. Propose first checks that most voters hold the state on which this node decided so.
	Irreversible bool
	// Format is the one that brought it, if it is later than version.Base. Propose refuses it until that is on.
	Format version.Format
}

// AnyCommand is a Command of any type.
type AnyCommand interface {
	kind() string
	revokes() bool
	run(tx kv.Tx, at Position, body []byte) (any, error)
}

func (c Command[Req, Resp]) kind() string { return c.Kind }

func (c Command[Req, Resp]) revokes() bool { return c.Revokes }

func (c Command[Req, Resp]) run(tx kv.Tx, at Position, body []byte) (any, error) {
	req := new(Req)
	if err := kv.Unmarshal(body, req); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "malformed %s command: %w", c.Kind, err)
	}
	return c.Apply(tx, at, req)
}

// Propose commits the request, from any node, and returns its result once this
// node has applied it. It waits out elections. If ctx ends first, the error is
// Unavailable, and the request may still be applied. Under WhileLeader or Decide
// it applies only while their mandate lasts, and otherwise fails with ErrStale.
// For an rpc.Change it undoes nothing that was done after the caller had left: see late.go.
func (c Command[Req, Resp]) Propose(ctx context.Context, g *Group, req *Req) (*Resp, error) {
	if g.state.commands[c.Kind] == nil {
		return nil, rpc.Errorf(rpc.Internal, "command %q is not registered", c.Kind)
	}
	if err := g.mayPropose(c.Format, req); err != nil {
		return nil, err
	}
	if c.Irreversible {
		if err := g.confirmState(ctx); err != nil {
			return nil, err
		}
	}
	body, err := kv.Marshal(req)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "a %s command can't be stored: %w", c.Kind, err)
	}
	if len(body) > MaxCommandBytes {
		return nil, rpc.Errorf(rpc.Invalid, "a %s command of %d bytes exceeds the limit of %d", c.Kind, len(body), MaxCommandBytes)
	}
	result, err := g.propose(ctx, c.Kind, body)
	resp, _ := result.(*Resp)
	return resp, err
}

// envelope is the payload of a log entry.
//
//	+---------+-----+-----+------+-------+--------+-------------+------+--------------+
//	| version | run | seq | term | since | caller | kind length | kind | CBOR request |
//	|    1    |  8  |  8  |  8   |   8   |   8    |      1      |      |              |
//	+---------+-----+-----+------+-------+--------+-------------+------+--------------+
//
// Term, since and caller are the mandate, which version 1 lacks. Version 3 is for an entry that has a sighting,
// which needs format 6. That comes before the request: seen (8), a count (4), and so many slots (4 each).
//
// A change of the membership has the empty kind, and travels as the context of a Raft
// configuration change, so that Raft allows only one at a time.
type envelope struct {
	run  uint64 // the proposer
	seq  uint64 // applied only if above every seq of that run applied before
	kind string
	body []byte
	mandate
	sighting
}

const (
	envelopeVersion = 2
	sightedVersion  = 3
	sightingHeader  = 12
	envelopeHeader  = 42
	// firstHeader is the length of the header in version 1.
	firstHeader    = 18
	maxKindBytes   = 255
	membershipKind = ""
)

func (e envelope) entry() *pb.Entry {
	data := make([]byte, 0, envelopeHeader+len(e.kind)+sightingHeader+4*len(e.slots)+len(e.body))
	data = append(data, envelopeVersion)
	data = binary.BigEndian.AppendUint64(data, e.run)
	data = binary.BigEndian.AppendUint64(data, e.seq)
	data = binary.BigEndian.AppendUint64(data, e.term)
	data = binary.BigEndian.AppendUint64(data, e.since)
	data = binary.BigEndian.AppendUint64(data, e.caller)
	data = append(data, byte(len(e.kind)))
	data = append(data, e.kind...)
	if len(e.slots) > 0 {
		data[0] = sightedVersion
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(data, e.seen), uint32(len(e.slots)))
		for _, slot := range e.slots {
			data = binary.BigEndian.AppendUint32(data, uint32(slot))
		}
	}
	data = append(data, e.body...)
	if e.kind != membershipKind {
		return &pb.Entry{Type: pb.EntryNormal.Enum(), Data: data}
	}
	wrapped := &pb.ConfChange{Type: pb.ConfChangeUpdateNode.Enum(), Context: data}
	return &pb.Entry{Type: pb.EntryConfChange.Enum(), Data: marshal(wrapped)}
}

// openEnvelope decodes an entry that has a payload.
func openEnvelope(entry *pb.Entry) (envelope, error) {
	data := entry.GetData()
	if entry.GetType() == pb.EntryConfChange {
		var wrapped pb.ConfChange
		if err := proto.Unmarshal(data, &wrapped); err != nil {
			return envelope{}, err
		}
		data = wrapped.GetContext()
	}
	header := envelopeHeader
	switch {
	case len(data) == 0 || data[0] == envelopeVersion || data[0] == sightedVersion:
	case data[0] == 1:
		header = firstHeader
	default:
		return envelope{}, fmt.Errorf("the entry has version %d; upgrade this node", data[0])
	}
	if len(data) < header || len(data) < header+int(data[header-1]) {
		return envelope{}, errCutShort
	}
	end := header + int(data[header-1])
	e := envelope{
		run: binary.BigEndian.Uint64(data[1:]), seq: binary.BigEndian.Uint64(data[9:]),
		kind: string(data[header:end]), body: data[end:],
	}
	if header == envelopeHeader {
		e.mandate = mandate{
			term: binary.BigEndian.Uint64(data[17:]), since: binary.BigEndian.Uint64(data[25:]), caller: binary.BigEndian.Uint64(data[33:]),
		}
	}
	if data[0] == sightedVersion {
		if len(e.body) < sightingHeader || (len(e.body)-sightingHeader)/4 < int(binary.BigEndian.Uint32(e.body[8:])) {
			return envelope{}, errCutShort
		}
		e.seen, e.slots, e.body = binary.BigEndian.Uint64(e.body), make([]changes.Slot, binary.BigEndian.Uint32(e.body[8:])), e.body[sightingHeader:]
		for i := range e.slots {
			e.slots[i], e.body = changes.Slot(binary.BigEndian.Uint32(e.body)), e.body[4:]
		}
	}
	return e, nil
}

var errCutShort = errors.New("the entry is cut short")

// marshal encodes one of Raft's messages, which cannot fail.
func marshal(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return data
}
