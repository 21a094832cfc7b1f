package usage

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/follow/followtest"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

func TestTheBookReadsOnlyTheAccountsThatAreOpenOrHaveChanged(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	founders := []record.Site{{Name: "a", Nodes: []string{"a:1"}, Key: []byte(key[32:])}}
	c, state := catalog.New(members.Mesh{Site: "a", Founders: founders}, key, pin.Holds), followtest.New()
	c.Log.Open(state, [16]byte{1})
	members.Introduce(c.Log, state, founders)
	l := newBook(t.Context(), Config{Catalog: c}, nil, new(Fleet))
	expect := func(when string, want ...string) {
		t.Helper()
		state.Feed()
		state.Reads.Store(0)
		if open := l.openHosts(state); !slices.Equal(open, want) || state.Reads.Load() > 10 {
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
	expect("after a snapshot was freed", "host-49")
}
