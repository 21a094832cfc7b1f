package offline

import (
	"context"
	"io"
	"os"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/host/seed"
	"github.com/meshvault/meshvault/internal/sectors"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// archive is a medium whose references are each a seed.Stored.
type archive struct{ *seed.Archive }

func (v visitor) stored(at seed.Stored, entries []pack.Entry) error {
	return v.entries(kv.Encode(at), entries)
}

func (a archive) trailers(ctx context.Context, _ *index, v visitor) error {
	return a.Trailers(ctx, v.stored)
}

func (a archive) scan(ctx context.Context, _ *index, all bool, v visitor) error {
	return a.Scan(ctx, all, v.stored)
}

func (a archive) open(ctx context.Context, _ *index, ref []byte) (*packReader, error) {
	at := kv.Decode[seed.Stored](ref)
	return &packReader{a.Cipher(at.ID), []func([]byte, uint32){func(buf []byte, offset uint32) {
		_ = withFile(ctx, string(at.Path), func(f io.ReaderAt) error {
			_, err := f.ReadAt(buf, at.Start+int64(offset))
			return err
		})
	}}}, nil
}

// withFile has a file read past its bad sectors. None stays open, since there may be 100,000.
func withFile(ctx context.Context, path string, read func(io.ReaderAt) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return read(sectors.Of(ctx, f))
}
