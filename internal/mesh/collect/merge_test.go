package collect

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"meshvault/internal/format/chunk"
	"meshvault/internal/format/record"
	"meshvault/internal/mesh/meshtest"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/packtable"
	"meshvault/internal/site/store"
	"meshvault/internal/site/store/storetest"
)

// scatter stores count chunks in a pack each.
func (s *site) scatter(count int) []chunk.Chunk {
	s.tb.Helper()
	chunks := storetest.Chunks(seeds.Add(1), count, 100)
	for i := range chunks {
		s.write(chunks[i : i+1])
	}
	return chunks
}

// mergeAll has a new leader's merger go over the table, until it has got to the end.
func (s *site) mergeAll() {
	s.tb.Helper()
	s.Eventually("a merge to finish", func() bool {
		m := &merger{Collector: s.leader().Collector}
		m.merge(s.tb.Context(), s.tb.Context(), busyBatch)
		return !m.failed
	})
}

func (s *site) expectNoneCondemned() {
	s.tb.Helper()
	s.Eventually("no pack to be condemned", func() (none bool) {
		s.View(func(r kv.Reader) { none = !unfinished(r) })
		return none
	})
}

func TestAQuietSiteMergesItsSmallPacksByItself(t *testing.T) {
	t.Parallel()
	s := startSite(t, options{})
	file := s.scatter(fewPacks)
	s.Eventually("the merge", func() bool { return s.leader().Store.Summary().Packs < 10 })
	s.Restore(s.backup(file))
	s.expectNoneCondemned()
}

func TestMergingLeavesFullPacksAndThenCopiesNoMore(t *testing.T) {
	t.Parallel()
	s := startSite(t, options{})
	var all []chunk.Chunk
	for range 10 {
		file := storetest.Chunks(seeds.Add(1), 3, 1<<20)
		s.write(file)
		all = append(all, file...)
	}
	s.mergeAll()
	merged := s.leader().Store.Summary()
	if s.mergeAll(); merged.Packs != 2 || s.leader().Store.Summary().Last != merged.Last || s.stored(all) != len(all) {
		t.Errorf("30 MiB became %+v, and then %+v", merged, s.leader().Store.Summary())
	}
}

func TestPacksThatAreSmallOnlyByCompressionAreNotMerged(t *testing.T) {
	t.Parallel()
	s := startSite(t, options{})
	for range 2 {
		var file []chunk.Chunk
		for _, c := range storetest.Chunks(seeds.Add(1), 33, 16) {
			file = append(file, chunk.New(bytes.Repeat(c.Data, 1<<16)))
		}
		s.write(file)
	}
	if s.mergeAll(); s.leader().Store.Summary().Last != 2 {
		t.Errorf("got %+v", s.leader().Store.Summary())
	}
}

func TestMergingKeepsPatchesAndLeavesTheirBases(t *testing.T) {
	t.Parallel()
	s := startSite(t, options{})
	var bases, edited []chunk.Chunk
	for range 3 {
		file, _ := s.original(20)
		bases, edited = append(bases, file[0]), append(edited, s.edit(file)...)
	}
	snap, before := s.backup(edited), s.leader().Store.Summary()
	s.mergeAll()
	s.Restore(snap)
	if after := s.leader().Store.Summary(); after.Packs != 5 || after.Bytes > before.Bytes {
		t.Errorf("three bases, their patches and the manifests were %+v, and are %+v", before, after)
	}
	for _, c := range bases {
		if s.packOf(c.Name).Number > before.Last {
			t.Error("a base was moved")
		}
	}
	s.expectNoneCondemned()
}

func TestMergingSparesTheUploadsOfARunningBackup(t *testing.T) {
	t.Parallel()
	s := startSite(t, options{})
	s.scatter(5)
	defer s.pin(record.ID{})()
	s.scatter(3)
	if s.mergeAll(); s.leader().Store.Summary().Packs != 1+3 {
		t.Errorf("got %+v", s.leader().Store.Summary())
	}
}

func TestWhatHappensDuringAMergeLosesNothing(t *testing.T) {
	t.Parallel()
	for _, at := range []step{stepCondemn, stepCopy, stepDrop} {
		for _, event := range []string{"patches", "collection", "stop", "power cut"} {
			t.Run(string(at)+"/"+event, func(t *testing.T) {
				t.Parallel()
				s := startSite(t, options{})
				file, first := s.original(20)
				snapshots := []*snapshot{first, s.backup(s.scatter(5))}
				edited, blocks := storetest.Deltas(t, s.leader().Store, file)
				p := &pause{at, make(chan struct{}), make(chan struct{})}
				s.pause.Store(p)
				ctx, kill := context.WithCancel(t.Context())
				defer kill()
				stopping, stop := context.WithCancel(ctx)
				defer stop()
				m, ended := &merger{Collector: s.leader().Collector}, make(chan struct{})
				go func() {
					defer close(ended)
					for s.pause.Load() == p && ctx.Err() == nil { // A node may seem down for a moment.
						m.merge(ctx, stopping, busyBatch)
					}
				}()
				<-p.reached
				switch event {
				case "patches":
					meshtest.Must(t, s.leader().Store.Write(t.Context(), blocks))
					snapshots = append(snapshots, s.backup(edited))
				case "collection":
					s.forget(first)
					snapshots = snapshots[1:]
					s.gc()
				case "stop":
					stop()
				case "power cut":
					kill()
					<-ended
					s.Restart(0, 1, 2)
					s.awaitHealth()
				}
				close(p.resume)
				if <-ended; event != "power cut" {
					s.expectNoneCondemned()
				}
				s.Restore(snapshots...)
				s.gc()
				s.expectOnly(snapshots...)
			})
		}
	}
}

func TestAnOperatorsCollectionDoesNotWaitForAMerge(t *testing.T) {
	t.Parallel()
	s := startSite(t, options{})
	p := &pause{stepCopy, make(chan struct{}), make(chan struct{})} // never resumed
	s.pause.Store(p)
	s.scatter(fewPacks)
	<-p.reached
	s.gc()
	s.expectOnly()
}

func TestABusySiteWaitsForManyPacks(t *testing.T) {
	t.Parallel()
	s := startSite(t, options{timing: Timing{Retry: time.Hour, AfterFree: time.Hour, Period: 2 * time.Hour, Quiet: time.Hour}})
	s.scatter(fewPacks)
	now := time.Now()
	m := &merger{Collector: s.leader().Collector, active: now}
	if m.due(now.Add(time.Minute)) != 0 {
		t.Error("a merge is due a minute after a backup")
	}
	s.Eventually("a merge to be due", func() bool { return m.due(now.Add(time.Hour)) == quietBatch })
	if m.failed, m.ended = true, now; m.due(now.Add(time.Hour)) != 0 {
		t.Error("a merge that failed is due again at once")
	}
}

func TestGroupsAreNearlyFullAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var parts []part
		for i, size := range rapid.SliceOf(rapid.IntRange(store.PackSize/100, store.PackSize/2-1)).Draw(t, "sizes") {
			parts = append(parts, part{packtable.Number(i), float64(size) / store.PackSize})
		}
		groups := grouped(parts)
		if all := slices.Concat(groups...); len(all) < len(parts)-1 || !slices.IsSorted(all) {
			t.Fatalf("%d packs became %v", len(parts), groups)
		}
		for i, g := range groups {
			var total float64
			for _, n := range g {
				total += parts[n].fill
			}
			if total > orderFill || total < orderFill-smallFill && i < len(groups)-1 {
				t.Fatalf("group %d fills %v packs", i, total)
			}
		}
	})
}

// BenchmarkMerge merges b.N packs of 0.5 to 4 MiB on six nodes, as a quiet site would.
func BenchmarkMerge(b *testing.B) {
	s := startSite(b, options{nodes: 6, timing: Timing{Retry: time.Hour, AfterFree: time.Hour, Period: 2 * time.Hour, Quiet: time.Hour}})
	for range b.N {
		s.write(storetest.Chunks(seeds.Add(1), 8+rand.IntN(57), 64<<10))
	}
	chunks, m := s.leader().Store, &merger{Collector: s.leader().Collector}
	before := chunks.Summary()
	b.ResetTimer()
	for m.done < before.Last && !m.failed {
		m.merge(b.Context(), b.Context(), quietBatch)
	}
	after := chunks.Summary()
	b.ReportMetric(float64(before.Bytes)/1e6/b.Elapsed().Seconds(), "MB/s")
	b.ReportMetric(float64(before.Bytes/before.Packs)/1e6, "MB/pack-before")
	b.ReportMetric(float64(after.Bytes/after.Packs)/1e6, "MB/pack-after")
	b.ReportMetric(float64(after.DroppedChunks)/float64(before.Chunks), "copies/chunk")
}
