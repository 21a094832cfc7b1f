// Package seed carries what a site lacks to it on disks.
//
// A disk holds only chunks. Which snapshots exist, a site learns from the others as
// always, and it lists one when its gate finds every chunk. So disks may come in any
// order, twice, damaged or never, and that costs only bytes on the WAN.
//
// The layout is in docs/formats/seed.md.
package seed

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"lukechampine.com/blake3"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/pack"
)

const (
	labelFile   = "meshvault-seed.json"
	labelFormat = 1
	// labelCopy is read if the label can't be. Without either, no pack of the disk can be opened.
	labelCopy = "meshvault-seed.copy"

	magic      = "MVSEED\x00\x01"
	headerSize = len(magic) + len(pack.ID{}) + 8
	// maxPiece bounds a pack, whatever its header says.
	maxPiece = 64 << 20
)

// label says what a disk holds. A volume that it doesn't count is unfinished.
type label struct {
	Format int    `json:"format"`
	Seed   string `json:"seed"`
	From   string `json:"from"`
	For    string `json:"for"`
	// KeyCheck tells a disk of another mesh from a damaged one.
	KeyCheck string `json:"key_check"`
	// Set names the last run of the export, whose Disks hold everything between them. This is number Disk of those.
	Set   string `json:"set,omitempty"`
	Disk  int    `json:"disk,omitempty"`
	Disks int    `json:"disks,omitempty"`
	// Volumes has the number of packs in each.
	Volumes []int `json:"volumes"`
}

func keyCheck(key [32]byte) string {
	var check [16]byte
	blake3.DeriveKey(check[:], "meshvault seed key check 1", key[:])
	return fmt.Sprintf("%x", check)
}

func parseLabel(path string) (l label, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return l, err
	}
	if err := json.Unmarshal(data, &l); err != nil {
		return l, fmt.Errorf("its %s is damaged: %w", filepath.Base(path), err)
	}
	return l, nil
}

func readLabel(dir string) (label, error) {
	l, err := parseLabel(filepath.Join(dir, labelFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		if copied, failure := parseLabel(filepath.Join(dir, labelCopy)); failure == nil {
			l, err = copied, nil
		}
	}
	if err != nil {
		return l, err
	}
	if l.Format != labelFormat {
		return l, fmt.Errorf("its format is %d, and this program reads %d", l.Format, labelFormat)
	}
	return l, nil
}

// write replaces a disk's label and then its copy, each whole or not at all.
func (l label) write(dir string) error {
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	for _, name := range []string{labelFile, labelCopy} {
		path := filepath.Join(dir, name)
		if err := config.WriteFile(path, data); err != nil {
			return err
		}
		_ = os.Chmod(path, 0o644) //nolint:gosec // Another user will import the disk, whose file system may have no modes.
	}
	return nil
}

// A volume is two files: its packs, and their trailers again, which a resumed export reads.
func packsPath(dir string, volume int) string {
	return filepath.Join(dir, fmt.Sprintf("%06d.packs", volume))
}

func trailersPath(dir string, volume int) string {
	return filepath.Join(dir, fmt.Sprintf("%06d.trailers", volume))
}

// piece is a pack from some offset to its end.
type piece struct {
	id     pack.ID
	offset uint32
	bytes  []byte
}

func (p piece) writeTo(w io.Writer) error {
	header := append([]byte(magic), p.id[:]...)
	header = binary.BigEndian.AppendUint32(header, p.offset)
	header = binary.BigEndian.AppendUint32(header, uint32(len(p.bytes)))
	if _, err := w.Write(header); err != nil {
		return err
	}
	_, err := w.Write(p.bytes)
	return err
}

// pieces yields those that it finds in r, and passes over whatever lies between them.
// The bytes of one are valid until the next.
func pieces(r io.Reader) iter.Seq2[piece, error] {
	return func(yield func(piece, error) bool) {
		in := bufio.NewReader(r)
		var body bytes.Buffer
		for {
			header, err := in.Peek(headerSize)
			if err != nil {
				if !errors.Is(err, io.EOF) {
					yield(piece{}, err)
				}
				return
			}
			fields, found := bytes.CutPrefix(header, []byte(magic))
			length := binary.BigEndian.Uint32(header[headerSize-4:])
			if !found || length > maxPiece {
				_, _ = in.Discard(1) // It has been peeked at.
				continue
			}
			p := piece{id: pack.ID(fields), offset: binary.BigEndian.Uint32(header[headerSize-8:])}
			_, _ = in.Discard(headerSize)
			body.Reset()
			_, err = body.ReadFrom(io.LimitReader(in, int64(length)))
			p.bytes = body.Bytes()
			if !yield(p, err) || err != nil {
				return
			}
		}
	}
}
