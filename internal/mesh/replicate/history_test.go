package replicate_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// step fetches one night against a base, and beside another unless that is negative.
type step struct{ night, base, beside int }

// BenchmarkHistory compares orders in which a site may fetch twelve missed nights, by the bytes of
// the files' deltas and by those of the names that ask for them.
func BenchmarkHistory(b *testing.B) {
	const last = 12
	var halve func(older, newer int) []step
	halve = func(older, newer int) []step {
		if newer-older < 2 {
			return nil
		}
		s := step{(older + newer + 1) / 2, newer, older}
		if s.night == older+1 {
			s.base, s.beside = older, newer
		}
		return slices.Concat([]step{s}, halve(s.night, newer), halve(older, s.night))
	}
	newest := []step{{last, 0, -1}}
	orders := map[string][]step{"0-newest": newest, "backward-one-side": newest, "backward": newest, "halving": append(newest, halve(0, last)...)}
	for night := 1; night <= last; night++ {
		orders["0-kept-up"] = append(orders["0-kept-up"], step{night, night - 1, -1})
		if night < last {
			orders["backward-one-side"] = append(orders["backward-one-side"], step{last - night, last - night + 1, -1})
			orders["backward"] = append(orders["backward"], step{last - night, last - night + 1, 0})
		}
	}
	for kind, scale := range map[string]float64{"databases": 0.1, "mixed": 0.1} {
		b.Run(kind, func(b *testing.B) {
			fleet := must(workload.New(b.Context(), workload.Config{Kind: kind, Seed: 1, Scale: scale, Sites: 4, Dir: b.TempDir()}))
			all, trees := &night{nodes: chunk.Map{}, data: chunk.Map{}}, make([][]tree, len(fleet.Hosts))
			for range last + 1 {
				must(fleet.Next(b.Context()))
				for i, h := range fleet.Hosts {
					trees[i] = append(trees[i], all.snapshot(h.Dir))
				}
			}
			for _, name := range slices.Sorted(maps.Keys(orders)) {
				b.Run(name, func(b *testing.B) {
					var bodies, names int
					for _, nights := range trees {
						held := maps.Clone(nights[0].names)
						for _, s := range orders[name] {
							for _, cut := range replicate.Cut(all.lacking(b, nights, s, held)) {
								bodies, names = bodies+all.bodyBytes(cut), names+len(cut.Names)+len(cut.Bases)
							}
						}
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(bodies)/1e6, "MB")
					b.ReportMetric(float64(names*chunk.NameSize)/1e6, "names-MB")
				})
			}
		})
	}
}

// lacking returns the chunks that a step must fetch, and adds them to held.
func (n *night) lacking(b *testing.B, nights []tree, s step, held map[chunk.Name]bool) (items []manifest.Item) {
	beside := map[chunk.Name][]chunk.Name{}
	if s.beside >= 0 {
		must(0, manifest.Diff(b.Context(), n.nodes, nights[s.beside].root, nights[s.night].root, func(item manifest.Item) error {
			beside[item.Name] = item.Like
			return nil
		}))
	}
	must(0, manifest.Diff(b.Context(), n.nodes, nights[s.base].root, nights[s.night].root, func(item manifest.Item) error {
		if !item.Node && !held[item.Name] {
			item.Like = slices.Concat(item.Like, beside[item.Name])
			items = append(items, item)
			held[item.Name] = true
		}
		return nil
	}))
	return items
}

func (n *night) bodyBytes(s segment.Segment) int {
	chunks, bases := make([]chunk.Chunk, len(s.Names)), make([][]byte, len(s.Bases))
	for i, name := range s.Names {
		chunks[i] = chunk.Chunk{Name: name, Data: n.data[name]}
	}
	for i, name := range s.Bases {
		bases[i] = n.data[name]
	}
	body, _ := segment.Encode(block.Build(chunks), bases, archive.Opened{}, segment.Quick)
	return len(body)
}
