package tree

import (
	"encoding/base64"
	"fmt"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

const stateAnnotation = "bucket"

// Seal returns the snapshot that stands for s. The caller adds its Time and Key, and
// as its Parents the seals that s was made from. The catalog takes a seal to cover its parents.
func (s State) Seal(id bucket.ID) record.Snapshot {
	root := s.Root
	s.Root = chunk.Name{}
	return record.Snapshot{
		Host: id.Owner, Dataset: record.SealsDataset(id.Name), Kind: record.KindSeal, Root: root,
		Paths: [][]byte{[]byte("/")}, MadeBy: record.JobOf([]string{"/"}),
		Files: uint64(s.Totals.Objects + s.Totals.Removed), Bytes: uint64(s.Totals.Bytes + s.Totals.RemovedBytes),
		Annotations: map[string]string{stateAnnotation: base64.RawStdEncoding.EncodeToString(encode(&s))},
	}
}

// StateOf returns the state of a seal or a restore point.
func StateOf(snapshot *record.Snapshot) (s State, err error) {
	if !snapshot.OfBucket() {
		return State{}, fmt.Errorf("snapshot %s is no bucket's", snapshot.ID().Short())
	}
	data, err := base64.RawStdEncoding.DecodeString(snapshot.Annotations[stateAnnotation])
	if err == nil {
		err = decoding.Unmarshal(data, &s)
	}
	if err != nil {
		return State{}, fmt.Errorf("%w: the bucket's state in snapshot %s: %w", record.ErrCorrupt, snapshot.ID().Short(), err)
	}
	s.Root = snapshot.Root
	return s, nil
}
