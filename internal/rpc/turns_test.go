package rpc

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
)

// sendAll returns the order in which replies go, when all wait behind the first.
// Those in lower case yield. All have one size, but for those from 'w' on, which have a 27th of it.
// A '-' is given up while it waits.
func sendAll(t *testing.T, names string) string {
	t.Helper()
	conn, start := withTurns(t.Context(), func() {}), make(chan struct{})
	var order []byte
	var wg sync.WaitGroup
	for _, name := range []byte(names) {
		ctx, cancel := context.WithCancel(context.WithValue(conn, yieldKey{}, new(name >= 'a')))
		defer cancel()
		size := int64(27)
		if name >= 'w' {
			size = 1
		}
		wg.Go(func() {
			if done, err := awaitTurn(ctx, size); err == nil {
				<-start
				order = append(order, name)
				done()
			}
		})
		if synctest.Wait(); name == '-' {
			cancel()
			synctest.Wait()
		}
	}
	if idle := Idle(conn); idle != (names == strings.ToLower(names)) {
		t.Errorf("behind %s, a reply that doesn't yield found the connection idle: %v", names, idle)
	}
	if Idle(context.WithValue(conn, yieldKey{}, new(true))) {
		t.Errorf("behind %s, a reply that yields found the connection idle", names)
	}
	close(start)
	if wg.Wait(); !Idle(conn) {
		t.Error("the connection is not idle after all have gone")
	}
	return string(order)
}

func TestRepliesGoInOrderButThoseThatYieldGetOnlyATenth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for names, want := range map[string]string{
			"abcdABC":                  "aABCbcd",
			"AabcBCDEFGHIJKLMNOPQRSTU": "ABCDEFGHIJaKLMNOPQRSbTUc",
			"AwxyzBCD":                 "ABwxyCzD",
			"abc":                      "abc",
			"Aa-B":                     "ABa",
		} {
			if order := sendAll(t, names); order != want {
				t.Errorf("%s went in the order %s", names, order)
			}
		}
	})
}
