package seed

import (
	"context"
	"encoding/hex"
	"io"
	"math"
	"os"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"lukechampine.com/blake3"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/sectors"
)

// listingsPerPack keeps a pack of the largest records within maxPiece.
const listingsPerPack = maxPiece / record.MaxSize / 2

// listing is one frame of a list of snapshots.
type listing struct {
	Record  []byte         `cbor:"1,keyasint"`
	Verdict record.Verdict `cbor:"2,keyasint"`
}

// addList writes both files of a list, which counts once the label has been written.
func (w *writer) addList(snapshots []api.SnapshotInfo, key [32]byte) (err error) {
	files, err := create(w.nextList(), w.nextVolume())
	if err != nil {
		return err
	}
	if err = writeList(io.MultiWriter(files[0], files[1]), snapshots, key); err == nil {
		err = finish(w.dir, files)
	}
	if err != nil {
		discard(files)
		return err
	}
	w.label.Lists = append(w.label.Lists, len(snapshots))
	var marks []string
	for _, info := range snapshots {
		marks = append(marks, markOf(info.ID, key))
	}
	slices.Sort(marks)
	w.label.Marks = append(w.label.Marks, marks)
	return nil
}

// markOf stands for a snapshot in a label, which is not encrypted.
func markOf(id record.ID, key [32]byte) string {
	var mark [8]byte
	blake3.DeriveKey(mark[:], "meshvault archive mark 1", append(key[:], id[:]...))
	return hex.EncodeToString(mark[:])
}

func writeList(out io.Writer, snapshots []api.SnapshotInfo, key [32]byte) (err error) {
	for some := range slices.Chunk(snapshots, listingsPerPack) {
		frames := make([]pack.Block, len(some))
		for i, info := range some {
			if frames[i].Encoded, err = cbor.Marshal(listing{info.Snapshot.Encode(), info.Verdict}); err != nil {
				return err
			}
		}
		id := pack.NewID()
		if err := (piece{id: id, bytes: pack.NewCipher(key, id).Seal(nil, frames).Bytes}).writeTo(out); err != nil {
			return err
		}
	}
	return nil
}

// readList returns the snapshots that can be read in one file of a list.
func readList(ctx context.Context, path string, key [32]byte) (snapshots []api.SnapshotInfo, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for p, err := range pieces(io.NewSectionReader(sectors.Of(ctx, f), 0, math.MaxInt64)) {
		if err != nil {
			return snapshots, err
		}
		for frame := range pack.NewCipher(key, p.id).Salvage(p.bytes) {
			var l listing
			if err := cbor.Unmarshal(frame, &l); err != nil {
				return snapshots, err
			}
			s, err := record.DecodeSnapshot(l.Record)
			if err != nil {
				return snapshots, err
			}
			snapshots = append(snapshots, api.SnapshotInfo{ID: s.ID(), Snapshot: s, Verdict: l.Verdict})
		}
	}
	return snapshots, nil
}
