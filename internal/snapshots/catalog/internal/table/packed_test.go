package table

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/record"
)

func TestAPackedVectorIsAVector(t *testing.T) {
	log := rapid.Map(rapid.Uint64Range(1, 12), func(n uint64) record.Log { return record.Log(n << 59) })
	vector := rapid.MapOf(log, rapid.Uint64Range(1, 5))
	rapid.Check(t, func(t *rapid.T) {
		want, more := record.Vector(vector.Draw(t, "vector")), record.Vector(vector.Draw(t, "more"))
		got := Pack(want).Raised(more)
		if want.Merge(more); !maps.Equal(got.Vector(), want) || len(got) != packedEntry*len(want) {
			t.Fatalf("got %v, want %v", got.Vector(), want)
		}
		if d := (record.Dot{Log: log.Draw(t, "log"), Seq: rapid.Uint64Range(0, 6).Draw(t, "seq")}); got.Has(d) != want.Has(d) {
			t.Fatalf("it is wrong about %v", d)
		}
	})
}
