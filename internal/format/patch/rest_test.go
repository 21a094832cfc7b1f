package patch

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// version is a file's chunks, as a site holds them.
type version struct {
	extents []manifest.Extent
	chunks  map[chunk.Name]*Chunk
}

// derive cuts a file and stores what old lacks, as patches on old's whole chunks where those pay if patching.
// It returns the bytes that this adds.
func derive(data []byte, old version, patching bool) (v version, added int) {
	v.chunks = map[chunk.Name]*Chunk{}
	parts, _ := chunk.Split(data, true)
	aligner := manifest.NewAligner(old.extents)
	var encoder delta.Encoder
	for _, part := range parts {
		c := &Chunk{Chunk: chunk.New(part)}
		x := manifest.Extent{Name: c.Name, Size: uint64(len(part)), Cut: manifest.CutOf(part)}
		like, held := aligner.Align(x)
		v.extents = append(v.extents, x)
		if held {
			v.chunks[c.Name] = old.chunks[c.Name]
			continue
		}
		var bases delta.Bases
		for _, name := range like {
			c.Bases = append(c.Bases, old.chunks[name])
			bases.Add(old.chunks[name].Data)
		}
		encoder.Reset(&bases)
		encoder.Add(part, func(_, _, _ int) {})
		c.Copies, _ = encoder.Patch().Apply(make([]byte, len(part)), &bases)
		stored, ok := c.Encode()
		if !ok || !patching {
			stored, c.Bases, c.Copies = block.BuildQuick([]chunk.Chunk{c.Chunk})[0], nil, nil
		}
		v.chunks[c.Name], added = c, added+len(stored.Encoded)
	}
	return v, added
}

// BenchmarkHistory stores the versions of a file, which match $VERSIONS in order of name, in three ways.
// journal/at-rest.md has the results.
func BenchmarkHistory(b *testing.B) {
	paths, _ := filepath.Glob(os.Getenv("VERSIONS"))
	var files [][]byte
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			b.Fatal(err)
		}
		files = append(files, data)
	}
	for b.Loop() {
		var whole, forward version
		sums := map[string]int{}
		for i, data := range files {
			var added int
			whole, added = derive(data, whole, false)
			sums["whole"] += added
			forward, added = derive(data, forward, true)
			sums["forward"] += added
			if i > 0 {
				_, added = derive(files[i-1], whole, true)
				sums["backward"] += added
			}
			if i == len(files)-1 {
				_, added = derive(data, version{}, false)
				sums["backward"], sums["newest"] = sums["backward"]+added, added
			}
		}
		for way, sum := range sums {
			b.ReportMetric(float64(sum)/1e6, fmt.Sprint("MB-", way))
		}
	}
}
