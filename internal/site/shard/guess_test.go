package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/format/pack"
)

// withNeighbours returns a node whose spindle has some small shards side by side, and whose flash has none of them.
func withNeighbours(t *testing.T) (n *node, names []Name) {
	n = startTiered(t)
	for i := range 20 {
		names = append(names, n.put(50_000+777*i))
	}
	check(t, n.settle())
	n.flood()
	return n, names
}

func (n *node) spindleOf(name Name) *disk {
	return n.volumes.diskOf(must(n.volumes.locations.find(name))(n.t).Home)
}

// fallBehind fills a queue with requests that have been given up, which stay until it next serves one.
func fallBehind(q *queue) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	for q.occupied() {
		time.Sleep(time.Millisecond)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for range longQueue {
		q.waiting = append(q.waiting, &request{ctx: ctx})
	}
}

// readsToRestore returns what part of each shard costs the spindle, beginning in their middle.
func (n *node) readsToRestore(names []Name) int {
	for i := range names {
		n.expectRanges(names[(i+len(names)/2)%len(names)], pack.Range{Offset: 100, Length: 40_000})
	}
	return n.did(errorfs.OpFileReadAt)
}

func TestASpindleThatIsBehindReadsNeighboursTogether(t *testing.T) {
	n, names := withNeighbours(t)
	d := n.spindleOf(names[0])
	fallBehind(&d.queue)
	expect(t, "reads", n.readsToRestore(names), 1)
	expect(t, "debt once the guesses have come true", d.debts.small.bytes, 0)
}

func TestASpindleThatKeepsUpMakesNoGuess(t *testing.T) {
	n, names := withNeighbours(t)
	expect(t, "reads", n.readsToRestore(names), len(names))
}

func TestAnExactReadMakesNoGuess(t *testing.T) {
	n, names := withNeighbours(t)
	fallBehind(&n.spindleOf(names[0]).queue)
	expect(t, "the bytes are right", n.readsExactly(names[0], pack.Range{Offset: 100, Length: 1000}), true)
	expect(t, "bytes read", int(n.windowBytes()), len(n.held[names[0]]))
}

func TestWrongGuessesEndTheGuessing(t *testing.T) {
	n, names := withNeighbours(t)
	d := n.spindleOf(names[0])
	fallBehind(&d.queue)
	n.readsToRestore(names[:1])
	if owed, guessed := d.debts.small.bytes, int64(n.windowBytes())-50_000; guessed == 0 || owed < guessed {
		t.Fatalf("the debt for %d guessed bytes is %d", guessed, owed)
	}
	n.forgetWindows()
	expect(t, "reads of guesses that have gone to flash", n.readsToRestore(names[:2]), 0)

	n.flood()
	d.debts.small = debt{bytes: 1000 * mostDebt, since: time.Now()}
	fallBehind(&d.queue)
	expect(t, "reads", n.readsToRestore(names), len(names))
}

// mostDebt is the bound while memory is plentiful.
const mostDebt = 96 << 20

func TestDebtIsForgivenSlowlyAndNothingIsSavedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d debt
		d.add(-mostDebt)
		expect(t, "debt", d.add(mostDebt), mostDebt)
		time.Sleep(10 * time.Second)
		expect(t, "debt", d.add(0), mostDebt-10*forgivenRate)
	})
}
