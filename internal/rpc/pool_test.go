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
		p.dial = func(context.Context, string) (*conn, error) {
			if dials.Add(1) == 1 {
				time.Sleep(dialTimeout)
				return nil, context.DeadlineExceeded
			}
			time.Sleep(time.Second)
			near, _ := net.Pipe()
			return plain(near), nil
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

func TestACancelledCallKeepsItsConnectionIfTheReplyComesSoon(t *testing.T) {
	for delay, want := range map[time.Duration]int32{drainTime / 2: 1, 2 * drainTime: 2} {
		synctest.Test(t, func(t *testing.T) {
			var dials atomic.Int32
			p := &pool{dialsAtOnce: nodeDials, idle: map[string][]*pooled{}}
			p.dial = func(context.Context, string) (*conn, error) {
				dials.Add(1)
				near, far := net.Pipe()
				go echoPaths(plain(far), delay)
				return plain(near), nil
			}
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(time.Millisecond, cancel)
			began := time.Now()
			if _, err := p.exchange(ctx, "a", "/first", nil, newRoom); err == nil || time.Since(began) > time.Millisecond {
				t.Errorf("the cancelled call returned %v after %v", err, time.Since(began))
			}
			time.Sleep(2 * delay)
			if reply, err := p.exchange(t.Context(), "a", "/second", nil, newRoom); string(reply) != "/second" || dials.Load() != want {
				t.Errorf("with replies after %v, the next call got %q, %v after %d dials", delay, reply, err, dials.Load())
			}
			time.Sleep(idleTimeout) // The pool is swept.
		})
	}
}

// plain returns a connection without TLS.
func plain(c net.Conn) *conn {
	s := &socket{Conn: c}
	return &conn{Conn: s, socket: s}
}

// echoPaths answers each request with its path, after a delay.
func echoPaths(c *conn, delay time.Duration) {
	for frames := new(frameReader); ; {
		request, err := frames.read(c)
		if err != nil {
			return
		}
		time.Sleep(delay)
		_ = c.writeFrame(replyFrame, "", message{[]byte(request.label)})
	}
}
