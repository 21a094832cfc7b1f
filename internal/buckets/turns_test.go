package buckets_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/test/virtual"
)

// arrivedPut is a PUT that has arrived at a node. finish makes it, and end ends its request.
type arrivedPut struct {
	finish func() error
	end    func()
}

func (s site) arrivePut(n *meshtest.Node, key, text string) arrivedPut {
	ctx, end := context.WithCancel(s.t.Context())
	ctx, arrived := n.Buckets.Expect(ctx, id, key)
	arrived()
	return arrivedPut{end: end, finish: func() error {
		defer end()
		size := int64(len(text))
		staged, err := n.Buckets.Stage(ctx, id, bucket.Place{}, size, bytes.NewReader([]byte(text)))
		if err != nil {
			return err
		}
		defer staged.Release()
		results, err := n.Buckets.Apply(ctx, id, bucket.Put{Key: key, Object: bucket.Object{Size: size}, Data: bucket.Span{Content: staged, Size: size}})
		if err != nil {
			return err
		}
		return results[0].Err
	}}
}

func TestNoneOfManyWritersOfOneKeyIsRefused(t *testing.T) {
	const writers, each = 24, 10
	for versioning, objects := range map[bucket.Versioning]int64{"": 1, bucket.Enabled: writers * each} {
		virtual.Run(t, "versioning "+string(versioning), func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{Versioning: versioning})
			s.awaitFormat()
			var all sync.WaitGroup
			for w := range writers {
				all.Go(func() {
					for i := range each {
						put := s.arrivePut(s.Parts(s.Nodes[w%len(s.Nodes)]), "k", fmt.Sprint(w, "-", i))
						time.Sleep(time.Duration((w+i)%5) * time.Millisecond) // Some bytes take longer to store.
						if err := put.finish(); err != nil {
							t.Error(err)
						}
					}
				})
			}
			all.Wait()
			s.awaitSeal()
			if got, err := s.get(s.Lead(), "k"); !bytes.HasSuffix(got, []byte("-9")) || s.head().State.Totals.Objects != objects {
				t.Errorf("the key has %q (%v), and the bucket %+v", got, err, s.head().State.Totals)
			}
		})
	}
}

func TestAWriteWaitsForOneTurnAtMostOfANodeThatStalls(t *testing.T) {
	const moment = buckets.LongestTurn / 10
	for name, c := range map[string]struct {
		versioning  bucket.Versioning
		key         string
		ended       bool
		least, most time.Duration
		answer      error
	}{
		"they stall":                 {bucket.Enabled, "k", false, buckets.LongestTurn - 2*moment, buckets.LongestTurn + moment, s3err.Overloaded},
		"they have failed":           {versioning: bucket.Enabled, key: "k", ended: true, most: moment},
		"they are for another key":   {versioning: bucket.Enabled, key: "l", most: moment},
		"the bucket has no versions": {key: "k", most: moment},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{Versioning: c.versioning})
			s.awaitFormat()
			s.putAtLeader("k", []byte("first"))
			earlier, follower := make([]arrivedPut, 5), s.Follower()
			for i := range earlier {
				if earlier[i] = s.arrivePut(follower, c.key, "late"); c.ended {
					earlier[i].end()
				}
			}
			time.Sleep(moment)
			began := time.Now()
			s.must(s.arrivePut(s.Lead(), "k", "later").finish())
			if took := time.Since(began); took < c.least || took > c.most {
				t.Errorf("the later write took %v", took)
			}
			if !c.ended {
				var all sync.WaitGroup
				for _, put := range earlier {
					all.Go(func() {
						if err := put.finish(); !errors.Is(err, c.answer) {
							t.Errorf("an earlier write got %v", err)
						}
					})
				}
				all.Wait()
			}
			s.has("k", []byte("later"))
		})
	}
}
