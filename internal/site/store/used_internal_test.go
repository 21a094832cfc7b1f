package store

import (
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// paperTable is a pack table that counts the rows that are read.
type paperTable struct {
	*kv.Memory
	t     *testing.T
	at    consensus.Position
	reads int
}

func (p *paperTable) Get(key []byte) ([]byte, bool) {
	p.reads++
	return p.Memory.Get(key)
}

func (p *paperTable) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(k, v []byte) bool) {
		p.Memory.Scan(lo, hi)(func(k, v []byte) bool { p.reads++; return yield(k, v) })
	}
}

func applyTo[Req, Resp any](p *paperTable, c consensus.Command[Req, Resp], req Req) *Resp {
	p.at++
	resp, err := c.Apply(p.Memory, p.at, &req)
	if err != nil {
		p.t.Fatal(err)
	}
	return resp
}

// add puts a pack on three nodes from first on.
func (p *paperTable) add(first uint64, user packtable.Host, bases ...packtable.Dependency) packtable.Number {
	row := packtable.Pack{Size: 100, Shards: []packtable.Shard{{Node: first, Stamp: p.at}, {Node: first + 1, Stamp: p.at}, {Node: first + 2, Stamp: p.at}}}
	binary.BigEndian.PutUint64(row.ID[:], p.at)
	n := applyTo(p, packtable.AddDepending, packtable.Depending{Pack: row, Dependencies: bases}).Number
	packtable.RecordUse(p, &packtable.Use{Host: user, Packs: []packtable.Number{n}})
	return n
}

func (p *paperTable) onNodeOne() []packtable.Group {
	return slices.DeleteFunc(packtable.Groups(p), func(g packtable.Group) bool { return g.Shape.Holders[0] != 1 })
}

func sortedSet(packs iter.Seq[packtable.Number]) []packtable.Number {
	return slices.Compact(slices.Sorted(packs))
}

// The table is sorted in several steps, between which packs come and go.
func TestAHostsWeakPacksAreFoundByItsOwnRowsAlone(t *testing.T) {
	const hosts = 100
	p, random := &paperTable{Memory: kv.NewMemory(), t: t}, rand.New(rand.NewPCG(1, 1))
	packtable.StartTracking(p, false)
	for i := range uint64(mostSearched + 500) {
		if n := p.add(1, 1+i%hosts); i%10 == 0 {
			p.add(2, 1+random.Uint64N(hosts), packtable.Dependency{Pack: n})
		}
	}
	p.add(2, hosts+1)
	for sorted := false; !sorted; sorted = packtable.UsersSorted(p) {
		if !usesAny(p, hosts+1, p.onNodeOne()) {
			t.Fatal("a host's rows were trusted before all were sorted")
		}
		applyTo(p, packtable.SortUsers, rpc.Empty{})
		for range 100 {
			gone := []packtable.Number{1 + random.Uint64N(packtable.Summarize(p).Last)}
			replacements := map[packtable.Number][]packtable.Number{gone[0]: {p.add(1, 1+random.Uint64N(hosts))}}
			applyTo(p, packtable.Drop, packtable.Dropping{Packs: gone, Condemned: *applyTo(p, packtable.Condemn, gone), Replacements: replacements})
		}
	}
	weak := p.onNodeOne()
	for host := packtable.Host(1); host <= hosts+1; host += 5 {
		want := sortedSet(searchGroups(p, host, weak))
		p.reads = 0
		if got := sortedSet(usedAmong(p, host, weak)); !slices.Equal(got, want) || p.reads > 10+4*len(want) {
			t.Errorf("host %d: %d reads found %v, and not %v", host, p.reads, got, want)
		}
		if slices.ContainsFunc(sortedSet(packtable.UsedBy(p, host)), func(n packtable.Number) bool { return packtable.Get(p, n) == nil }) {
			t.Errorf("host %d has rows of packs that are gone", host)
		}
	}
}
