package delta

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/sample"
)

func TestAPatchMadeFromSignaturesAloneIsSmallAndRight(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old := sample.Noise(rapid.Int().Draw(t, "seed"), rapid.IntRange(0, 50_000).Draw(t, "size"))
		cut := rapid.IntRange(0, len(old)).Draw(t, "cut")
		target, edits := bytes.Clone(old), rapid.IntRange(0, 5).Draw(t, "edits")
		for range edits {
			at := rapid.IntRange(0, len(target)).Draw(t, "at")
			target = slices.Replace(target, at, min(len(target), at+rapid.IntRange(0, 20).Draw(t, "lost")), []byte("new")...)
		}
		made, err := Against(target, [][]byte{Sign(old[:cut]), Sign(nil), Sign(old[cut:])})
		if err != nil || len(made.Literals) > (2*edits+2)*(signedBytes+20) {
			t.Fatalf("%d edits take %d bytes: %v", edits, len(made.Literals), err)
		}
		var bases Bases
		bases.Add(old)
		p, _ := Unmarshal(made.Marshal())
		out := make([]byte, len(target))
		if _, err := p.Apply(out, &bases); err != nil || !bytes.Equal(out, target) {
			t.Fatalf("the patch makes other bytes: %v", err)
		}
	})
}

func FuzzSignature(f *testing.F) {
	f.Add(Sign(sample.Text(1, 1000)), sample.Text(1, 1200))
	f.Fuzz(func(t *testing.T, signature, target []byte) {
		if p, err := Against(target, [][]byte{signature}); err == nil && len(p.Literals) > len(target) {
			t.Errorf("%d bytes take %d literals", len(target), len(p.Literals))
		}
		_, _ = Unmarshal(signature)
	})
}
