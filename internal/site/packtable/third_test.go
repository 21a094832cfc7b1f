package packtable

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestRowsGrowOnlyWithAThirdParityShard(t *testing.T) {
	for third, want := range map[bool]string{false: "89 83 2", true: "8a 84 1"} {
		p := &Pack{Number: 1, Size: 100, Shards: []Shard{{Node: 1}, {Node: 2}, {Node: 3}, {Node: cborFalse}}, Condemned: cborFalse, Third: third}
		row, shape := kv.Encode(p), kv.Encode(p.Shape())
		if got := fmt.Sprintf("%x %x %d", row[0], shape[0], p.Code().Data); got != want {
			t.Errorf("with Third %v, the arrays' heads and the data shards are %s", third, got)
		}
		if !reflect.DeepEqual(decodeRow(row), p) || !reflect.DeepEqual(kv.Decode[Shape](shape), p.Shape()) {
			t.Errorf("%x and %x decode to something else", row, shape)
		}
	}
}
