package buckets_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAnObjectPaysOnceWhicheverUploadStoredItsBytes(t *testing.T) {
	for name, stalls := range map[string]bool{"its own": false, "one that has stalled": true} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{})
			meshtest.Ask(s.Site, api.SetQuota, api.Quota{Name: "small", Hosts: []string{id.Owner}, NightlyBytes: 14 << 20})
			var stalled sync.WaitGroup
			defer stalled.Wait()
			confirmed := 0
			for seed := range byte(5) {
				data := noise(seed, 4<<20)
				if stalls {
					body, client := io.Pipe()
					defer client.Close()
					stalled.Go(func() {
						_, _ = s.Lead().Buckets.Stage(t.Context(), id, bucket.Place{}, int64(len(data))+1, body)
						body.Close()
					})
					_, _ = client.Write(data)    // The quota refuses the later ones.
					time.Sleep(40 * time.Second) // Its pack is written by then.
				}
				if _, err := s.tryPut(fmt.Sprint(seed), data); err == nil {
					confirmed++
				} else if !errors.Is(err, s3err.Full) {
					t.Fatal(err)
				}
			}
			if confirmed != 3 {
				t.Errorf("%d objects were confirmed, where 3 fit", confirmed)
			}
		})
	}
}

func TestAnUploadCountsOnceBesideWritesThatCompress(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		meshtest.Ask(s.Site, api.SetQuota, api.Quota{Name: "small", Hosts: []string{id.Owner}, NightlyBytes: 14 << 20})
		data := noise(1, 10<<20)
		body, client := io.Pipe()
		staged := make(chan error, 1)
		go func() {
			content, err := s.Lead().Buckets.Stage(t.Context(), id, bucket.Place{}, int64(len(data)), body)
			if body.Close(); err == nil {
				content.Release()
			}
			staged <- err
		}()
		_, _ = client.Write(data[1:])
		time.Sleep(time.Second)
		_, err := s.tryPut("zeros", make([]byte, 6<<20))
		meshtest.Must(t, err)
		_, _ = client.Write(data[:1])
		client.Close()
		meshtest.Must(t, <-staged)
	})
}

func TestAHostAtItsQuotaCanWriteResticsLocksAndLittleElse(t *testing.T) {
	const quota, size = 1 << 20, 200
	for name, used := range map[string]int{"beyond it": 2 * quota, "just under it": quota - 20_000} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{})
			s.put("pack", noise(0, used))
			meshtest.Ask(s.Site, api.SetQuota, api.Quota{Name: "lowered", Hosts: []string{id.Owner}, NightlyBytes: quota})
			put := func(folder string, n int) error {
				at, node := bucket.Place{Key: fmt.Sprintf("%s/%064x", folder, n)}, s.Follower()
				staged, err := node.Buckets.Stage(t.Context(), id, at, size, bytes.NewReader(noise(byte(n), size)))
				if err == nil {
					defer staged.Release()
					_, err = s.try(node, bucket.Put{Key: at.Key, Object: bucket.Object{Size: size}, Data: bucket.Span{Content: staged, Size: size}})
				}
				return err
			}
			small := 0
			for used < quota && small < 1000 && put("data", small) == nil {
				small++
			}
			if err := put("data", small); !errors.Is(err, s3err.Full) {
				t.Errorf("another small object got %v", err)
			}
			locks := 0
			for locks < 1000 && put("locks", locks) == nil {
				locks++
			}
			if locks < 50 || locks*size > quota/16 {
				t.Errorf("it could write %d locks", locks)
			}
			if _, err := s.try(s.Follower(), bucket.Put{Key: fmt.Sprintf("locks/%064x", locks), Object: bucket.Object{Headers: map[string]string{"a": strings.Repeat("a", 1000)}}}); !errors.Is(err, s3err.Full) {
				t.Errorf("a lock with no body got %v", err)
			}
		})
	}
}

// putAtOnce uploads some objects together, at all nodes, and returns how many are confirmed.
func (s site) putAtOnce(objects ...[]byte) (confirmed int) {
	outcomes := make(chan error)
	for i, data := range objects {
		go func() {
			staged, err := s.Parts(s.Nodes[i%len(s.Nodes)]).Buckets.Stage(s.t.Context(), id, bucket.Place{}, int64(len(data)), bytes.NewReader(data))
			if err == nil {
				staged.Release()
			}
			outcomes <- err
		}()
	}
	for range objects {
		if err := <-outcomes; err == nil {
			confirmed++
		} else if !errors.Is(err, s3err.Full) {
			s.t.Error(err)
		}
	}
	return confirmed
}

func TestTheSameBytesAtOncePayOnce(t *testing.T) {
	for name, size := range map[string]int{"one window": 1 << 20, "several": 5 << 20} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{})
			s.awaitFormat()
			meshtest.Ask(s.Site, api.SetQuota, api.Quota{Name: "small", Hosts: []string{id.Owner}, NightlyBytes: uint64(size) * 7 / 2})
			time.Sleep(time.Second)
			s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if call.Path == "/store/put" { // No upload finds another's chunks stored.
					time.Sleep(time.Second)
				}
				return handle()
			})
			if got := s.putAtOnce(slices.Repeat([][]byte{noise(1, size)}, 6)...); got != 6 {
				t.Errorf("%d of 6 copies were confirmed", got)
			}
			if got := s.putAtOnce(noise(2, size)) + s.putAtOnce(noise(3, size)) + s.putAtOnce(noise(4, size)); got != 2 {
				t.Errorf("%d more objects were confirmed, where 2 fit", got)
			}
		})
	}
}
