package shard

import "testing"

func TestShardsShareARunUntilItIsFullOrWritten(t *testing.T) {
	var g gatherer
	half := &record{parts: [][]byte{make([]byte, runSize/2)}}
	run, opens, _ := g.join(half)
	if same, again, _ := g.join(half); !opens || again || same != run || len(run.records) != 2 {
		t.Fatal("two halves don't share a run")
	}
	next, opens, _ := g.join(half)
	if !opens || !run.full.Load() {
		t.Fatal("a full run takes more")
	}
	if g.end(run); g.open != next {
		t.Fatal("writing one run closed the next")
	}
	g.end(next)
	if _, opens, _ := g.join(half); !opens || len(next.records) != 1 {
		t.Error("a record joined a run that is being written")
	}
}
