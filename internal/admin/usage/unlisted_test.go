package usage

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/site/follow/followtest"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

func TestTheBookReadsOnlyTheAccountsThatHaveChanged(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	founders := []record.Site{{Name: "a", Nodes: []string{"a:1"}, Key: []byte(key[32:])}}
	c, state := catalog.New(members.Mesh{Site: "a", Founders: founders}, key, pin.Holds), followtest.New()
	c.Log.Open(state, [16]byte{1})
	members.Introduce(c.Log, state, founders)
	l := newBook(t.Context(), Config{Gossip: new(gossip.Gossip), Catalog: c}, nil, new(Fleet))
	expect := func(when string, want ...string) {
		t.Helper()
		state.Feed()
		state.Reads.Store(0)
		if open := slices.Sorted(maps.Keys(l.sumUp(state, l.copyTouched()))); !slices.Equal(open, want) || state.Reads.Load() > 10 {
			t.Fatalf("%s, %d reads find the accounts of %v open", when, state.Reads.Load(), open)
		}
	}
	var id record.ID
	for i := range 50 {
		b := Backup{fmt.Sprint("host-", i), record.NewKey()}
		own, _ := l.attempt(state, b)
		own.Added, own.Settled, own.told = 1, true, 1 // One that was told stays in the book.
		expect("before a commit", b.Host)
		var err error
		if id, err = c.Listings.Commit(state, record.Snapshot{Host: b.Host, Dataset: "default", Key: b.Key}); err != nil {
			t.Fatal(err)
		}
		expect("after a commit")
	}
	if err := c.Lives.Forget(state, id); err != nil {
		t.Fatal(err)
	}
	c.Trash.Tick(state, 1)
	c.Trash.Release(state, c.Trash.Due(state, 0), 0)
	open := []string{"host-49"}
	expect("after a snapshot was freed", open...)
	for i := range 20 {
		running := Backup{fmt.Sprintf("x-%02d", i), record.NewKey()}
		own, _ := l.attempt(state, running)
		own.Added, open = 1, append(open, running.Host)
		expect("beside many running backups", open...)

		open = append(open, running.Host+"-freed")
		id, err := c.Listings.CommitAdding(state, record.Snapshot{Host: running.Host + "-freed", Dataset: "default", Key: record.NewKey(), Time: time.Now()}, record.Added{Stored: 1})
		if err != nil || c.Lives.Forget(state, id) != nil {
			t.Fatal(err)
		}
		c.Trash.Tick(state, time.Duration(2+i))
		c.Trash.Release(state, c.Trash.Due(state, 0), 0)
		expect("beside many freed snapshots", open...)
	}
}
