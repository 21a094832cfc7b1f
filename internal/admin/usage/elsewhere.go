package usage

import (
	"context"
	"math"
	"slices"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// A site that lacks some of a host's snapshots is sent what the mesh already has, and
// would have fetched anyway. So it asks the other sites before it holds that against a quota.
var holdsMethod = rpc.Method[[]chunk.Name, []bool]{Path: "/usage/holds", Allow: rpc.MeshNodes}

func (s *Service) holds(ctx context.Context, names *[]chunk.Name) (*[]bool, error) {
	if !s.Group.KeepsUp() || s.Group.CatchUp(ctx) != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "the node is catching up with site %s", s.Catalog.Site)
	}
	presence, err := s.Have(ctx, *names, 0)
	held := make([]bool, len(presence))
	for i, p := range presence {
		held[i] = p.State != store.Absent
	}
	return &held, err
}

// arrears is what a site lacks of a host's snapshots.
type arrears struct {
	// sites have some of the snapshots.
	sites     []string
	snapshots []catalog.Entry
	stage     rebuild.Stage
}

// unheard returns the size of one full backup of each job, by its largest snapshot that no site which has answered has.
// Unless the site is rebuilding, only those count that it is not meant to have.
func (a *arrears) unheard(answers map[string]*[]bool) (bytes uint64) {
	type job struct {
		dataset string
		record.Job
	}
	largest := map[job]uint64{}
	for _, e := range a.snapshots {
		heard := slices.ContainsFunc(e.Sites, func(site string) bool { return answers[site] != nil })
		if !heard && (a.stage != rebuild.Whole || e.State == catalog.StateElsewhere) {
			of := job{e.Snapshot.Dataset, e.Snapshot.Job()}
			largest[of] = max(largest[of], e.Snapshot.Bytes)
		}
	}
	for _, size := range largest {
		bytes += min(size, math.MaxUint64-bytes)
	}
	return bytes
}

func (s *Service) arrears(host string) (a arrears) {
	s.Group.Look(func(r kv.Reader) {
		a.stage = rebuild.StatusOf(s.Catalog.Mesh, r).Stage
		if counts := s.Catalog.Snapshots.Counts(r); a.stage == rebuild.Whole && counts.Pending+counts.Elsewhere == 0 || loadQuotas(r).of(host) == nil {
			return
		}
		for e := range s.Catalog.Snapshots.Dataset(r, host, "") {
			if (e.Pending() || e.State == catalog.StateElsewhere) && len(e.Sites) > 0 {
				a.sites, a.snapshots = append(a.sites, e.Sites...), append(a.snapshots, e)
			}
		}
		if a.stage == rebuild.Replaying { // It has yet to hear of them all.
			a.sites = s.Catalog.Mesh.Keepers(r, host)
		}
	})
	return a
}

// Answers are what other sites have said of an upload's chunks.
type Answers struct {
	// behind says that the site lacks snapshots of the host, and held has the chunks that a site with one of them has.
	behind bool
	held   map[chunk.Name]bool
	// presume is for Upload.Presume.
	presume uint64
}

// AskElsewhere may wait for other sites, so its caller must hold no memory that others wait for. See rpc.Aside.
//
// If no holder of a snapshot can say, a site that is rebuilding, or that does not keep the host, presumes that the host has not changed.
// One that only lags does not, since a host can choose its site, and the size that it reports.
func (s *Service) AskElsewhere(ctx context.Context, host string, names []chunk.Name) *Answers {
	if host == "" {
		return &Answers{}
	}
	owed := s.arrears(host)
	all := &Answers{behind: len(owed.sites) > 0}
	if !all.behind || len(names) == 0 {
		return all
	}
	var answers map[string]*[]bool
	rpc.Aside(ctx, func() {
		answers = gossip.Poll(ctx, s.panel, func(site string) bool { return slices.Contains(owed.sites, site) }, holdsMethod, &names)
	})
	all.held = map[chunk.Name]bool{}
	for _, answer := range answers {
		for i := range min(len(*answer), len(names)) {
			all.held[names[i]] = all.held[names[i]] || (*answer)[i]
		}
	}
	all.presume = owed.unheard(answers)
	return all
}

// discount notes how much of an upload is not new to the mesh.
func (s *Service) discount(ctx context.Context, u *Upload) {
	if u.Asked == nil {
		u.Asked = s.AskElsewhere(ctx, u.Host, block.Names(u.Lacking))
	}
	u.Behind = u.Asked.behind
	if len(u.Lacking) > 0 {
		u.Elsewhere, u.Presume = min(encodedPart(u.Lacking, u.Asked.held), u.Added), u.Asked.presume
	}
}

// encodedPart returns the share of the blocks' encoded size that falls to the chosen chunks.
func encodedPart(blocks []block.Block, chosen map[chunk.Name]bool) (bytes uint64) {
	for _, b := range blocks {
		var plain uint64
		for _, c := range b.Chunks {
			if chosen[c.Name] {
				plain += uint64(len(c.Data))
			}
		}
		bytes += uint64(len(b.Encoded)) * plain / uint64(max(b.Size(), 1))
	}
	return bytes
}
