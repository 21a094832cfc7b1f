package delta

import (
	"bytes"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/sample"

	"pgregory.net/rapid"
)

func ignore(_, _, _ int) {}

func basesOf(parts ...[]byte) *Bases {
	var b Bases
	for _, part := range parts {
		b.Add(part)
	}
	return &b
}

func TestAnyEditsRoundTrip(t *testing.T) {
	var e Encoder
	rapid.Check(t, func(t *rapid.T) {
		unit := sample.Noise(rapid.Byte().Draw(t, "seed"), rapid.IntRange(0, 5000).Draw(t, "period"))
		base := bytes.Repeat(unit, rapid.IntRange(1, 5).Draw(t, "repeats"))
		split := rapid.IntRange(0, len(base)).Draw(t, "split")
		e.Reset(basesOf(base[:split], nil, base[split:]))
		var want []byte
		for range rapid.IntRange(0, 4).Draw(t, "targets") {
			var target []byte
			for range rapid.IntRange(0, 8).Draw(t, "pieces") {
				from := rapid.IntRange(0, len(base)).Draw(t, "from")
				target = append(target, base[from:rapid.IntRange(from, len(base)).Draw(t, "to")]...)
				target = append(target, rapid.SliceOfN(rapid.Byte(), 0, 40).Draw(t, "insert")...)
			}
			mark := e.Mark()
			e.Add(target, ignore)
			if rapid.Bool().Draw(t, "rewind") {
				e.Rewind(mark)
				continue
			}
			want = append(want, target...)
		}
		cut := rapid.IntRange(0, len(base)).Draw(t, "cut")
		bases, got := basesOf(base[:cut], nil, base[cut:]), make([]byte, len(want))
		copies, err := e.Patch().Apply(got, bases)
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("round trip failed: %v", err)
		}
		clear(got)
		if _, err := Make(Patch{}, want, bases, copies).Apply(got, bases); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("the patch's own copies make other bytes: %v", err)
		}
	})
}

func TestACommonSuffixIsCountedAcrossParts(t *testing.T) {
	base := sample.Noise(1, 40)
	for split := range base {
		bases := basesOf(base[:split], nil, base[split:])
		for place := range len(base) + 1 {
			for same := range place + 1 {
				target := slices.Clone(base[:place])
				if same < place {
					target[place-same-1]++
				}
				if whole, cut := bases.commonSuffix(target, place), bases.commonSuffix(target[place-same:], place); whole != same || cut != same {
					t.Fatalf("%d bytes before %d are the same, and it counts %d and %d with parts split at %d", same, place, whole, cut, split)
				}
			}
		}
	}
}

func TestSmallEditsMakeSmallPatches(t *testing.T) {
	base := sample.Noise(1, 1<<20)
	overwritten := slices.Clone(base)
	for i := 500; i < len(base); i += 10_000 {
		copy(overwritten[i:], "0123456789")
	}
	for name, target := range map[string][]byte{
		"overwritten": overwritten,
		"inserted":    slices.Insert(slices.Clone(base), 12_345, sample.Noise(2, 1000)...),
		"swapped":     slices.Concat(base[700_001:], base[:700_001]),
	} {
		var e Encoder
		e.Reset(basesOf(base))
		e.Add(target, ignore)
		if steps, literals := e.Since(Mark{}); steps+literals > 2000 {
			t.Errorf("%s: %d bytes of steps and %d of literals", name, steps, literals)
		}
	}
}

func TestDenseEditsAreFollowedAcrossInsertionsAndDeletions(t *testing.T) {
	const rows, row, edit, inserted = 4000, 100, 4, 2000
	base := sample.Noise(1, rows*row)
	var target []byte
	for i := 0; i < rows; i++ {
		switch i % 1000 {
		case 300:
			target = append(target, sample.Noise(byte(2+i/1000), inserted)...)
		case 800:
			i += 100
		}
		target = append(append(target, base[i*row:][:row-edit]...), make([]byte, edit)...)
	}
	var e Encoder
	e.Reset(basesOf(base))
	e.Add(target, ignore)
	if _, literals := e.Since(Mark{}); literals > 2*(rows*edit+rows/1000*inserted) {
		t.Errorf("%d bytes of %d are spelt out", literals, len(target))
	}
}

func TestPhrasesFromElsewhereAreFollowedOnlyAmongScatteredBases(t *testing.T) {
	const rows, row, phrase = 1000, 1000, 80
	base := sample.Noise(1, rows*row)
	target := slices.Clone(base)
	for i := range rows {
		copy(target[i*row+row/2:], base[(i+rows/2)%rows*row&^(farStride-1):][:phrase])
	}
	for _, scattered := range []bool{false, true} {
		var e Encoder
		e.Reset(basesOf(base))
		e.Scattered = scattered
		jumps := 0
		e.Add(target, func(at, from, _ int) {
			if at != from {
				jumps++
			}
		})
		if !scattered && jumps > rows/10 || scattered && jumps < rows/2 {
			t.Errorf("scattered is %t, and %d of %d phrases were followed", scattered, jumps, rows)
		}
	}
}

func FuzzApply(f *testing.F) {
	f.Add([]byte{1, 4, 2}, []byte("x"), []byte("abcdefgh"), uint16(5))
	f.Fuzz(func(t *testing.T, steps, literals, base []byte, size uint16) {
		bases, out := basesOf(base), make([]byte, size)
		bases.Skip(8)
		copies, _ := Patch{steps, literals}.Apply(out, bases)
		if slices.ContainsFunc(copies, func(c Copy) bool { return c.Base != 0 || !c.Holds(out, base) }) {
			t.Fatalf("untrue copies: %v", copies)
		}
	})
}

func BenchmarkScatteredEdits(b *testing.B) {
	base := sample.Noise(1, 4<<20)
	target := slices.Clone(base)
	for i := 0; i < len(target)-50; i += 9000 {
		copy(target[i:], sample.Noise(byte(i), 50))
	}
	var e Encoder
	b.SetBytes(int64(len(target)))
	for b.Loop() {
		e.Reset(basesOf(base))
		e.Add(target, ignore)
	}
}
