package consensus_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAViewSeesNoLaterWrite(t *testing.T) {
	virtual.Test(t, testAViewSeesNoLaterWrite)
}

func testAViewSeesNoLaterWrite(t *testing.T) {
	g := consensustest.Start(t, options(t, 3)).Nodes[0].Group
	set := func(key, value string) {
		if _, err := put.Propose(t.Context(), g, &pair{key, value}); err != nil {
			t.Fatal(err)
		}
	}
	// Get may answer from memory, and Scan never does.
	check := func(r kv.Reader) (rows int) {
		for key, value := range r.Scan(nil, nil) {
			if got, _ := r.Get(key); string(got) != string(value) {
				t.Errorf("%q is %q, and Get gives %q", key, value, got)
			}
			rows++
		}
		return rows
	}
	set("a", "old")
	g.View(func(old kv.Reader, _ consensus.Position) {
		before := check(old)
		set("a", "new")
		set("b", "new")
		g.View(func(r kv.Reader, _ consensus.Position) {
			if check(old) != before || check(r) <= before {
				t.Error("the new row is in the wrong view")
			}
			for key := range r.Scan(nil, nil) {
				if _, found := old.Get(key); found {
					before--
				}
			}
		})
		if before != 0 {
			t.Errorf("the old view gets %d rows that it does not have", -before)
		}
	})
}
