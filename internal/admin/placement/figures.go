package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// step is one snapshot of a job, with what its backup added.
type step struct {
	*placedCopy
	cost catalog.Cost
}

// A site's holding is weighed before a change, after it, and with the snapshots of both.
const before, after, both, moments = 0, 1, 2, 3

// holding is what one site has at one moment. Of each job, the oldest snapshot that it has is a base, which counts
// in full. Each later one counts by what has been added since the one before it.
type holding struct {
	added float64
	// The catalog alone gives the bases' size as counted bytes, and for the rest only as plain ones.
	counted, plain float64
}

// add takes those of a job's snapshots that the site has, and returns the base or nil. They come newest first.
func (h *holding) add(job []step, has func(*placedCopy) bool) (base *placedCopy) {
	oldest, between := job[len(job)-1], 0.0
	for _, s := range slices.Backward(job) {
		if between += float64(s.cost.Bytes); !has(s.placedCopy) {
			continue
		}
		switch {
		case base != nil:
			h.added += min(between, max(float64(s.Snapshot.Bytes), float64(s.cost.Bytes)))
		case oldest.cost.First || oldest.Snapshot.Previous.IsZero() && !oldest.Snapshot.Started.IsZero(): // The job's first backup shows how well it compresses.
			h.counted += float64(oldest.cost.Bytes) * float64(s.Snapshot.Bytes+1) / float64(oldest.Snapshot.Bytes+1)
		default:
			h.plain += float64(s.Snapshot.Bytes)
		}
		base, between = cmp.Or(base, s.placedCopy), 0
	}
	return base
}

// flow is the nightly bytes that one site takes and some keep.
type flow struct{ origin, keepers string }

// bases are snapshots that one site can read, and that are bases of the same holdings. in has a 1 for each of those.
type bases struct{ reader, in string }

// moves reports whether a site has them at only one moment.
func (b bases) moves() bool {
	for i := 0; i < len(b.in); i += moments {
		if b.in[i+before] != b.in[i+both] || b.in[i+after] != b.in[i+both] {
			return true
		}
	}
	return false
}

// survey is what the catalog says of a change.
type survey struct {
	sites []api.SiteReport
	// holdings has the moments of each site.
	holdings []holding
	flows    map[flow]float64
	bases    map[bases][]record.ID
	// baseBytes is the plain size of all bases, and movedBytes that of those which move.
	baseBytes, movedBytes float64
}

// survey reads every snapshot's record.
func (s *Service) survey(r kv.Reader, proposed members.Placement, sites []api.SiteReport) *survey {
	v := &survey{sites: sites, holdings: make([]holding, len(sites)*moments), flows: map[flow]float64{}, bases: map[bases][]record.ID{}}
	for name := range s.Catalog.Snapshots.Datasets(r, catalog.DatasetName{}) {
		share, jobs := proposed.Of(name.Host), map[record.Job][]step{}
		for c := range s.copies(r, name, share) {
			if c.Snapshot.Kind != record.KindPoint { // A bucket counts once, by its seals.
				jobs[c.Snapshot.Job()] = append(jobs[c.Snapshot.Job()], step{c, catalog.CostOf(r, &c.Entry)})
			}
		}
		for _, job := range jobs {
			v.addJob(job)
			for _, backup := range lastNight(job) {
				v.flows[flow{backup.Snapshot.Origin, strings.Join(share.Keepers, " ")}] += float64(cmp.Or(backup.cost.WireBytes, backup.cost.Bytes))
			}
		}
	}
	return v
}

func (v *survey) addJob(job []step) {
	in := map[*placedCopy][]byte{}
	for i, site := range v.sites {
		had := func(c *placedCopy) bool { return slices.Contains(c.Sites, site.Name) }
		gets := func(c *placedCopy) bool { return c.stays(site.Name) && (had(c) || c.due && !c.Lost()) }
		for moment, has := range [moments]func(*placedCopy) bool{had, gets, func(c *placedCopy) bool { return had(c) || gets(c) }} {
			if base := v.holdings[i*moments+moment].add(job, has); base != nil {
				if in[base] == nil {
					in[base] = make([]byte, len(v.holdings))
				}
				in[base][i*moments+moment] = 1
			}
		}
	}
	for base, holdings := range in {
		group := bases{in: string(holdings)}
		if i := slices.IndexFunc(v.sites, func(site api.SiteReport) bool { return site.Status != nil && slices.Contains(base.Sites, site.Name) }); i >= 0 {
			group.reader = v.sites[i].Name
		}
		v.bases[group], v.baseBytes = append(v.bases[group], base.ID), v.baseBytes+float64(base.Snapshot.Bytes)
		if group.moves() {
			v.movedBytes += float64(base.Snapshot.Bytes)
		}
	}
}

// sampleBases returns the stored size of the bases of each holding, without what no moving base has.
func (s *Service) sampleBases(ctx context.Context, v *survey) ([]float64, error) {
	sizes := make([]float64, len(v.holdings))
	if v.movedBytes == 0 {
		return sizes, nil
	}
	var sites []members.Member
	s.Group.Look(func(r kv.Reader) { sites = s.Catalog.Mesh.Members(r) }) //nolint:forbidigo // Any member may list a base.
	groups := slices.Collect(maps.Keys(v.bases))
	if slices.ContainsFunc(groups, func(b bases) bool { return b.reader == "" }) {
		return nil, errors.New("no site that answers has some of the snapshots")
	}
	panel := s.Gossip.NewPanel()
	defer panel.Close()
	samples := make([]sample, len(groups))
	asking, ctx := errgroup.WithContext(ctx)
	for _, site := range sites {
		req, places := &sampleRequest{Step: max(v.movedBytes/weighedChunks, v.baseBytes/sampledChunks)}, []int{}
		for i, group := range groups {
			if group.reader == site.Name {
				req.Groups, places = append(req.Groups, sampleGroup{v.bases[group], group.moves()}), append(places, i)
			}
		}
		if len(places) == 0 {
			continue
		}
		asking.Go(func() error {
			found, err := s.samplesAt(ctx, panel, site, req)
			if err != nil || len(*found) != len(places) {
				return fmt.Errorf("site %s did not read its manifests within %v", site.Name, samplePatience)
			}
			for i, place := range places {
				samples[place] = (*found)[i]
			}
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	weights := sample{}
	for _, one := range samples {
		weights.join(one)
	}
	for h := range sizes {
		held := sample{}
		for i, group := range groups {
			if group.in[h] == 1 {
				held.join(samples[i])
			}
		}
		for name := range held {
			sizes[h] += weights[name]
		}
	}
	return sizes, nil
}

// guessBases is sampleBases by the catalog alone. What several hosts share counts only for the first that stored it.
// The plain bytes are taken to compress to what the sites store beyond all that was counted.
func (v *survey) guessBases() (sizes []float64) {
	var stored, plain float64
	for i, site := range v.sites {
		if h := v.holdings[i*moments+before]; site.Status != nil {
			stored, plain = stored+float64(site.Status.Storage.Bytes)-h.counted-h.added, plain+h.plain
		}
	}
	for _, h := range v.holdings {
		sizes = append(sizes, h.counted+h.plain*min(max(stored/max(plain, 1), 0), 1))
	}
	return sizes
}

// addFigures estimates what each site would fetch and drop.
func (s *Service) addFigures(ctx context.Context, v *survey, plan *api.PlacementPlan) {
	sizes, err := s.sampleBases(ctx, v)
	if err != nil {
		sizes = v.guessBases()
		plan.Warnings = append(plan.Warnings, fmt.Sprintf("the figures are rough, and count what hosts share only for the first that stored it, since %v", err))
	}
	links := linksOf(v.sites)
	for i, site := range v.sites {
		at := func(moment int) float64 { return sizes[i*moments+moment] + v.holdings[i*moments+moment].added }
		f := api.PlacementFigures{Site: site.Name, FetchBytes: uint64(max(0, at(both)-at(before))), DropBytes: uint64(max(0, at(both)-at(after)))}
		f.NightlyBytes, f.NightSeconds = links.night(site.Name, v.flows)
		plan.Sites = append(plan.Sites, f)
	}
}

// lastNight returns a job's backups within a night of its newest. Its first is no usual night, and counts only if there is no other.
func lastNight(job []step) []step {
	n := 1
	for n < len(job) && !job[n].cost.First && job[0].Snapshot.Time.Sub(job[n].Snapshot.Time) < api.Night {
		n++
	}
	if job[0].Expired() || job[0].Snapshot.Imported {
		return nil
	}
	return job[:n]
}
