package journal

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// partRow returns what names one upload of a part for good: its row's key, and the sum of its value.
func partRow(key, value []byte) string {
	sum := chunk.Sum(value)
	return string(key) + string(sum[:])
}

// DropParts takes parts whose bytes are lost out of their uploads. A completion then gets InvalidPart until the client sends them again.
// The holders are from Roots. A part that has been sent again since then stays.
func (j *Journal) DropParts(ctx context.Context, holders []gate.Holder) error {
	rows := make([][]byte, len(holders))
	for i, h := range holders {
		rows[i] = []byte(h.Part)
	}
	_, err := dropParts.Propose(ctx, j.group, &rows)
	return err
}

var dropParts = consensus.Irreversible(consensus.Command[[][]byte, rpc.Empty]{Kind: "bucket.drop-parts", Format: 7, Apply: applyDropParts})

func applyDropParts(tx kv.Tx, _ consensus.Position, rows *[][]byte) (*rpc.Empty, error) {
	for _, row := range *rows {
		key := row[:max(len(row)-chunk.NameSize, 0)]
		if value, found := tx.Get(key); !found || partRow(key, value) != string(row) {
			continue
		}
		id := bucketOf(parts, key)
		was := Load(tx, id)
		h := was
		tx.Delete(key)
		h.Revision++
		h.UploadRows--
		h.save(tx, id, &was)
	}
	return &rpc.Empty{}, nil
}
