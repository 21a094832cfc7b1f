package replicate_test

import (
	"encoding/binary"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// BenchmarkNegotiation compares ways of finding out what a site lacks, on the
// same snapshots. It reports the round trips of the worst host, and the bytes
// of all hosts that are not file data: names, summaries and manifest nodes.
func BenchmarkNegotiation(b *testing.B) {
	for _, kind := range []string{"mixed", "databases", "small-files"} {
		b.Run(kind, func(b *testing.B) {
			nights := twoNights(b, kind)
			for _, way := range []struct {
				name string
				cost func(*testing.B, *night) cost
			}{{"per-chunk", perChunk}, {"merkle-walk", merkleWalk}, {"bloom", bloom}, {"iblt", iblt}, {"plan", plan}} {
				b.Run(way.name, func(b *testing.B) {
					var sum cost
					for _, n := range nights {
						c := way.cost(b, n)
						sum = cost{max(sum.trips, c.trips), sum.bytes + c.bytes, sum.holes + c.holes}
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(sum.trips), "trips")
					b.ReportMetric(float64(sum.bytes)/1e3, "kB")
					b.ReportMetric(float64(sum.holes), "holes")
				})
			}
		})
	}
}

// cost counts the round trips up to and including the one that brings the data.
type cost struct{ trips, bytes, holes int }

// night is one host's last two snapshots.
type night struct {
	// data, unless nil, keeps the files' chunks.
	nodes, data chunk.Map
	old, new    tree
}

type tree struct {
	root  chunk.Name
	names map[chunk.Name]bool
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func twoNights(b *testing.B, kind string) (nights []*night) {
	fleet := must(workload.New(b.Context(), workload.Config{Kind: kind, Seed: 1, Scale: 1, Sites: 4, Dir: b.TempDir()}))
	must(fleet.Next(b.Context()))
	for _, h := range fleet.Hosts {
		n := &night{nodes: chunk.Map{}}
		n.old, nights = n.snapshot(h.Dir), append(nights, n)
	}
	must(fleet.Next(b.Context()))
	for i, h := range fleet.Hosts {
		nights[i].new = nights[i].snapshot(h.Dir)
	}
	return nights
}

func (n *night) snapshot(dir string) tree {
	t := tree{names: map[chunk.Name]bool{}}
	emit := func(node manifest.Node) error {
		t.names[n.nodes.Add(node.Data)] = true
		return nil
	}
	var walk func(dir string) chunk.Name
	walk = func(dir string) chunk.Name {
		folder := manifest.NewDirBuilder(nil, emit)
		for _, d := range must(os.ReadDir(dir)) {
			path := filepath.Join(dir, d.Name())
			e := manifest.Entry{Name: d.Name(), Type: manifest.Dir, Mode: 0o644, ModTime: manifest.TimeOf(must(d.Info()).ModTime())}
			if d.IsDir() {
				e.Tree = walk(path)
			} else {
				file := manifest.NewFileBuilder(nil, emit)
				parts, _ := chunk.Split(must(os.ReadFile(path)), true)
				for _, part := range parts {
					x := manifest.Extent{Name: chunk.Sum(part), Size: uint64(len(part)), Cut: manifest.CutOf(part)}
					t.names[x.Name] = must(true, file.Add(x))
					if n.data != nil {
						n.data[x.Name] = part
					}
				}
				e.Type, e.Content = manifest.File, must(file.Finish())
			}
			must(0, folder.Add(&e))
		}
		return must(folder.Finish())
	}
	t.root = walk(dir)
	return t
}

func (n *night) missing() []chunk.Name {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(n.new.names), chunk.Name.Compare), func(name chunk.Name) bool { return n.old.names[name] })
}

// nodeBytes is what the manifest nodes among names take on the wire, as deltas against bases.
func (n *night) nodeBytes(names, bases []chunk.Name) (size int) {
	var chunks []chunk.Chunk
	for _, name := range names {
		if data := n.nodes[name]; data != nil {
			chunks = append(chunks, chunk.Chunk{Name: name, Data: data})
		}
	}
	old := make([][]byte, len(bases))
	for i, name := range bases {
		old[i] = n.nodes[name]
	}
	body, _ := segment.Encode(block.Build(chunks), old, archive.Opened{}, segment.Quick)
	return len(body) + len(bases)*chunk.NameSize
}

// perChunk asks about every name of the new snapshot, one at a time.
func perChunk(_ *testing.B, n *night) cost {
	return cost{trips: len(n.new.names) + 1, bytes: len(n.new.names)*(chunk.NameSize+1) + n.nodeBytes(n.missing(), nil)}
}

// merkleWalk asks for all that the receiver lacks of one level of the tree at a time.
func merkleWalk(_ *testing.B, n *night) (c cost) {
	asked := maps.Clone(n.old.names)
	for level := []chunk.Name{n.new.root}; len(level) > 0; {
		c.trips++
		c.bytes += len(level)*chunk.NameSize + n.nodeBytes(level, nil)
		var next []chunk.Name
		for _, name := range level {
			if node := n.nodes[name]; node != nil {
				for _, ref := range must(manifest.Children(node)) {
					if !asked[ref.Name] {
						asked[ref.Name] = true
						next = append(next, ref.Name)
					}
				}
			}
		}
		level = next
	}
	return c
}

func slot(name chunk.Name, i, size int) int {
	return int(binary.LittleEndian.Uint32(name[4*i:])) % size
}

// bloom has the receiver send ten bits for each name. It is given the
// advantage of summarising only this host's base, not the whole store.
func bloom(_ *testing.B, n *night) cost {
	const hashes = 7
	filter := make([]bool, 10*len(n.old.names))
	for name := range n.old.names {
		for i := range hashes {
			filter[slot(name, i, len(filter))] = true
		}
	}
	c := cost{trips: 1, bytes: len(filter)/8 + n.nodeBytes(n.missing(), nil)}
	for _, name := range n.missing() {
		hits := 0
		for hits < hashes && filter[slot(name, hits, len(filter))] {
			hits++
		}
		c.holes += hits / hashes
	}
	return c
}

// iblt has the receiver send an invertible table of the base's names. It is
// given the advantage of knowing the least size that decodes, to within 5%.
func iblt(_ *testing.B, n *night) cost {
	const cellSize = chunk.NameSize + 8 + 1 // the names' sum, a checksum, a count
	differing := n.missing()
	for name := range n.old.names {
		if !n.new.names[name] {
			differing = append(differing, name)
		}
	}
	third := len(differing)/3 + 1
	for !peels(differing, third) {
		third += third/20 + 1
	}
	return cost{trips: 1, bytes: 3*third*cellSize + n.nodeBytes(n.missing(), nil)}
}

// peels reports whether a table of three parts yields all the names, one lone cell at a time.
func peels(names []chunk.Name, third int) bool {
	counts := make([]int, 3*third)
	cells := func(name chunk.Name) [3]int {
		return [3]int{slot(name, 0, third), third + slot(name, 1, third), 2*third + slot(name, 2, third)}
	}
	for _, name := range names {
		for _, cell := range cells(name) {
			counts[cell]++
		}
	}
	names = slices.Clone(names)
	for before := -1; before != len(names); {
		before = len(names)
		names = slices.DeleteFunc(names, func(name chunk.Name) bool {
			at := cells(name)
			if min(counts[at[0]], counts[at[1]], counts[at[2]]) > 1 {
				return false
			}
			for _, cell := range at {
				counts[cell]--
			}
			return true
		})
	}
	return len(names) == 0
}

// plan has the holder send the differing nodes as deltas, and the receiver name the chunks that it wants.
func plan(b *testing.B, n *night) cost {
	var nodes segment.Builder
	unfound, wanted := map[chunk.Name]bool{}, 0
	for _, name := range n.missing() {
		unfound[name] = true
	}
	must(0, manifest.Diff(b.Context(), n.nodes, n.old.root, n.new.root, func(item manifest.Item) error {
		if item.Node {
			nodes.Add(item.Name, 1, item.Like)
		} else if unfound[item.Name] {
			wanted++
		}
		delete(unfound, item.Name)
		return nil
	}))
	s := nodes.Take()
	return cost{trips: 2, bytes: n.nodeBytes(s.Names, s.Bases) + wanted*chunk.NameSize, holes: len(unfound)}
}
