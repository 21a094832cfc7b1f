package content_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAnyRangeOfAnyJoinReadsBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, rng := startOne(t), rand.New(rand.NewPCG(1, 1))
		var refs []content.Ref
		var objects [][]byte
		for _, size := range []int{0, 1, 70_000, 300_000, 2 << 20, 2<<20 + 1, 19 << 20} {
			data := append(sample.Text(size, size/2), sample.Noise(size, size-size/2)...)
			ref, _ := s.stage(data)
			s.expect(ref, 0, data)
			refs, objects = append(refs, ref), append(objects, data)
		}
		for range 30 {
			var spans []content.Span
			var data []byte
			for range rng.IntN(4) {
				i := rng.IntN(len(refs))
				from := rng.IntN(len(objects[i]) + 1)
				size := rng.IntN(min(len(objects[i])-from, 1<<20) + 1)
				s.expect(refs[i], from, objects[i][from:][:size])
				spans, data = append(spans, content.Span{Ref: refs[i], Offset: int64(from), Size: int64(size)}), append(data, objects[i][from:][:size]...)
			}
			ref, added := s.released(s.objects.Join(t.Context(), "h", spans...))
			if ref.Size != uint64(len(data)) || added > uint64(len(spans))*4*chunk.MinCut {
				t.Fatalf("%d spans of %d bytes made %d, and added %d", len(spans), len(data), ref.Size, added)
			}
			s.expect(ref, 0, data)
			refs, objects = append(refs, ref), append(objects, data)
		}
		meshtest.Must(t, s.commit(refs...))
		if s.objects.Open(refs[1]).WriteRange(t.Context(), io.Discard, 1, 1) == nil {
			t.Error("a range beyond the end was read")
		}
	})
}

func TestAnObjectHasTheChunksOfAFileAndIsStoredOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, data := startOne(t), sample.Noise(1, 5<<20)
		parts, _ := chunk.Split(data, true)
		file := manifest.NewFileBuilder(nil, func(manifest.Node) error { return nil })
		for _, part := range parts {
			meshtest.Must(t, file.Add(manifest.Extent{Name: chunk.Sum(part), Size: uint64(len(part)), Cut: manifest.CutOf(part)}))
		}
		want, _ := file.Finish()
		if ref, added := s.stage(data); !ref.Equal(want) || added < 5<<20 || s.node.Store.Table.Summary().Packs != 1 {
			t.Errorf("it became %v and not %v, with %d bytes in %d packs", ref, want, added, s.node.Store.Table.Summary().Packs)
		}
		meshtest.Must(t, s.commit(want))
		if _, added := s.stage(data); added != 0 {
			t.Errorf("the same bytes added %d", added)
		}
		if _, added := s.stage(bytes.Repeat(sample.Noise(2, 1<<20), 12)); added > 3<<19 {
			t.Errorf("one MiB, repeated, added %d bytes", added)
		}
	})
}

func TestSmallObjectsSharePacks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startOne(t)
		var clients sync.WaitGroup
		for i := range 500 {
			clients.Go(func() { s.stage(sample.Noise(i, 1000)) })
		}
		clients.Wait()
		if packs := s.node.Store.Table.Summary().Packs; packs > 100 {
			t.Errorf("500 objects took %d packs", packs)
		}
	})
}

func TestAShortStreamAndAFullSiteAreRefused(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, meshtest.Options{Capacity: 24 << 20})
		s := sites[0]
		for range 200 { // They would use up the node's memory, if each kept its window.
			if _, _, err := s.objects.Stage(t.Context(), content.Source{Size: 3 << 20, Data: bytes.NewReader([]byte("short"))}); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatalf("a short stream gave %v", err)
			}
		}
		if _, _, err := s.objects.Stage(t.Context(), content.Source{Size: 5 << 30, Data: rand.NewChaCha8([32]byte{})}); !errors.Is(err, s3err.Full) {
			t.Errorf("a full site gave %v", err)
		}
	})
}

func TestACommitNeverRestsOnACondemnedPack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, data := startOne(t), sample.Noise(1, 1<<20)
		ref, _ := s.stage(data)
		var last gate.Claim
		condemn := sync.OnceFunc(func() {
			_, err := s.Lead().Store.Reclaimer.Condemn(t.Context(), []packtable.Number{1})
			meshtest.Must(t, err)
		})
		meshtest.Must(t, s.objects.Commit(t.Context(), "h", []gate.File{{Content: ref}}, gate.Entry{}, func(c gate.Claim) error {
			condemn()
			last = c
			return s.propose(c)
		}))
		if len(last.Use.Packs) == 0 || last.Use.Packs[0] == 1 {
			t.Errorf("the log took a claim on packs %v", last.Use.Packs)
		}
	})
}

func TestACommitNeedsEveryChunk(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startOne(t)
		whole, _ := s.stage(sample.Noise(1, 1<<20))
		absent := content.Ref{Size: 1, Extents: []manifest.Extent{{Name: chunk.Sum([]byte("x")), Size: 1}}}
		joined, _ := s.released(s.objects.Join(t.Context(), "h", content.Span{Ref: whole, Size: 1 << 20}, content.Span{Ref: absent, Size: 1}))
		for _, ref := range []content.Ref{absent, joined, {Size: 1 << 20, Tree: chunk.Sum([]byte("y"))}} {
			if s.commit(whole, ref) == nil {
				t.Errorf("%v was committed", ref)
			}
		}
	})
}

func TestWritesGoOnWithANodeDown(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, data := startOne(t), sample.Noise(1, 2<<20)
		s.stage(data[:1<<20])
		s.Kill(2)
		ref, _ := s.stage(data)
		s.Eventually("the commit", func() bool { return s.commit(ref) == nil })
		s.Restart(2)
		s.Settle()
		s.Kill(1)
		s.expect(ref, 0, data)
	})
}

func TestALoneSiteStoresAgainWhatHasRotted(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, data := startOne(t), sample.Noise(1, 1<<20)
		ref, _ := s.stage(data)
		meshtest.Must(t, s.commit(ref))
		s.rot(1)
		s.stage(data)
		s.Eventually("the commit", func() bool { return s.commit(ref) == nil })
		s.expect(ref, 0, data)
	})
}

// rot flips the same bit in every copy of a pack.
func (s *site) rot(pack packtable.Number) {
	time.Sleep(time.Second) // for the last shard
	p := s.node.Store.Table.Pack(pack)
	for i, shard := range p.Shards {
		for _, n := range s.Nodes {
			if keeper := s.Parts(n).Store.Keeper; n.Group.Self().ID == shard.Node {
				storetest.Editor(s.t, keeper.Shards, p, i)(keeper.FS, func(data []byte) { data[200_000] ^= 1 })
			}
		}
	}
}

func TestPinsFollowTheRequestsAtLittleCost(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startOne(t)
		pinsBefore := func(at uint64) (count int) {
			s.node.Group.Look(func(r kv.Reader) {
				for _, p := range pin.All(r) {
					if p.Since <= at {
						count++
					}
				}
			})
			return count
		}
		held := s.objects.Open(content.Ref{})
		overlap := func(d time.Duration) { // Some request is always running.
			for range 1000 {
				next := s.objects.Open(content.Ref{})
				held.Release()
				held = next
				time.Sleep(d / 1000)
			}
		}
		long := s.objects.Open(content.Ref{})
		overlap(5 * time.Second)
		at := s.node.Group.Applied()
		if overlap(2 * pin.Lease); pinsBefore(at) != 1 || s.node.Group.Applied()-at > 100 {
			t.Errorf("one long request has %d pins, and 1,000 short ones took %d entries", pinsBefore(at), s.node.Group.Applied()-at)
		}
		long.Release()
		if overlap(2 * time.Second); pinsBefore(at) != 0 {
			t.Error("a pin outlasts its requests")
		}
		s.node.Group.Look(func(r kv.Reader) {
			if len(pin.Traces(r)) > 0 {
				t.Error("pins have left traces, which keep collection away")
			}
		})
	})
}
