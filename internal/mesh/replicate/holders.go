package replicate

import (
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/segment"
)

// holders follows which sites hold the segments that are going round, so that a node gives up a
// body as soon as no site will ask for it. Memory that is used again costs far less than new pages.
// A mistake costs only a read from the store. It does no I/O, and the zero value knows nothing.
type holders struct {
	// listening are the other sites that could ask.
	listening []string
	byID      map[segment.ID]*held
	// unwanted has for each node the bodies that it has not been told to drop yet.
	unwanted map[uint64][]segment.ID
	swept    time.Time
}

type held struct {
	since time.Time
	sites []string
	// node has the body here, unless it is zero.
	node uint64
}

// note says that a site holds a segment, and, unless node is zero, that a node here has stored it and kept its body.
func (h *holders) note(now time.Time, id segment.ID, site string, node uint64) {
	if h.byID == nil {
		h.byID, h.unwanted = map[segment.ID]*held{}, map[uint64][]segment.ID{}
	}
	if now.Sub(h.swept) > bodyLife {
		maps.DeleteFunc(h.byID, func(_ segment.ID, s *held) bool { return now.Sub(s.since) > bodyLife })
		h.swept = now
	}
	s := h.byID[id]
	if s == nil {
		s = &held{since: now}
		h.byID[id] = s
	}
	if !slices.Contains(s.sites, site) {
		s.sites = append(s.sites, site)
	}
	s.node = max(s.node, node)
	if s.node != 0 && !slices.ContainsFunc(h.listening, func(site string) bool { return !slices.Contains(s.sites, site) }) {
		h.unwanted[s.node] = append(h.unwanted[s.node], id)
		delete(h.byID, id)
	}
}

// atHand reports whether a segment was heard of so lately that its body may still be in its holder's memory. In a long night
// most wait for hours, and to ask for one by its ID would only waste a round trip.
func (h *holders) atHand(now time.Time, id segment.ID) bool {
	s := h.byID[id]
	return s != nil && now.Sub(s.since) <= bodyLife
}

// takeUnwanted returns the bodies that a node should now drop.
func (h *holders) takeUnwanted(node uint64) []segment.ID {
	defer delete(h.unwanted, node)
	return h.unwanted[node]
}
