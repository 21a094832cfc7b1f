package shard

import (
	"errors"
	"io"

	"github.com/meshvault/meshvault/internal/format/pack"
)

// Found is a shard in a volume that is read with no node and no map.
type Found struct {
	_     struct{} `cbor:",toarray"`
	Name  Name
	Label Label
	// Offset is where its record starts.
	Offset int64
}

// IsVolume reports whether a file has the name of a volume.
func IsVolume(file string) bool {
	_, ok := parseVolumeFile(file)
	return ok
}

// Survey visits the shards in the volume that has this file name and size.
func Survey(volume io.ReaderAt, file string, size int64, visit func(Found) error) error {
	id, _ := parseVolumeFile(file) // With another name, no header passes its check.
	_, err := eachHeader(id, 0, roundUp(size), func(at place, buf []byte) error {
		n, err := volume.ReadAt(buf, at.Offset)
		if clear(buf[n:]); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}, func(h header, at place) error {
		if code := h.label.Code; code.Data < 1 || code.Data > pack.MaxData || h.label.Index >= code.Width() ||
			h.size != code.ShardSize() || h.label.Trailer >= code.Size {
			return nil
		}
		return visit(Found{Name: h.name, Label: h.label, Offset: at.Offset})
	})
	return err
}

// ReadAt fills buf from an offset in the shard. It checks nothing.
func (f Found) ReadAt(volume io.ReaderAt, buf []byte, offset uint32) error {
	_, err := volume.ReadAt(buf, f.Offset+dataOffset(f.Label.Code.ShardSize())+int64(offset))
	return err
}

// ReadAll returns the shard, and its pages that fail their checks or can't be read.
func (f Found) ReadAll(volume io.ReaderAt) (data []byte, rotten []uint32) {
	size := f.Label.Code.ShardSize()
	buf := make([]byte, dataOffset(size)+int64(size))
	_, _ = volume.ReadAt(buf, f.Offset) // What is not read fails its check.
	data = buf[dataOffset(size):]
	return data, f.Name.rottenPages(buf[headerSize:], data)
}
