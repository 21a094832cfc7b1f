package api

import (
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Signatures lets a distant host send patches against chunks of which it has no copy.
var Signatures = rpc.Method[SignaturesRequest, SignaturesResponse]{
	Path: "/v1/backup/signatures", Allow: writers, MaxBytes: MaxNames * MaxLike * (chunk.NameSize + 4), Reserve: 8 << 20, Work: rpc.Transfer,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
}

// MaxBaseBytes bounds the chunks that one call signs, or that one upload's patches build on.
const MaxBaseBytes = 2 * MaxUploadBytes

// SignaturesRequest names chunks of a backup's base.
type SignaturesRequest struct {
	Base  record.ID
	Names []chunk.Name
	// Edits, unless empty, says where in Base they are, so that the site need not search it.
	Edits []Stretch `cbor:"Edits?,omitempty"`
}

// SignaturesResponse has the signature of each (see package delta). It is empty for one that
// the base lacks or that is past MaxBaseBytes, whether or not the site has it.
type SignaturesResponse struct{ Signatures [][]byte }
