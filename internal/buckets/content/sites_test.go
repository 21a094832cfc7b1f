package content_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/virtual"
)

const partSize = 1 << 20

// repository is a bucket to which a test writes, and which it seals, by hand.
type repository struct {
	*site
	state  tree.State
	head   meshtest.Snapshot
	writes uint64
}

var backups = bucket.ID{Owner: "h", Name: "backups"}

func (r *repository) source(key string) content.Source {
	return content.Source{Bucket: backups, At: bucket.Place{Key: key}, Sealed: r.state}
}

// put writes an object, in parts if it is large.
func (r *repository) put(key string, data []byte) (ref content.Ref, added uint64) {
	var spans []content.Span
	for part := range slices.Chunk(data, partSize) {
		src := r.source(key)
		if len(data) > partSize {
			src.At.Part = len(spans) + 1
		}
		ref, more := r.stageAs(src, part)
		spans, added = append(spans, content.Span{Ref: ref, Size: int64(len(part))}), added+more
	}
	ref, _ = r.released(r.objects.Join(r.t.Context(), "h", spans...))
	r.seal(ref, key)
	return ref, added
}

func (r *repository) seal(ref content.Ref, keys ...string) {
	var writes []tree.Write
	for _, key := range keys {
		r.writes++
		w := tree.Write{Number: record.Dot{Log: 1, Seq: r.writes}, Content: ref}
		if w.Add = (&bucket.Version{Key: key, ID: "v", Object: bucket.Object{Size: int64(ref.Size)}}); r.writes == 1 {
			w.Create, w.Settings = time.Now(), &bucket.Settings{}
		}
		writes = append(writes, w)
	}
	nodes := chunk.Map{}
	state, err := tree.Apply(r.t.Context(), r.node.Store.Lenient.Nodes(), r.state, writes, func(n manifest.Node) error { nodes.Add(n.Data); return nil })
	meshtest.Must(r.t, err)
	seal := state.Seal(backups)
	seal.Key, seal.Time, r.state = record.NewKey(), time.Now(), state
	proof := r.Prove(r.Upload(&meshtest.Snapshot{Root: state.Root, Chunks: nodes}), r.head.ID)
	r.head.ID, err = r.Lead().Commit(r.t.Context(), seal, proof, record.Added{})
	meshtest.Must(r.t, err)
}

func (s *site) received() (total int64) {
	report, err := s.Lead().Replicator.Report(s.t.Context())
	meshtest.Must(s.t, err)
	for _, l := range report.Links {
		total += l.ReceivedBytes
	}
	return total
}

func TestTonightsObjectIsADeltaOnLastNights(t *testing.T) {
	for _, c := range []struct {
		size int
		cut  bool
	}{{partSize, false}, {partSize, true}, {6 * partSize, false}, {6 * partSize, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				m, sites := start(t, meshtest.Options{Sites: 2})
				a, b, data := &repository{site: sites[0]}, sites[1], sample.Text(1, c.size)
				_, whole := a.put("base/20270107T020003/data.tar", data)
				var between []string // These keep the two nights' objects in leaves that are far apart.
				for i := range 2000 {
					between = append(between, fmt.Sprint("base/20270107T020003/empty/", i))
				}
				a.seal(content.Ref{}, between...)
				b.AwaitListed(&a.head, 2)
				if c.cut {
					m.Cut(a.Site.Site, b.Site.Site)
				}
				for i := 1000; i < len(data); i += 30_000 {
					copy(data[i:], "edit")
				}
				before := b.received()
				ref, added := a.put("base/20270108T020011/data.tar", data)
				time.Sleep(time.Minute) // The offers lapse.
				m.Heal()
				b.AwaitListed(&a.head, 2)
				b.expect(ref, 0, data)
				if moved := uint64(b.received() - before); added > whole/10 || moved > whole/10 {
					t.Errorf("the first night added %d bytes; the second added %d, and sent %d", whole, added, moved)
				}
			})
		})
	}
}

func TestObjectsFindTheirBasesByContent(t *testing.T) {
	table := func(seed int) []byte { return fmt.Appendf(nil, "%x", sample.Noise(seed, partSize/2)) }
	gzipped := func(data []byte) []byte {
		var b bytes.Buffer
		w := gzip.NewWriter(&b)
		_, _ = w.Write(data)
		_ = w.Close()
		return b.Bytes()
	}
	pages := slices.Collect(slices.Chunk(table(1), 8<<10))
	slices.Reverse(pages)
	for key, data := range map[string][]byte{
		"wal/000000010000000000000007": slices.Concat(pages...),
		"sent/for the board.gz":        gzipped(append([]byte("final"), table(3)...)),
	} {
		virtual.Run(t, key, func(t *testing.T) {
			m, sites := start(t, meshtest.Options{Sites: 2})
			a, b := &repository{site: sites[0]}, sites[1]
			a.put("base/20270107T020003/16384", table(1))
			for i, name := range []string{"crew", "fleet", "ports"} {
				a.put("office/"+name+".gz", gzipped(table(2+i)))
			}
			b.AwaitListed(&a.head, 2)
			m.Cut(a.Site.Site, b.Site.Site)
			a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if call.Path == "/v1/mesh/segment" { // As if the links had a queue.
					reflect.ValueOf(call.Body).Elem().FieldByName("Effort").Set(reflect.ValueOf(segment.Open | segment.Strong))
				}
				return handle()
			})
			before := b.received()
			ref, _ := a.put(key, data)
			time.Sleep(time.Minute) // The offers lapse.
			m.Heal()
			b.AwaitListed(&a.head, 2)
			b.expect(ref, 0, data)
			if moved := b.received() - before; moved > partSize/20 {
				t.Errorf("%d bytes crossed the link", moved)
			}
		})
	}
}

func TestAnObjectCrossesWhileItIsWritten(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, meshtest.Options{Sites: 2})
		a, b, data := sites[0], sites[1], sample.Noise(1, 8<<20)
		rest, client := io.Pipe()
		defer client.Close()
		go func() {
			_, _, _ = a.objects.Stage(t.Context(), content.Source{Size: 1 << 30, Data: io.MultiReader(bytes.NewReader(data), rest)})
		}()
		b.Eventually("the object's start to arrive", func() bool { return b.received() > 4<<20 })
	})
}

func TestABaseThatNoOtherSiteListsIsCheckedForRot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := start(t, meshtest.Options{Sites: 2, Idle: []string{"repair"}})
		a, data := &repository{site: sites[0]}, sample.Noise(1, partSize)
		sites[1].Intercept(meshtest.Refuse("/v1/replicate/settle"))
		ref, _ := a.put("dump", data)
		a.rot(1)
		a.stageAs(a.source("dump"), data)
		a.expect(ref, 0, data)
	})
}
