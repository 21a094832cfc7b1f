package upload

import (
	"sync"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
)

// inlineNames is how many names the receipts in memory may have before they are spilled.
const inlineNames = api.MaxInlineNames / 2

// proof is what a commit shows for the chunks that are not in its base. So that
// it stays small, most receipts of a large backup are stored at the site.
type proof struct {
	mu       sync.Mutex
	receipts []api.Receipt
	names    int // in receipts
	// spilled names the chunks that hold the other receipts, and ofSpilled has
	// the receipts for those chunks themselves.
	spilled   []chunk.Name
	ofSpilled []api.Receipt
}

// keep adds a receipt to the proof.
func (u *Uploader) keep(r api.Receipt) {
	p := &u.proof
	p.mu.Lock()
	defer p.mu.Unlock()
	p.receipts = append(p.receipts, r)
	p.names += len(r.Names)
	if p.names < inlineNames || u.DryRun {
		return
	}
	pieces, err := pack(p.receipts)
	if err != nil {
		u.fail(err)
		return
	}
	b := u.newBatch()
	defer b.free()
	b.Local = true
	for _, block := range u.encode(pieces, nil) {
		b.add(block)
	}
	lineFree, err := u.reserveLine(b)
	if err != nil {
		u.fail(err)
		return
	}
	receipt, err := u.send(b, lineFree)
	if err != nil {
		u.fail(err)
		return
	}
	p.spilled = append(p.spilled, receipt.Names...)
	p.ofSpilled = append(p.ofSpilled, receipt)
	p.receipts, p.names = nil, 0
}

// pack encodes receipts into as few chunks as will hold them.
func pack(receipts []api.Receipt) (pieces []Piece, err error) {
	var data []byte
	for _, r := range receipts {
		encoded, err := api.EncodeReceipt(r)
		if err != nil {
			return nil, err
		}
		if len(data)+len(encoded) > chunk.MaxSize {
			pieces = append(pieces, Piece{Chunk: chunk.New(data)})
			data = nil
		}
		data = append(data, encoded...)
	}
	return append(pieces, Piece{Chunk: chunk.New(data)}), nil
}
