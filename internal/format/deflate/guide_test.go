package deflate

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/delta"
)

func opened(file []byte) *Piece {
	var p Piece
	p.Open(file, Point{Layout: max(Scattered, Sniff(file))}, Limits{Until: len(file), Content: 4 << 20, Recipe: true})
	return &p
}

func guideFor(p, old *Piece) *Guide {
	var g Guide
	var base delta.Bases
	var e delta.Encoder
	g.Add(old)
	base.Add(old.Content)
	e.Reset(&base)
	e.Add(p.Content, func(int, int, int) {})
	g.Copies, _ = e.Patch().Apply(p.Content, &base)
	return &g
}

func TestAnOldVersionSparesMostSearches(t *testing.T) {
	text := rows(1, 1<<20)
	old := opened(gzipped(text, 6))
	for at := 999; at < len(text); at += 20_000 {
		text = slices.Insert(text, at, []byte("a new remark")...)
	}
	p := opened(gzipped(text, 6))
	var c Codec
	c.Recipe(p, nil)
	all := c.main.searches
	if c.Recipe(p, guideFor(p, old)); c.main.searches > all/5 {
		t.Errorf("%d of %d tokens were searched for", c.main.searches, all)
	}
}

func TestAnyOldVersionGivesTheSameBytes(t *testing.T) {
	text := rows(1, 100<<10)
	forms := rapid.SampledFrom([]func([]byte) []byte{
		func(b []byte) []byte { return gzipped(b, 6) },
		func(b []byte) []byte { return gzipped(b, 1) },
		func(b []byte) []byte { return gzipped(b, 0) },
		func(b []byte) []byte { return zipped(b[:len(b)/3], b[len(b)/3:]) },
		func(b []byte) []byte { return dumped(4096, b) },
	})
	var writer, reader Codec
	rapid.Check(t, func(t *rapid.T) {
		now := bytes.Clone(text)
		for range rapid.IntRange(0, 6).Draw(t, "edits") {
			at, from := rapid.IntRange(0, len(now)).Draw(t, "at"), rapid.IntRange(0, len(text)).Draw(t, "from")
			moved := text[from:rapid.IntRange(from, len(text)).Draw(t, "to")]
			now = slices.Replace(now, at, min(len(now), at+rapid.IntRange(0, 999).Draw(t, "lost")), moved...)
		}
		file := forms.Draw(t, "form")(now)
		p := opened(file)
		guide := guideFor(p, opened(forms.Draw(t, "old form")(text)))
		if made, err := reader.Bytes(writer.Recipe(p, guide), p.Content, guide, p.Size); err != nil || !bytes.Equal(made, file) {
			t.Fatalf("%d bytes come back as %d: %v", len(file), len(made), err)
		}
	})
}

func FuzzGuidedRecipe(f *testing.F) {
	text := rows(1, 3000)
	p := opened(zipped(text[:1000], text[1010:]))
	guide := guideFor(p, opened(zipped(text[:1000], text[1000:])))
	var codec Codec
	f.Add(codec.Recipe(p, guide))
	f.Fuzz(func(t *testing.T, recipe []byte) {
		if made, err := codec.Bytes(recipe, p.Content, guide, 4096); err == nil && len(made) > 4096 {
			t.Errorf("it makes %d bytes", len(made))
		}
	})
}
