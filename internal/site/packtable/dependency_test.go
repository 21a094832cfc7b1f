package packtable

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestNoOrderOfCommandsRemovesAPackThatIsDependedOn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &site{table: new(kv.Memory).Clone()}
		number := rapid.Uint64Range(1, 8)
		numbers := rapid.SliceOfNDistinct(number, 1, 3, rapid.ID)
		fresh := func() Pack {
			return Pack{ID: pack.NewID(), Size: 100, Shards: []Shard{{Node: 1, Stamp: s.at}, {Node: 2, Stamp: s.at}, {Node: 3, Stamp: s.at}}}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(*rapid.T) { _ = apply(s, Add, fresh()) },
			"dependency": func(t *rapid.T) {
				req := Depending{Pack: fresh()}
				for _, n := range numbers.Draw(t, "bases") {
					req.Dependencies = append(req.Dependencies, Dependency{Pack: n})
				}
				err := apply(s, AddDepending, req)
				if err == nil && slices.ContainsFunc(req.Dependencies, func(l Dependency) bool { return Get(s.table, l.Pack).Condemned != 0 }) {
					t.Fatal("a new pack depends on a condemned one")
				}
			},
			"condemn": func(t *rapid.T) { _ = apply(s, Condemn, numbers.Draw(t, "packs")) },
			"pardon":  func(t *rapid.T) { _ = apply(s, Pardon, Sentence{numbers.Draw(t, "packs"), s.at}) },
			"drop":    func(t *rapid.T) { _ = apply(s, Drop, Dropping{Packs: numbers.Draw(t, "packs"), Condemned: s.at}) },
			"declare": func(t *rapid.T) { _ = apply(s, Declare, Loss{Number: number.Draw(t, "pack")}) },
			"": func(t *rapid.T) {
				dependents := map[Number][]Number{}
				for p := range After(s.table, 0) {
					for _, l := range p.Dependencies {
						if base := Get(s.table, l.Pack); base == nil || base.Dependencies != nil {
							t.Fatalf("pack %d depends on %+v", p.Number, base)
						}
						dependents[l.Pack] = append(dependents[l.Pack], p.Number)
					}
				}
				for n := range Summarize(s.table).Last + 1 {
					if got := slices.Collect(Dependents(s.table, n)); !slices.Equal(got, dependents[n]) {
						t.Fatalf("pack %d is said to be depended on by %v, and is by %v", n, got, dependents[n])
					}
					if alone, all, want := LastDependents(s.table, n, n), LastDependents(s.table, 0, n+8), LastDependent(s.table, n); alone[n] != want || all[n] != want {
						t.Fatalf("the last dependent of pack %d is %d, but ranges give %v and %v", n, want, alone, all)
					}
				}
			},
		})
	})
}
