package record_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"reflect"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/record/recordtest"
)

var (
	key      = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	snapshot = record.Snapshot{
		Host: "web-1", Dataset: "default", Origin: "hamburg", Time: time.Date(12345, 6, 7, 8, 9, 10, 11, time.UTC), Order: 7,
		Parents: []record.ID{{1}}, Root: [32]byte{2}, Key: record.Key{3}, Paths: [][]byte{[]byte("/srv/\xff")}, Tags: []string{"nightly"},
		Files: 4, Bytes: 5, Omitted: 6, Changed: 7,
	}
	commit = record.Record{Site: "hamburg", At: record.Dot{Log: 9, Seq: 2}, Clock: 7, Prev: record.Hash{4}, Body: record.Body{Commit: oldSamples()["first"].encoded}}
)

// This hash is the format. If it changes, every log forks.
func TestEncodingsAreStable(t *testing.T) {
	if sum := commit.Sign(key).Hash(); hex.EncodeToString(sum[:]) != "dcc34cdf41d1a6f40bd1e0efb4977ef1dbed17443bbbca0415b508dea3e41196" {
		t.Errorf("the record's hash is %x", sum)
	}
}

func TestASnapshotKeepsItsIDHoweverItTravels(t *testing.T) {
	decoded, err := record.DecodeSnapshot(snapshot.Encode())
	if err != nil || fieldsOf(decoded) != fieldsOf(snapshot) || decoded.ID() != snapshot.ID() {
		t.Fatalf("decoded %+v, %v", decoded, err)
	}
	if host, dataset := record.DatasetOf(snapshot.Encode()); host != snapshot.Host || dataset != snapshot.Dataset {
		t.Errorf("its dataset is read as %s of %s", dataset, host)
	}
	a := record.Snapshot{Time: snapshot.Time}
	b := record.Snapshot{Time: snapshot.Time.In(time.FixedZone("", 3600)), Parents: []record.ID{}, Paths: [][]byte{}, Tags: []string{}}
	if a.ID() != b.ID() {
		t.Error("a time zone or an empty list changes the ID")
	}
}

func TestTheSignatureCoversEveryByte(t *testing.T) {
	signed, public := commit.Sign(key), key.Public().(ed25519.PublicKey)
	if decoded, err := signed.Decode(); err != nil || !reflect.DeepEqual(*decoded, commit) || !signed.SignedBy(public) {
		t.Fatalf("decoded %+v, %v", decoded, err)
	}
	for i := range signed {
		damaged := bytes.Clone(signed)
		damaged[i] ^= 1
		if record.Signed(damaged).SignedBy(public) || signed[:i].SignedBy(public) {
			t.Fatalf("damage at byte %d goes unnoticed", i)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(commit.Sign(key)))
	f.Add(snapshot.Encode())
	f.Add(recordtest.WithKey(snapshot.Encode(), 900, 1))
	for _, old := range oldSamples() {
		f.Add(old.encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := record.Signed(data).Decode(); err == nil {
			if again, err := r.Sign(key).Decode(); err != nil || again.At != r.At {
				t.Errorf("a record that decodes does not survive encoding: %v", err)
			}
		}
		if s, err := record.DecodeSnapshot(data); err == nil {
			if again, err := record.DecodeSnapshot(s.Encode()); err != nil || again.ID() != s.ID() {
				t.Errorf("a snapshot that decodes does not keep its ID: %v", err)
			}
			if again, err := record.DecodeSnapshot(s.Reencode()); err != nil || again.Root != s.Root {
				t.Errorf("a snapshot that decodes cannot be encoded again: %v", err)
			}
		}
	})
}
