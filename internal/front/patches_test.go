package front_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/sample"
)

func TestAHostCanPatchItsOwnChunksAndNoOthers(t *testing.T) {
	s, h := start(t)
	own, others := chunk.New(sample.Text(1, 5000)), chunk.New(sample.Text(2, 5000))
	base := h.backup(string(own.Data), 1)
	foreign := meshtest.Build(manifesttest.Tree{"/secret": manifesttest.File(string(others.Data))})
	foreign.Host = "other"
	s.Save(foreign)

	signed := call(h, api.Signatures, &api.SignaturesRequest{Base: base.ID, Names: []chunk.Name{own.Name, others.Name}}).Signatures
	if len(signed[0]) == 0 || len(signed[1]) != 0 {
		t.Errorf("the signatures have %d and %d bytes", len(signed[0]), len(signed[1]))
	}
	if _, err := client.Call(t.Context(), h.Site, api.Signatures, &api.SignaturesRequest{Base: foreign.ID, Names: []chunk.Name{others.Name}}); err == nil {
		t.Error("another host's snapshot serves as a base")
	}
	upload := func(old chunk.Chunk, name func([]byte) chunk.Name) error {
		data := append([]byte("new"), old.Data...)
		patch, _ := delta.Against(data, [][]byte{delta.Sign(old.Data)})
		_, err := client.Call(t.Context(), h.Site, api.Upload, &api.UploadRequest{
			Host: "web", Key: record.NewKey(), Base: base.ID, Names: []chunk.Name{name(data)}, Like: [][]chunk.Name{{old.Name}}, Patched: []int{len(data)},
			Bulk: rpc.Bulk{Parts: block.Encodings(block.Build([]chunk.Chunk{{Data: patch.Marshal()}}))},
		})
		return err
	}
	meshtest.Must(t, upload(own, chunk.Sum))
	if err := upload(others, chunk.Sum); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("a patch against another host's chunk: %v", err)
	}
	if err := upload(own, func([]byte) chunk.Name { return others.Name }); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("a patch that makes other bytes than its name says: %v", err)
	}
}
