package fleet

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// keptAsk is a request to run a job, as a site stores it for the nodes that have missed it or have restarted since.
type keptAsk struct {
	api.Ask
	Hosts    []string
	Revision uint64
	Time     time.Time
}

// asksFrom returns the first key of the asks that were made at a time or later.
func asksFrom(t time.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte(askPrefix), uint64(max(0, t.UnixNano())))
}

var addAsk = consensus.Command[keptAsk, rpc.Empty]{Kind: "jobs.asked", Format: 7, Apply: storeAsk}

// storeAsk also deletes the asks that have run out, and any that a fast clock has dated.
func storeAsk(tx kv.Tx, _ consensus.Position, a *keptAsk) (*rpc.Empty, error) {
	var over [][]byte
	for _, span := range [][2][]byte{
		{[]byte(askPrefix), asksFrom(a.Time.Add(-api.AskLife))},
		{asksFrom(a.Time.Add(time.Hour)), kv.PrefixEnd([]byte(askPrefix))},
	} {
		for key := range tx.Scan(span[0], span[1]) {
			over = append(over, slices.Clone(key))
		}
	}
	for _, key := range over {
		tx.Delete(key)
	}
	kv.Store(tx, append(asksFrom(a.Time), a.Key[:]...), a)
	return &rpc.Empty{}, nil
}

func askOf(q *inquiry) *keptAsk {
	return &keptAsk{Ask: q.Ask, Hosts: q.Hosts, Revision: q.Revision, Time: clock.Now().UTC()}
}

// keepAsk is a site's part of runJob.
func (s *Service) keepAsk(ctx context.Context, q *inquiry) (err error) {
	if s.Group.Format() >= addAsk.Format {
		_, err = addAsk.Propose(ctx, s.Group, askOf(q))
	}
	return err
}

// recallAsks posts the live asks that the site has stored and this node lacks.
func (s *Service) recallAsks() {
	var lacking []keptAsk
	now := clock.Now()
	s.Group.Look(func(r kv.Reader) {
		for key, value := range r.Scan(asksFrom(now.Add(-api.AskLife)), asksFrom(now.Add(api.AskLife))) {
			if !s.board.hasPosted(record.Key(key[len(key)-len(record.Key{}):])) {
				lacking = append(lacking, kv.Decode[keptAsk](value))
			}
		}
	})
	for _, a := range lacking {
		_ = s.post(&a, max(0, now.Sub(a.Time))) // Without room, the next greeting tries again.
	}
}

// post is a node's part of runJob, for an ask that was made so long ago.
func (s *Service) post(a *keptAsk, age time.Duration) error {
	var names, patterns []string
	for _, text := range a.Hosts {
		if glob.HasMeta(text) {
			patterns = append(patterns, text)
		} else {
			names = append(names, text)
		}
	}
	if !s.board.post(ask{Ask: a.Ask, revision: a.Revision, hosts: jobs.Compile(patterns...), at: time.Now().Add(-age)}, names) {
		return rpc.Errorf(rpc.Busy, "too many requests to run a job are waiting")
	}
	return nil
}
