package buckets_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3test"
)

var manyObjects = flag.Int("objects", 100_000, "the size of BenchmarkReads' large bucket")

// The objects share so many bodies, so that a large bucket fits in memory.
const bodies = 1000

func bodyOf(i int) []byte { return fmt.Append(noise(1, 4000), i%bodies) }

// keyOf increases with i, and ends as a hash does.
func keyOf(i int) string { return fmt.Sprintf("data/%08x%016x", i, rand.NewPCG(uint64(i), 0).Uint64()) }

// BenchmarkReads reads random objects and pages through S3, in turn from a small bucket and a large one.
func BenchmarkReads(b *testing.B) {
	_, sites := meshtest.Start(b, meshtest.Options{})
	lead, ctx := sites[0].Lead().Buckets, b.Context()
	refs := make([]content.Ref, bodies)
	var staging sync.WaitGroup
	for i := range refs {
		staging.Go(func() {
			if held, err := lead.Stage(ctx, id, bucket.Place{}, int64(len(bodyOf(i))), bytes.NewReader(bodyOf(i))); err == nil { // or else a read fails
				refs[i] = held.(*content.Held).Ref
				held.Release()
			}
		})
	}
	staging.Wait()
	sizes := []int{10_000, *manyObjects}
	for _, size := range sizes {
		fill(b, lead, bucket.ID{Owner: s3test.Owner, Name: fmt.Sprint(size)}, size, refs)
	}
	b.Logf("the site stores %d bytes", sites[0].Lead().Store.Table.Summary().Bytes)
	client := s3test.Client(s3test.Serve(b, s3.Config{Store: sites[0].Follower().Buckets}), s3test.Owner)
	compare := func(name string, read func(b *testing.B, bucket *string, i int)) {
		b.Run(name, func(b *testing.B) {
			var took [2]time.Duration
			for b.Loop() {
				for i, size := range sizes {
					began := time.Now()
					read(b, new(fmt.Sprint(size)), rand.N(size-bucket.MaxPage))
					took[i] += time.Since(began)
				}
			}
			b.ReportMetric(float64(took[0].Microseconds())/float64(b.N), "small-us")
			b.ReportMetric(float64(took[1].Microseconds())/float64(b.N), "large-us")
			b.ReportMetric(float64(took[1])/float64(took[0]), "ratio")
		})
	}
	compare("get", func(b *testing.B, name *string, i int) {
		out, err := client.GetObject(ctx, &sdk.GetObjectInput{Bucket: name, Key: new(keyOf(i))})
		meshtest.Must(b, err)
		defer out.Body.Close()
		if got, err := io.ReadAll(out.Body); !bytes.Equal(got, bodyOf(i)) {
			b.Fatalf("object %d is wrong: %v", i, err)
		}
	})
	compare("list", func(b *testing.B, name *string, i int) {
		page, err := client.ListObjectsV2(ctx, &sdk.ListObjectsV2Input{Bucket: name, StartAfter: new(keyOf(i))})
		meshtest.Must(b, err)
		if len(page.Contents) != bucket.MaxPage || *page.Contents[bucket.MaxPage-1].Key != keyOf(i+bucket.MaxPage) {
			b.Fatalf("the page after object %d is wrong", i)
		}
	})
}

// fill makes a bucket without the journal, which would take an hour.
func fill(b *testing.B, store *buckets.Store, id bucket.ID, size int, refs []content.Ref) {
	const step = 100_000
	for from := 0; from < size; from += step {
		var writes []tree.Write
		for i := from; i < min(from+step, size); i++ {
			object := bucket.Object{Size: int64(refs[i%bodies].Size), ETag: fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())}
			v := &bucket.Version{Key: keyOf(i), ID: fmt.Sprintf("%016x%016x%x", rand.N(1<<44), 7, rand.N(size)), Null: true, Modified: time.Now(), Object: object}
			writes = append(writes, tree.Write{Number: record.Dot{Log: 7, Seq: uint64(i + 1)}, Add: v, Content: refs[i%bodies]})
		}
		meshtest.Must(b, store.Replace(b.Context(), id, func(ctx context.Context, _ record.ID, state tree.State, nodes tree.Nodes) (buckets.Next, error) {
			next, err := tree.Apply(ctx, nodes, state, writes, nodes.Emit)
			return buckets.Next{State: &next}, err
		}))
	}
}
