package ingest

import (
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// stampSearch bounds the snapshots that knownStamps looks at. It allows for an image from which so many clones have been made.
const stampSearch = 4096

// knownStamps goes by a dataset's heads, and by the snapshots that it has got since the one which the host's cache describes.
func (in *Service) knownStamps(r kv.Reader, req *api.BeginRequest, heads []record.ID) (known record.KnownStamps) {
	seen, places := map[record.ID]bool{}, map[uint32]int{}
	add := func(e *catalog.Entry) {
		seen[e.ID] = true
		s := e.Snapshot.Stamp
		if known.Salt == 0 && !e.Expired() {
			known.Salt = s.Salt
		}
		switch i, listed := places[s.Line]; {
		case s.IsZero():
		case !listed:
			places[s.Line], known.Latest = len(known.Latest), append(known.Latest, s)
		case s.Mark > known.Latest[i].Mark:
			known.Latest[i] = s
		}
	}
	for e := range in.Catalog.Dataset(r, req.Host, req.Dataset) {
		if add(&e); e.ID == req.Prefer || len(seen) == stampSearch {
			break
		}
	}
	for _, id := range heads {
		if !seen[id] {
			e, _ := in.Catalog.Lookup(r, id)
			add(&e)
		}
	}
	known.Cloned = known.Salt != 0 && catalog.Cloned(slices.Collect(in.Catalog.Dataset(r, req.Host, req.Dataset)))
	return known
}
