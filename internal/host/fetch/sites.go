// Package fetch holds the chunk sources that a host reads snapshots through.
package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Sites is a source that asks each of several sites in turn for what those
// before it could not supply. Names are hashes, so any site's answer is as good.
type Sites struct {
	sources []chunk.Source
	warn    func(error)
	// striped, if it is set, is asked first.
	striped atomic.Pointer[stripe]
	// served says that the source has answered a read.
	served []atomic.Bool

	mu sync.Mutex
	// outcomes has each source's last. One that failed is given up.
	outcomes []outcome
	// warned says that the source's first failed read has been reported.
	warned []bool
}

// NewSites reads from sources, the first of which is known to list the
// snapshot. warn hears of each that is given up, or fails a read.
func NewSites(sources []chunk.Source, warn func(error)) *Sites {
	return &Sites{sources: sources, warn: warn, served: make([]atomic.Bool, len(sources)), outcomes: make([]outcome, len(sources)), warned: make([]bool, len(sources))}
}

// Get implements chunk.Source. It fails only if no site is left that answers.
func (s *Sites) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	if st := s.striped.Load(); st != nil {
		return Chain{st, sourceFunc(s.inTurn)}.Get(ctx, names)
	}
	return s.inTurn(ctx, names)
}

func (s *Sites) inTurn(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	n, answered := len(s.sources), false
	own := make([]outcome, n)
	// The second time round is for the sites that were given up, and may have come back.
	data, err := gather(ctx, 2*n, names, func(turn int, names []chunk.Name) ([][]byte, error) {
		i := turn % n
		if last := s.last(i); turn < n && last.err != nil || turn >= n && !worthAnother(own[i], last, answered) {
			return nil, nil
		}
		data, err := s.ask(ctx, i, names)
		if ctx.Err() != nil {
			return data, err
		}
		own[i], answered = outcome{err, time.Now()}, answered || err == nil
		s.note(i, own[i])
		return data, nil
	})
	if err == nil && !answered && len(names) > 0 {
		err = own[0].err
		if slices.ContainsFunc(own, outcome.away) {
			err = awayError{err}
		}
	}
	return data, err
}

// Served reports whether a source has answered any read.
func (s *Sites) Served(source int) bool { return s.served[source].Load() }

// outcome is how and when a request to a source ended. It is zero if there was none.
type outcome struct {
	err error
	at  time.Time
}

// worthAnother reports whether to ask a site after all, given how that went for this request and for the last of any.
func worthAnother(own, last outcome, answered bool) bool {
	if answered { // Waiting for a dead site must not be the price of each bad chunk.
		return own.at.IsZero() && (last.err == nil || time.Since(last.at) > time.Minute)
	}
	return time.Since(own.at) > failover.StaleAfter
}

// ask halves a request that the site fails to serve, so that one bad chunk
// costs no other. Its errors are those that no other request would escape.
func (s *Sites) ask(ctx context.Context, i int, names []chunk.Name) ([][]byte, error) {
	data, err := s.sources[i].Get(ctx, names)
	if err == nil {
		s.served[i].Store(true)
	}
	if code := rpc.CodeOf(err); err == nil || ctx.Err() != nil || errors.Is(err, client.ErrUnreachable) || code == rpc.Denied || code == rpc.NotFound || code == rpc.DisksAway || code == rpc.Retired {
		return data, err
	}
	if len(names) <= 1 {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !s.warned[i] {
			s.warned[i] = true
			s.warn(err)
		}
		return make([][]byte, len(names)), nil
	}
	if data, err = s.ask(ctx, i, names[:len(names)/2]); err != nil {
		return nil, err
	}
	rest, err := s.ask(ctx, i, names[len(names)/2:])
	return append(data, rest...), err
}

func (s *Sites) last(i int) outcome {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.outcomes[i]
}

func (s *Sites) note(i int, o outcome) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Only the first site was said to list the snapshot.
	news := o.err != nil && s.outcomes[i].err == nil && (i == 0 || rpc.CodeOf(o.err) != rpc.NotFound)
	s.outcomes[i] = o
	if news && slices.ContainsFunc(s.outcomes, func(o outcome) bool { return o.err == nil }) {
		s.warn(fmt.Errorf("%w; trying the next site", o.err))
	}
}

// Chain is a source that asks each of its sources for what those before it lack.
type Chain []chunk.Source

// Get implements chunk.Source.
func (c Chain) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	return gather(ctx, len(c), names, func(i int, names []chunk.Name) ([][]byte, error) { return c[i].Get(ctx, names) })
}

// gather calls get for each of n sources until all names are found. get may
// return no list at all.
func gather(ctx context.Context, n int, names []chunk.Name, get func(int, []chunk.Name) ([][]byte, error)) ([][]byte, error) {
	found := make([][]byte, len(names))
	for source := range n {
		var wanted []chunk.Name
		var places []int
		for i, data := range found {
			if data == nil {
				wanted = append(wanted, names[i])
				places = append(places, i)
			}
		}
		if len(wanted) == 0 {
			break
		}
		got, err := get(source, wanted)
		if err != nil {
			return nil, err
		}
		for i, data := range got {
			found[places[i]] = data
		}
	}
	return found, ctx.Err()
}
