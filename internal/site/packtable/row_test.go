package packtable

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/site/kv"
)

func drawPack(t *rapid.T) *Pack {
	long, short := rapid.Uint64(), rapid.Uint32()
	p := &Pack{
		Number: long.Draw(t, "number"), Size: short.Draw(t, "size"), Trailer: short.Draw(t, "trailer"), Chunks: short.Draw(t, "chunks"),
		Layout: short.Draw(t, "layout"), Added: long.Draw(t, "added"), Condemned: long.Draw(t, "condemned"), Third: rapid.Bool().Draw(t, "third"),
	}
	copy(p.ID[:], rapid.SliceOfN(rapid.Byte(), len(p.ID), len(p.ID)).Draw(t, "id"))
	for range rapid.IntRange(0, 30).Draw(t, "shards") {
		p.Shards = append(p.Shards, Shard{Node: long.Draw(t, "node"), Stamp: long.Draw(t, "stamp"), Nonce: short.Draw(t, "nonce"), Bad: rapid.Bool().Draw(t, "bad")})
	}
	for range rapid.IntRange(0, 30).Draw(t, "dependencies") {
		p.Dependencies = append(p.Dependencies, Dependency{Pack: long.Draw(t, "base"), Bytes: short.Draw(t, "bytes")})
	}
	return p
}

func TestARowDecodesToItsPackAndACutOneDoesNot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawPack(t)
		row := encodeRow(p)
		if got := decodeRow(row); !reflect.DeepEqual(got, p) {
			t.Fatalf("got %+v", got)
		}
		reused := drawPack(t)
		if reused.read(row); len(p.Shards) > 0 && !reflect.DeepEqual(reused, p) {
			t.Fatalf("over another pack, got %+v", reused)
		}
		cut := rapid.IntRange(0, len(row)-1).Draw(t, "cut")
		defer func() {
			if recover() == nil && cut != len(kv.Encode(p)) {
				t.Fatal("a cut row was taken")
			}
		}()
		decodeRow(row[:cut])
	})
}
