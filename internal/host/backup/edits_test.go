package backup_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/sample"
)

func TestEditsGoRawWithTheStretchesThatHoldTheirHints(t *testing.T) {
	h := newHost(t)
	dump := sample.Text(1, 2<<20)
	h.write("night-1/dump-1.sql", dump)
	h.backup()
	base := h.root
	h.rename("night-1", "night-2")
	h.rename("night-2/dump-1.sql", "night-2/dump-2.sql")
	h.loseCache()

	raw := 0
	h.site.before = func(req any) error {
		upload, ok := req.(*api.UploadRequest)
		if !ok {
			return nil
		}
		named := map[chunk.Name]bool{}
		for _, e := range upload.Edits {
			file, err := manifest.Lookup(t.Context(), h.site.chunks, base, string(e.Path))
			if err != nil {
				return err
			}
			for span, err := range manifest.Extents(t.Context(), h.site.chunks, file, e.Offset, e.Offset+e.Length) {
				named[span.Name] = err == nil
			}
		}
		blocks, err := block.DecodeAll(upload.Bytes())
		for _, b := range blocks {
			if len(b.Encoded) < b.Size() || !block.WorthCompressing(b.Chunks[0].Data) {
				continue
			}
			raw++
			like := upload.Like[slices.Index(upload.Names, b.Chunks[0].Name)]
			if len(like) == 0 || slices.ContainsFunc(like, func(name chunk.Name) bool { return !named[name] }) {
				t.Errorf("the hints %v of a raw chunk are not in %v", like, upload.Edits)
			}
		}
		return err
	}
	for _, takesRaw := range []bool{true, false} {
		raw, h.site.takesRaw = 0, takesRaw
		dump = edited(dump, 20_000)
		h.write("night-2/dump-2.sql", dump)
		h.backup()
		if (raw > 0) != takesRaw {
			t.Errorf("%d chunks came raw, where the site said %v", raw, takesRaw)
		}
	}
}
