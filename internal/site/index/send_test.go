package index

import "testing"

func TestUpdatesShareACallAndAreBounded(t *testing.T) {
	var o outbox
	update := make([]byte, maxWaitingBytes/10+1)
	if !o.add(1, update) || len(o.take(1).Sizes) != 1 {
		t.Fatal("the first update did not leave at once")
	}
	for range 100 {
		if o.add(1, update) {
			t.Fatal("a second call began beside the first")
		}
	}
	if !o.add(2, update) {
		t.Error("one node's call held up another's")
	}
	if got := len(o.take(1).Sizes); got != 10 {
		t.Errorf("the next call has %d updates, want the 10 that reach the bound", got)
	}
	if o.take(1) != nil || !o.add(1, update) {
		t.Error("nobody sends an update that comes after the last call")
	}
}
