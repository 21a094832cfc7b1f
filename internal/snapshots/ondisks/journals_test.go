package ondisks

import (
	"encoding/binary"
	"testing"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// bucketState returns the rows of a bucket that has some writes, of which the first are sealed.
func bucketState(log record.Log, sealed, written uint64) kv.Reader {
	const name = "host\x00repo\x00"
	rows, h := &kv.Memory{}, journal.Head{SealedPage: sealed, LastPage: written}
	h.State.Writes.Recent = []record.Dot{{Log: log, Seq: sealed}}
	rows.Set([]byte("bh"+name), kv.Encode(h))
	for n := sealed + 1; n <= written; n++ {
		page := struct{ Writes []byte }{kv.Encode([]tree.Write{{Number: record.Dot{Log: log, Seq: n}}})}
		rows.Set(binary.BigEndian.AppendUint64([]byte("bw"+name), n), kv.Encode(page))
		rows.Set([]byte("bd"+name), []byte{})
	}
	return rows
}

func TestACopyIsCoveredOnlyByAStateWithItsUnsealedWrites(t *testing.T) {
	covered := coverTest(bucketState(1, 1, 3))
	for name, c := range map[string]struct {
		state kv.Reader
		want  bool
	}{
		"no bucket":               {&kv.Memory{}, false},
		"one write less":          {bucketState(1, 1, 2), false},
		"another leader's writes": {bucketState(2, 4, 5), false},
		"the same writes":         {bucketState(1, 1, 3), true},
		"their seal":              {bucketState(1, 3, 3), true},
	} {
		if covered(c.state) != c.want {
			t.Errorf("a state with %s covers the copy: %v", name, !c.want)
		}
	}
}
