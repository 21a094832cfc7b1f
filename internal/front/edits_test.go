package front_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestRawEditsArePatchedOnlyOnTheHostsOwnChunks(t *testing.T) {
	virtual.Test(t, testRawEditsArePatchedOnlyOnTheHostsOwnChunks)
}

func testRawEditsArePatchedOnlyOnTheHostsOwnChunks(t *testing.T) {
	const count, size = 12, 60_000
	s, h := startOneOf(t, 2)
	save := func(host string, seed int) (old []chunk.Chunk, id record.ID) {
		var parts []any
		for i := range count {
			old = append(old, chunk.New(sample.Text(seed+i, size)))
			parts = append(parts, string(old[i].Data))
		}
		snap := meshtest.Build(manifesttest.Tree{"/db": manifesttest.File(parts...)})
		snap.Host = host
		s.Save(snap)
		return old, snap.ID
	}
	own, base := save("web", 100)
	others, foreign := save("other", 200)
	if !call(h, api.Begin, &api.BeginRequest{Host: "web", Dataset: "d", Key: record.NewKey()}).TakesRaw {
		t.Error("a site with peers asks for compressed chunks")
	}

	whole := api.Stretch{Path: []byte("/db"), Length: count * size}
	for name, c := range map[string]struct {
		old     []chunk.Chunk
		base    record.ID
		edit    api.Stretch
		patched bool
	}{
		"its own":             {own, base, whole, true},
		"another's chunks":    {others, base, whole, false},
		"another's snapshot":  {others, foreign, whole, false},
		"outside the stretch": {own, base, api.Stretch{Path: whole.Path, Offset: whole.Length, Length: size}, false},
		"in no file":          {own, base, api.Stretch{Path: []byte("/"), Length: whole.Length}, false},
	} {
		req := &api.UploadRequest{Host: "web", Key: record.NewKey(), Base: c.base, Edits: []api.Stretch{c.edit}}
		var edited []chunk.Chunk
		for i, old := range c.old {
			edited = append(edited, chunk.New(slices.Concat(old.Data[:size/2], fmt.Append(nil, name), old.Data[size/2:])))
			req.Names, req.Like = append(req.Names, edited[i].Name), append(req.Like, []chunk.Name{old.Name})
		}
		req.Bulk = rpc.Bulk{Parts: block.Encodings(block.BuildRaw(edited, nil))}
		call(h, api.Upload, req)

		_, err := s.Lead().Group.Barrier(t.Context())
		meshtest.Must(t, err)
		found, err := s.Lead().Store.Lenient.GetBases(t.Context(), cpu.Local, req.Names, nil)
		meshtest.Must(t, err)
		for i, got := range found {
			if got == nil || !bytes.Equal(got.Data, edited[i].Data) || (got.Bases != nil) != c.patched {
				t.Fatalf("%s: chunk %d is lost, or a patch is not %v", name, i, c.patched)
			}
		}
	}
}
