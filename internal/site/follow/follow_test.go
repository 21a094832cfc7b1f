package follow_test

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/follow/followtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

var (
	rows = &follow.Topic[string]{Prefixes: []string{"t"}, Subject: func(_ kv.Reader, key string) (string, bool) { return key, true }}
	put  = consensus.Change("put", func(tx kv.Tx, row *[2]string) error {
		tx.Set([]byte(row[0]), []byte(row[1]))
		return nil
	})
)

// mirror is a table of all the topic's rows.
type mirror struct{ follow.Table[string, string] }

// check updates the table, compares it with r, and returns how many rows the update read.
func (m *mirror) check(t *testing.T, r kv.Reader) int64 {
	t.Helper()
	want, reads := map[string]string{}, new(atomic.Int64)
	for key, value := range kv.Prefix(r, []byte("t")) {
		want[string(key)] = string(value)
	}
	m.Update(r, 0, follow.Source[string, string]{Topic: rows, All: maps.Keys(want), Read: func(key string) (string, bool) {
		reads.Add(1)
		value, ok := r.Get([]byte(key))
		return string(value), ok
	}})
	if !maps.Equal(m.Values, want) {
		t.Fatalf("the table has %v, and the state %v", m.Values, want)
	}
	return reads.Load()
}

func TestATableFollowsANodesState(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := consensustest.Start(t, consensustest.Options{Commands: []consensus.AnyCommand{put}, LogEntries: 10})
		follower := (slices.Index(s.Nodes, s.Leader()) + 1) % len(s.Nodes)
		group, m := s.Nodes[follower].Group, new(mirror)
		write := func(key, value string) {
			if _, err := put.Propose(t.Context(), s.Leader().Group, &[2]string{key, value}); err != nil {
				t.Fatal(err)
			}
		}
		expect := func(when string, want int64) {
			s.Eventually("the node catches up", func() bool { return group.Applied() >= s.Leader().Group.Applied() })
			group.Look(func(r kv.Reader) {
				if reads := m.check(t, r); reads != want {
					t.Errorf("%s the table read %d rows, want %d", when, reads, want)
				}
			})
		}
		write("t1", "a")
		write("t2", "a")
		expect("at first", 2)
		write("unrelated", "a")
		expect("after no change", 0)

		group.Look(func(older kv.Reader) {
			write("t1", "b")
			expect("after one change", 1)
			m.check(t, older)
		})
		expect("after a reader with an older view", 1)

		s.Cut(follower)
		for i := range 200 {
			write("t2", fmt.Sprint(i))
		}
		s.Cut()
		expect("after the node was sent the whole state", 2)
	})
}

func TestAFailedReadReachesTheCallerAndLeavesNoGap(t *testing.T) {
	var m mirror
	state := followtest.New()
	m.check(t, state)
	state.Set([]byte("t1"), nil)
	defer func() {
		if p := recover(); p != "disk" {
			t.Errorf("the caller got %v", p)
		}
		m.check(t, state)
	}()
	m.Update(state, 0, follow.Source[string, string]{Topic: rows, Read: func(string) (string, bool) { panic("disk") }})
}

func TestOnlyAReaderThatIsFarBehindStartsAfresh(t *testing.T) {
	state := followtest.New()
	_, _, behind := rows.Since(state, follow.Mark{})
	mark := behind
	for entry := range 10 {
		for i := range 10_000 {
			state.Delete(fmt.Append(nil, "t", entry, "/", i))
		}
		changed, all, next := rows.Since(state, mark)
		if mark = next; all || len(changed) != 10_000 {
			t.Fatalf("entry %d changed %d rows, or all: %v", entry, len(changed), all)
		}
	}
	if _, all, _ := rows.Since(state, behind); !all {
		t.Error("the feed has no bound, or hides that it has forgotten")
	}
}
