package rpc

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
)

func TestRepliesGoInOrderExceptThoseThatYield(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, start := withTurns(t.Context()), make(chan struct{})
		var order []byte
		var wg sync.WaitGroup
		for _, name := range []byte("abcdABC") {
			wg.Go(func() {
				ctx := context.WithValue(conn, yieldKey{}, new(bool))
				if name >= 'a' {
					Yield(ctx)
				}
				done, err := awaitTurn(ctx, yieldBytes/2)
				if err != nil {
					t.Error(err)
					return
				}
				<-start
				order = append(order, name)
				done()
			})
			synctest.Wait()
		}
		close(start)
		if wg.Wait(); string(order[:5]) != "abABC" || len(order) != 7 {
			t.Errorf("the replies went in the order %s", order)
		}
	})
}
