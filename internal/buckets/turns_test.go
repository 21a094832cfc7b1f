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
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/wait"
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
	arrived(bucket.Delay{})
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

func TestASlowWriteIsNotRefusedWhileOthersKeepWritingItsKey(t *testing.T) {
	for _, where := range []string{"leader", "follower"} {
		virtual.Run(t, where, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{Versioning: bucket.Enabled})
			s.awaitFormat()
			var others sync.WaitGroup
			ctx, stop := context.WithCancel(t.Context())
			for _, n := range s.Nodes {
				others.Go(func() {
					for wait.Sleep(ctx, buckets.TurnSilence/2) {
						if err := s.arrivePut(s.Parts(n), "k", "quick").finish(); err != nil {
							t.Errorf("a quick write got %v", err)
						}
					}
				})
			}
			slow := s.arrivePut(map[string]*meshtest.Node{"leader": s.Lead(), "follower": s.Follower()}[where], "k", "slow")
			time.Sleep(10 * buckets.TurnSilence)
			if err := slow.finish(); err != nil {
				t.Errorf("the slow write got %v", err)
			}
			stop()
			others.Wait()
			s.has("k", []byte("quick"))
		})
	}
}

func TestAWriteWaitsForOneTurnAtMostOfANodeThatStalls(t *testing.T) {
	const moment = buckets.TurnSilence / 10
	for name, c := range map[string]struct {
		versioning  bucket.Versioning
		key         string
		ended       bool
		silent      bool
		least, most time.Duration
		answer      error
	}{
		"their node is silent":           {bucket.Enabled, "k", false, true, buckets.TurnSilence - 2*moment, buckets.TurnSilence + moment, s3err.Overloaded},
		"they hang, and their node runs": {bucket.Enabled, "k", false, false, buckets.LongestTurn - 2*moment, buckets.LongestTurn + buckets.TurnSilence, s3err.Overloaded},
		"they have failed":               {versioning: bucket.Enabled, key: "k", ended: true, most: moment},
		"they are for another key":       {versioning: bucket.Enabled, key: "l", most: moment},
		"the bucket has no versions":     {key: "k", most: moment},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{Versioning: c.versioning})
			s.awaitFormat()
			s.putAtLeader("k", []byte("first"))
			s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if c.silent && buckets.KeepsTurn(call.Body) {
					return nil
				}
				return handle()
			})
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
