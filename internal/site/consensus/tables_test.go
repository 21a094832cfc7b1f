package consensus_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

func scanned(r kv.Reader, prefix string) (rows []string) {
	for key, value := range kv.Prefix(r, []byte(prefix)) {
		rows = append(rows, string(key)+"="+string(value))
	}
	return rows
}

// The model's tables are "t0", which stays small, "t1", which outgrows memory, and "t", which holds both.
type tableModel map[string]string

func (m tableModel) check(t *testing.T, r kv.Reader) {
	t.Helper()
	for _, prefix := range []string{"t0", "t1", "t"} {
		var want []string
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if strings.HasPrefix(key, prefix) {
				want = append(want, key+"="+m[key])
			}
		}
		if got := scanned(r, prefix); !slices.Equal(got, want) {
			t.Errorf("table %s has %.200q, and should have %.200q", prefix, got, want)
		}
	}
}

func (m tableModel) after(writes []pair) tableModel {
	m = maps.Clone(m)
	for _, w := range writes {
		if w.Value == "" {
			delete(m, w.Key)
		} else {
			m[w.Key] = w.Value
		}
	}
	return m
}

func TestScansAgreeWithEveryWriteInOldViewsNewOnesAndCommands(t *testing.T) {
	virtual.Test(t, testScansAgreeWithEveryWriteInOldViewsNewOnesAndCommands)
}

func testScansAgreeWithEveryWriteInOldViewsNewOnesAndCommands(t *testing.T) {
	type step struct {
		Before tableModel
		Writes []pair
	}
	edit := consensus.Change("test.edit", func(tx kv.Tx, s *step) error {
		s.Before.check(t, tx)
		for _, w := range s.Writes {
			if w.Value == "" {
				tx.Delete([]byte(w.Key))
			} else {
				tx.Set([]byte(w.Key), []byte(w.Value))
			}
		}
		s.Before.after(s.Writes).check(t, tx)
		return nil
	})
	o := options(t, 3)
	o.Commands = append(o.Commands, edit)
	g := consensustest.Start(t, o).Nodes[0].Group

	random, model := rand.New(rand.NewPCG(1, 2)), tableModel{}
	for i := range 120 {
		var writes []pair
		for range random.IntN(3) {
			writes = append(writes, pair{fmt.Sprint("t0", random.IntN(8)), strings.Repeat(fmt.Sprint(i), random.IntN(2))})
		}
		for range random.IntN(2) * 20 {
			writes = append(writes, pair{fmt.Sprint("t1", random.IntN(2000)), fmt.Sprint(i)})
		}
		g.Look(func(old kv.Reader) {
			_, err := edit.Propose(t.Context(), g, &step{model, writes})
			check(t, err)
			model.check(t, old)
			model = model.after(writes)
			g.Look(func(r kv.Reader) { model.check(t, r) })
		})
	}
}
