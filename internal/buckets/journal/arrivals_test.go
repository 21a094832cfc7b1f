package journal

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestAnArrivalIsNeverEarlyAndHardlyLate(t *testing.T) {
	tx, id, random := kv.NewMemory(), bucket.ID{Owner: "db", Name: "b"}, rand.New(rand.NewPCG(1, 2))
	came, now := map[record.Dot]time.Duration{}, time.Duration(0)
	for seq := range uint64(30_000) {
		now += time.Duration(random.Int64N(int64(4 * time.Second)))
		write := record.Dot{Log: record.Log(1 + random.IntN(2)), Seq: seq + 1}
		came[write] = now
		Arrivals{[]record.Dot{write}, now}.note(tx, id)
	}
	for write, want := range came {
		if got, noted := arrivalOf(tx, id, write); !noted || got < want || got > want+arrivalSlot+(now-want)/arrivalPrecision {
			t.Fatalf("write %v came at %v, and at %v it seems to have come at %v", write, want, now, got)
		}
	}
	rows := 0
	for range kv.Prefix(tx, []byte(arrivals)) {
		rows++
	}
	if t.Logf("%d rows for %d writes in %v", rows, len(came), now); rows > 3000 {
		t.Fail()
	}
}
