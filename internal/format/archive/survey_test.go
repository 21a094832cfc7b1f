package archive

import (
	"bytes"
	"compress/gzip"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/sample"
)

// counted is a source that counts the bytes that it gives.
type counted struct {
	chunk.Source
	bytes atomic.Int64
}

func (c *counted) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	found, err := c.Source.Get(ctx, names)
	for _, data := range found {
		c.bytes.Add(int64(len(data)))
	}
	return found, err
}

func quicklyGzipped(content []byte) []byte {
	var b bytes.Buffer
	w, _ := gzip.NewWriterLevel(&b, gzip.BestSpeed)
	_, _ = w.Write(content)
	_ = w.Close()
	return b.Bytes()
}

// The indexes get so little room that these files stand for ones of many gigabytes.
func TestAFileFarLongerThanItsIndexFindsItsBases(t *testing.T) {
	t.Parallel()
	const room, spanSize = leastRoom, 1 << 20
	was := rows(200<<20, 0)
	store := chunk.Map{}
	old, _ := save(store, quicklyGzipped(was))
	file, _ := save(store, quicklyGzipped(slices.Concat(was[:90<<20], was[125<<20:]))) // A table has been dropped.
	data := &counted{Source: store}
	opener := Opener{room: room}
	unmatched := 0
	for offset := uint64(0); offset+spanSize < file.Size; offset += spanSize {
		route, err := opener.Survey(t.Context(), Source{store, data}, Span{File: file, Offset: offset, Size: spanSize, Old: []File{old}})
		if err != nil {
			t.Fatal(err)
		}
		if len(route.Hits) < spanSize/anchorSpacing || len(route.Points) == 0 {
			unmatched++
		}
		for _, f := range []File{old, file} {
			if weight := opener.index(f).weight.Load(); weight > room+3*readAhead {
				t.Fatalf("an index takes %d bytes", weight)
			}
		}
	}
	if unmatched > 1 {
		t.Errorf("%d spans have no base", unmatched)
	}
	if read, size := data.bytes.Load(), int64(old.Size+file.Size); read > 2*size {
		t.Errorf("it read %d bytes of files that have %d", read, size)
	}
}

func TestABombIsReadNoFurtherThanItsSizeAllows(t *testing.T) {
	t.Parallel()
	store := chunk.Map{}
	file, _ := save(store, bytes.Repeat(gzipped(make([]byte, 8<<20)), 500))
	var opener Opener
	route, err := opener.Survey(t.Context(), Source{store, store}, Span{File: file, Offset: file.Size - 100, Size: 100, Old: []File{file}})
	if read := opener.index(file).frontier(t.Context()).Content; err != nil || len(route.Points) > 0 || read > 600<<20 {
		t.Errorf("%d bytes were made of %d, and give %d points: %v", read, file.Size, len(route.Points), err)
	}
}

func TestCommonPhrasesDoNotMakeANamesakeTheOldVersion(t *testing.T) {
	log := func(seed uint64) (b []byte) {
		phrases, rng := sample.Text(9, 4<<20), rand.New(rand.NewPCG(seed, 0))
		for len(b) < 6<<20 {
			b = append(b, phrases[256*rng.IntN(len(phrases)/256):][:256]...)
		}
		return b
	}
	file := goZstd(log(1))
	if sent, _ := send(t, file, [][]byte{goZstd(log(2)), log(1)}, 250, false); sent > len(file)/50 {
		t.Errorf("a rotated log of %d bytes took %d", len(file), sent)
	}
}
