package manifest_test

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

func TestSeekAndCursorFindTheFirstNameThatIsNotEarlier(t *testing.T) {
	name := func(i int) string { return fmt.Sprintf("%06d", i) }
	for _, end := range []int{0, 2, 40_000} { // The directory has the even numbers below it.
		nodes := chunk.Map{}
		b := manifest.NewDirBuilder(nil, func(n manifest.Node) error {
			nodes[n.Name] = n.Data
			return nil
		})
		for i := 0; i < end; i += 2 {
			if err := b.Add(&manifest.Entry{Name: name(i), Type: manifest.File}); err != nil {
				t.Fatal(err)
			}
		}
		top, err := b.Finish()
		if err != nil {
			t.Fatal(err)
		}
		cursor := manifest.NewCursor(nodes, manifest.Root(top))
		for from := 0; from < 2*end+3; from += 1 + from/20 {
			want := from + from%2
			if e, err := cursor.From(t.Context(), name(from)); err != nil || (e == nil) != (want >= end) || e != nil && e.Name != name(want) {
				t.Fatalf("from %d of %d, the cursor gives %v, %v", from, end, e, err)
			}
			for e, err := range manifest.Seek(t.Context(), nodes, manifest.Root(top), name(from)) {
				if err != nil || e.Name != name(want) {
					t.Fatalf("from %d of %d, Seek gives %v, %v, and not %d", from, end, e, err, want)
				}
				if want += 2; want > from+4000 {
					break
				}
			}
			if want < min(end, from+4000) {
				t.Fatalf("from %d of %d, Seek ends before %d", from, end, want)
			}
		}
	}
}
