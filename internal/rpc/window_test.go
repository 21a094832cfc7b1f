package rpc

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACallerHasAsManyRepliesOnItsLineAsThatCarries(t *testing.T) {
	for name, c := range map[string]struct {
		first flow
		more  int
	}{
		"a thin line":     {flow{acked: 50_000}, 0},
		"a quick line":    {flow{acked: 3 << 20}, 3},
		"a frozen reader": {flow{blocked: true}, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var all windows
			var state flow
			reply := func(caller string) *passage {
				return &passage{caller: caller, size: 4 << 20, flow: func() flow { return flow{} }}
			}
			first := &passage{caller: "web", size: 4 << 20, flow: func() flow { return state }}
			if !all.tryEnter(first) {
				t.Fatal("the first reply had to wait")
			}
			time.Sleep(time.Second)
			state = c.first
			more := 0
			for more < 100 && all.tryEnter(reply("web")) {
				more++
			}
			if more != c.more || !all.tryEnter(reply("mail")) {
				t.Errorf("%s took %d more replies, or another caller had to wait", name, more)
			}
			time.AfterFunc(time.Minute, func() { all.leave(first) })
			if c.more == 0 && !all.enter(t.Context(), reply("web")) {
				t.Error("the next reply never left")
			}
		})
	}
}
