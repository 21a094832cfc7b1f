package rpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsThatPileUpShareConnectionsAndASilentDialHoldsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		p := &pool{dialsAtOnce: nodeDials, idle: map[string][]*pooled{}}
		p.dial = func(context.Context, string, string) (net.Conn, error) {
			if dials.Add(1) == 1 {
				time.Sleep(dialTimeout)
				return nil, context.DeadlineExceeded
			}
			time.Sleep(time.Second)
			conn, _ := net.Pipe()
			return conn, nil
		}
		began := time.Now()
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() {
				c, err := p.connect(t.Context(), "a")
				if err != nil {
					t.Error(err)
					return
				}
				time.Sleep(time.Millisecond)
				p.put("a", c)
			})
		}
		calls.Wait()
		if took := time.Since(began); dials.Load() > 3 || took > dialTurn+2*time.Second {
			t.Errorf("100 calls took %d dials and %v", dials.Load(), took)
		}
		time.Sleep(idleTimeout) // The dials end, and the pool is swept.
	})
}
