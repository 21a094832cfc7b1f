// Package seed writes and reads seed disks and archives, which have one format.
//
// A seed disk carries what a site lacks to it, and holds only chunks. Which snapshots exist, a site
// learns from the others as always, and it lists one when its gate finds every chunk. So disks may
// come in any order, twice, damaged or never, and that costs only bytes on the WAN.
//
// An archive has no site to fall back on. It holds every chunk of its snapshots, and their records.
// What describes many files is there twice, so one damaged place costs only the files whose data it hits.
//
// No file that the label counts is ever written again, and a record is written only after the
// label counts all of its snapshot's chunks. The layout is in docs/formats/seed.md.
package seed

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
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
	// For is empty in an archive.
	For string `json:"for"`
	// KeyCheck tells a disk of another mesh from a damaged one.
	KeyCheck string `json:"key_check"`
	// Set names the last run of the export, whose Disks hold everything between them. This is number Disk of those.
	Set   string `json:"set,omitempty"`
	Disk  int    `json:"disk,omitempty"`
	Disks int    `json:"disks,omitempty"`
	// Volumes has the number of packs in each.
	Volumes []int `json:"volumes"`
	// In an archive, Manifests has the number of packs that each volume holds twice, and Lists the number of snapshots in each list.
	Manifests []int `json:"manifests,omitempty"`
	Lists     []int `json:"lists,omitempty"`
	// Marks has, for each list, the markOf each of its snapshots. So a lost record is known again when a later list has it.
	// It is outside Sum, and a list may have none, since release 0.4 drops them.
	Marks [][]string `json:"marks,omitempty"`
	// Sum keeps a label that has rotted into other valid JSON from having a volume overwritten.
	Sum string `json:"sum,omitempty"`
}

func (l label) isArchive() bool { return l.For == "" }

func (l label) sum() string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Appendln(nil, l.Format, l.Seed, l.For, l.KeyCheck, l.Volumes, l.Manifests, l.Lists)))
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
	if l.Sum != "" && l.Sum != l.sum() {
		return l, fmt.Errorf("its %s is damaged: it fails its checksum", filepath.Base(path))
	}
	return l, nil
}

func readLabel(dir string) (label, error) {
	l, err := parseLabel(filepath.Join(dir, labelFile))
	if err != nil {
		if copied, failure := parseLabel(filepath.Join(dir, labelCopy)); failure == nil || errors.Is(err, os.ErrNotExist) {
			l, err = copied, failure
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
func (l *label) write(dir string) error {
	l.Sum = l.sum()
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

// A volume is two files: its packs, and their trailers again, which say what it holds.
// An archive's has a third, with the packs of manifest nodes again.
func packsPath(dir string, volume int) string     { return numbered(dir, volume, "packs") }
func trailersPath(dir string, volume int) string  { return numbered(dir, volume, "trailers") }
func manifestsPath(dir string, volume int) string { return numbered(dir, volume, "manifests") }

// listPaths returns the two files that have one list of snapshots.
func listPaths(dir string, list int) []string {
	return []string{numbered(dir, list, "snapshots"), numbered(dir, list, "snapshots-copy")}
}

func numbered(dir string, number int, kind string) string {
	return filepath.Join(dir, fmt.Sprintf("%06d.%s", number, kind))
}

// piece is a pack from some offset to its end.
type piece struct {
	id     pack.ID
	offset uint32
	bytes  []byte
	// start is where the bytes were in the file from which they were read.
	start int64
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
		for at := int64(0); ; {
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
				at++
				continue
			}
			p := piece{id: pack.ID(fields), offset: binary.BigEndian.Uint32(header[headerSize-8:])}
			_, _ = in.Discard(headerSize)
			body.Reset()
			_, err = body.ReadFrom(io.LimitReader(in, int64(length)))
			p.bytes, p.start = body.Bytes(), at+int64(headerSize)
			at = p.start + int64(len(p.bytes))
			if !yield(p, err) || err != nil {
				return
			}
		}
	}
}
