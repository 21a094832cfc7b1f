// Package fetch holds the chunk sources that a host reads snapshots through.
package fetch

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Sites is a source that asks each of several sites in turn for what those
// before it could not supply. Names are hashes, so any site's answer is as good.
type Sites struct {
	sources []chunk.Source
	warn    func(error)

	mu sync.Mutex
	// given holds why each source was given up, if it was.
	given []error
	// warned says that the source's first failed read has been reported.
	warned []bool
}

// NewSites reads from sources, the first of which is known to list the
// snapshot. warn hears once of each that is given up, or fails a read.
func NewSites(sources []chunk.Source, warn func(error)) *Sites {
	return &Sites{sources: sources, warn: warn, given: make([]error, len(sources)), warned: make([]bool, len(sources))}
}

// Get implements chunk.Source. It fails only if no site is left that answers.
func (s *Sites) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	answered := false
	data, err := gather(ctx, len(s.sources), names, func(i int, names []chunk.Name) ([][]byte, error) {
		if s.givenUp(i) != nil {
			return nil, nil
		}
		data, err := s.ask(ctx, i, names)
		if err != nil && ctx.Err() == nil {
			s.giveUp(i, err)
			return nil, nil
		}
		answered = true
		return data, err
	})
	if err == nil && !answered && len(names) > 0 {
		err = s.givenUp(0)
	}
	return data, err
}

// ask halves a request that the site fails to serve, so that one bad chunk
// costs no other. Its errors are those that no other request would escape.
func (s *Sites) ask(ctx context.Context, i int, names []chunk.Name) ([][]byte, error) {
	data, err := s.sources[i].Get(ctx, names)
	if code := rpc.CodeOf(err); err == nil || ctx.Err() != nil || errors.Is(err, client.ErrUnreachable) || code == rpc.Denied || code == rpc.NotFound || code == rpc.DisksAway {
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

func (s *Sites) givenUp(i int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.given[i]
}

func (s *Sites) giveUp(i int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.given[i] == nil {
		s.given[i] = err
		if i+1 < len(s.sources) {
			s.warn(fmt.Errorf("%w; trying the next site", err))
		}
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
