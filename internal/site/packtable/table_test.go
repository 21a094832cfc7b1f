package packtable

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// site applies commands as the log would, and knows which files the disks hold.
type site struct {
	table *kv.Memory
	at    consensus.Position
	files map[shard.Name]uint64 // the node that holds each
	// sent is the commands that have been proposed. Any may be applied at any time, and again.
	sent []func()
}

func apply[Req, Resp any](s *site, c consensus.Command[Req, Resp], req Req) error {
	s.at++
	tx := s.table.Clone()
	_, err := c.Apply(tx, s.at, new(kv.Decode[Req](kv.Encode(req))))
	if err == nil {
		s.table = tx
	}
	return err
}

func send[Req, Resp any](s *site, c consensus.Command[Req, Resp], req Req) {
	s.sent = append(s.sent, func() { _ = apply(s, c, req) })
}

func (s *site) put(p *Pack, i int, node uint64, nonce uint32) {
	p.Shards[i] = Shard{Node: node, Stamp: s.at, Nonce: nonce}
	s.files[p.Name(i)] = node
}

// check fails if the table names a file that has been deleted, or miscounts.
func (s *site) check(t *rapid.T) {
	want, groups := Summarize(s.table), map[string][]Number{}
	var packs, bytes uint64
	for p := range After(s.table, 0) {
		for i, held := range p.Shards {
			if held.Node != 0 && s.files[p.Name(i)] != held.Node {
				t.Fatalf("pack %d names a file that is gone", p.Number)
			}
		}
		packs, bytes = packs+1, bytes+uint64(p.Size)
		groups[p.Shape().String()] = append(groups[p.Shape().String()], p.Number)
	}
	if want.Packs != packs || want.Bytes != bytes || len(Groups(s.table)) != len(groups) || int(want.Unaudited) != len(slices.Collect(Damaged(s.table))) {
		t.Fatalf("the summary is %+v, but there are %d packs of %d bytes in %d groups", want, packs, bytes, len(groups))
	}
	for _, g := range Groups(s.table) {
		if members := groups[g.Shape.String()]; int(g.Packs) != len(members) || !slices.Equal(slices.Collect(WithShape(s.table, g.Shape, 0)), members) {
			t.Fatalf("group %+v should hold %v", g, members)
		}
	}
}

func TestNoOrderOrRepetitionOfCommandsNamesADeletedFile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, nonce := &site{table: kv.NewMemory(), files: map[shard.Name]uint64{}}, uint32(0)
		node := rapid.Uint64Range(1, 4)
		somePack := func(t *rapid.T) *Pack {
			packs := slices.Collect(After(s.table, 0))
			if len(packs) == 0 {
				t.Skip()
			}
			return rapid.SampledFrom(packs).Draw(t, "pack")
		}
		deliver := func(t *rapid.T) {
			if len(s.sent) > 0 {
				s.sent[len(s.sent)-1-rapid.IntRange(0, len(s.sent)-1).Draw(t, "age")]()
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"": s.check, "deliver": deliver, "deliver too": deliver, "deliver again": deliver,
			"write": func(*rapid.T) {
				nonce++
				p := Pack{ID: pack.ID{byte(nonce), byte(nonce >> 8)}, Size: 100 * nonce, Chunks: 3, Shards: make([]Shard, 3)}
				for i := range 3 {
					s.put(&p, i, uint64(i+1), uint32(i))
				}
				send(s, Add, p)
			},
			"move": func(t *rapid.T) {
				p := somePack(t)
				nonce++
				s.put(p, rapid.IntRange(0, 2).Draw(t, "shard"), node.Draw(t, "node"), nonce+3)
				send(s, Relay, Relaying{Number: p.Number, Layout: p.Layout, Shards: p.Shards})
			},
			"rot": func(t *rapid.T) { send(s, MarkBad, []shard.Name{somePack(t).Name(0)}) },
			"collect": func(t *rapid.T) {
				numbers := []Number{somePack(t).Number}
				_ = apply(s, Condemn, numbers)
				send(s, Drop, Dropping{Packs: numbers, Condemned: s.at})
			},
			"damage": func(t *rapid.T) {
				p := somePack(t)
				send(s, Declare, Loss{Number: p.Number, Layout: p.Layout, Lost: 1})
				send(s, Audited, s.at)
			},
			"reap": func(t *rapid.T) {
				id := node.Draw(t, "node")
				_ = apply(s, Fence, Mark{Node: id, At: rapid.Uint64Range(0, s.at+1).Draw(t, "fence")})
				maps.DeleteFunc(s.files, func(n shard.Name, at uint64) bool {
					return at == id && n.Stamp < FenceOf(s.table, id) && !Names(s.table, n)
				})
			},
			"sweep": func(*rapid.T) {
				for _, id := range Littered(s.table) {
					for _, n := range Garbage(s.table, id, 0) {
						delete(s.files, n)
					}
					send(s, Swept, Mark{Node: id, At: s.at})
				}
			},
		})
	})
}

func TestAPackNeedsASpareOnDistinctNodes(t *testing.T) {
	for name, c := range map[string]struct {
		shards []Shard
		want   rpc.Code
	}{
		"one spare":  {[]Shard{{Node: 1}, {}, {Node: 2}}, ""},
		"no spare":   {[]Shard{{Node: 1}, {}, {}}, rpc.Invalid},
		"same node":  {[]Shard{{Node: 1}, {Node: 1}, {}}, rpc.Invalid},
		"no code":    {nil, rpc.Invalid},
		"narrow gap": {[]Shard{{Node: 1}, {Node: 2}, {}, {}}, rpc.Invalid},
	} {
		if err := apply(&site{table: kv.NewMemory()}, Add, Pack{Shards: c.shards}); rpc.CodeOf(err) != c.want {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestALateDropSparesAPackThatWasCondemnedAgain(t *testing.T) {
	s := &site{table: kv.NewMemory()}
	first := Sentence{Packs: []Number{1}, Condemned: 2}
	for _, err := range []error{
		apply(s, Add, Pack{Shards: []Shard{{Node: 1}, {Node: 2}, {}}}),
		apply(s, Condemn, first.Packs), apply(s, Pardon, first), apply(s, Condemn, first.Packs), apply(s, Drop, Dropping{Packs: first.Packs, Condemned: first.Condemned}),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if len(slices.Collect(Condemned(s.table, 0))) != 1 {
		t.Fatal("the pack was dropped before its second rewrite")
	}
}
