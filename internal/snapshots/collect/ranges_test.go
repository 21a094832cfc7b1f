package collect

import (
	"context"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// marked returns the coordinator of a finished mark, and terms that count all packs.
func (s *site) marked() (*coordinator, terms) {
	k, err := s.leader().openSessions(s.tb.Context())
	meshtest.Must(s.tb, err)
	meshtest.Must(s.tb, newMarker(k, new(stopwatch)).mark(s.tb.Context(), func(kv.Reader, uint64) {}))
	return k, terms{Last: k.Store.Table.Summary().Last, Horizon: k.Group.Applied(), Trash: true}
}

func TestTheWorkersWeighAsTheLeaderOfAnOlderSiteDoes(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{nodes: 6})
		file, first := s.original(20)
		for i := range 12 {
			own := fresh(12)
			s.write(own)
			s.backup(own[:i+1])
		}
		s.write(file[:3]) // duplicates
		edited, blocks := storetest.Deltas(t, s.leader().Store, file[:9])
		meshtest.Must(t, s.leader().Store.Writer.Write(t.Context(), blocks))
		s.backup(edited)
		s.forget(first)
		_, err := s.Lead().Expiry.ReleaseNow(t.Context(), true)
		meshtest.Must(t, err)
		k, all := s.marked()
		calls := s.countCalls()
		var results [2][]candidate
		var sums [2]findings
		for i, weigh := range []func(context.Context, terms) (*weighed, error){k.weigh, k.weighAtLeader} {
			found, err := weigh(t.Context(), all)
			meshtest.Must(t, err)
			results[i], err = found.candidates(t.Context(), 0)
			meshtest.Must(t, err)
			slices.SortFunc(results[i], byNumber)
			sums[i] = found.findings
		}
		if !slices.Equal(results[0], results[1]) || sums[0] != sums[1] {
			t.Errorf("the workers found %+v, and the leader %+v", results[0], results[1])
		}
		if !slices.ContainsFunc(results[0], func(c candidate) bool { return c.Growth > 0 }) || calls(doScan.Path) != len(s.Nodes) {
			t.Errorf("after %d scans no pack is claimed by patches: %+v", calls(doScan.Path), results[0])
		}
	})
}

func TestAParcelCountsOnceAndAMalformedOneIsRefused(t *testing.T) {
	r := &packRange{tallies: talliesFor(slices.Values([]packtable.Number{7})), claims: claims{}, taken: map[uint64]bool{}}
	entry := index.Location{Pack: 7}
	entry.Size, entry.Frame.Length = 2*aloneFrom, 1000
	p := &parcel{Serial: 1, Entries: appendEntry(nil, entry, trashed, false), Claims: []claim{{Pack: 7, Now: 5}}}
	var want tally
	want.count(entry, trashed, false)
	for range 2 {
		meshtest.Must(t, r.take(p))
	}
	if *r.of(7) != want || r.claims[7].Now != 5 {
		t.Errorf("got %+v and %+v", r.of(7), r.claims)
	}
	if err := r.take(&parcel{Serial: 2, Entries: p.Entries[:2]}); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("got %v", err)
	}
}

// BenchmarkWeighing weighs 900,000 chunks in packs of 225, on six nodes. All of them are garbage.
func BenchmarkWeighing(b *testing.B) {
	const packs, perPack = 4000, 225
	s := startSite(b, options{nodes: 6})
	var g errgroup.Group
	g.SetLimit(len(s.Nodes))
	for _, n := range s.Nodes {
		g.Go(func() (err error) {
			for i := 0; i < packs/len(s.Nodes) && err == nil; i++ {
				err = s.node(n).Store.Writer.Write(b.Context(), block.Build(storetest.Chunks(seeds.Add(1), perPack, 8)))
			}
			return err
		})
	}
	meshtest.Must(b, g.Wait())
	k, all := s.marked()
	for name, weigh := range map[string]func(context.Context, terms) (*weighed, error){"in ranges": k.weigh, "at the leader": k.weighAtLeader} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				found, err := weigh(b.Context(), all)
				meshtest.Must(b, err)
				_, err = found.candidates(b.Context(), levels/2)
				meshtest.Must(b, err)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(k.Store.Table.Summary().Chunks), "ns/entry")
		})
	}
}
