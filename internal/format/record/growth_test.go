package record_test

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/record/recordtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func fieldsOf(s record.Snapshot) string {
	date := s.Time.String()
	s.Time = time.Time{} // JSON has no year of five digits.
	return date + string(must(json.Marshal(s)))
}

// The hash is the format.
func TestEveryFieldIsEncoded(t *testing.T) {
	s := snapshot
	s.MadeBy, s.Passed, s.Began, s.Private, s.Imported, s.Dropped = record.Job{8}, []record.ID{{5}}, 6, true, true, 2
	s.ImportedAt = time.Unix(1e9, 0).UTC()
	s.Kind, s.LockedUntil, s.Annotations = "image", time.Unix(2e9, 0).UTC(), map[string]string{"bitmap": "night-7", "a": ""}
	if got := must(record.DecodeSnapshot(s.Encode())); fieldsOf(got) != fieldsOf(s) || got.ID().String() != "cd52d9e86d85b636cca7dc45545de6cea2fe07922103281d2614bd5ad2672dbe" {
		t.Errorf("ID %s, fields %s", got.ID(), fieldsOf(got))
	}
	s.Busy, s.Unread = true, 9
	if got := must(record.DecodeSnapshot(s.Encode())); fieldsOf(got) != fieldsOf(s) || string(recordtest.WithKey(recordtest.WithKey(s.Encode(), 26, true), 27, 9)) != string(s.Encode()) {
		t.Errorf("with keys 26 and 27, the fields are %s", fieldsOf(got))
	}
	if got := must(record.DecodeSnapshot(recordtest.WithKey(s.Encode(), 28, 7))); got.Recipe != 7 || string(got.Reencode()) != string(got.Encode()) {
		t.Errorf("with key 28, the recipe is %d", got.Recipe)
	}
	dated := must(record.DecodeSnapshot(recordtest.WithKey(recordtest.WithKey(s.Encode(), 32, 7), 33, 5)))
	if dated.Started.Unix() != 7 || dated.Previous.Unix() != 5 || string(dated.Reencode()) != string(dated.Encode()) {
		t.Errorf("with keys 32 and 33, it started at %s, and the previous one is of %s", dated.Started, dated.Previous)
	}
	cleared := must(record.DecodeSnapshot(s.Encode()))
	cleared.Annotations = nil
	if got := must(record.DecodeSnapshot(cleared.Reencode())); got.Annotations != nil {
		t.Error("a field that was cleared came back as an unknown one")
	}
}

func TestAnUnknownFieldSurvivesMessagesAndCommits(t *testing.T) {
	later := must(record.DecodeSnapshot(recordtest.WithKey(snapshot.Encode(), 900, []string{"later"})))
	if later.ID() == snapshot.ID() || fieldsOf(later) != fieldsOf(snapshot) {
		t.Fatalf("decoded as %+v", later)
	}
	type message struct{ Snapshot record.Snapshot }
	var received message
	if err := cbor.Unmarshal(must(cbor.Marshal(message{later})), &received); err != nil || received.Snapshot.ID() != later.ID() {
		t.Errorf("a message changed the ID: %v", err)
	}
	later.Order = 8
	if got, want := later.Reencode(), recordtest.WithKey(later.Encode(), 6, 8); string(got) != string(want) {
		t.Errorf("with a new order it is %x, not %x", got, want)
	}
}

func TestAnUnknownKeyOfABodyHasNoEffect(t *testing.T) {
	signed := recordtest.SignWithKey(commit, key, 900, "later")
	if r, err := signed.Decode(); err != nil || !reflect.DeepEqual(r.Body, commit.Body) || !signed.SignedBy(key.Public().(ed25519.PublicKey)) {
		t.Errorf("decoded %+v, %v", r, err)
	}
}

// A site that passed over a snapshot which it cannot read would acknowledge it, and never list it.
func TestALaterVersionStopsTheReader(t *testing.T) {
	later := recordtest.WithKey(recordtest.WithKey(snapshot.Encode(), 0, 5), 1, []int{1})
	laterRecord := commit.Sign(key)
	laterRecord[1]++
	for name, signed := range map[string]record.Signed{
		"commit": (&record.Record{Site: "a", At: commit.At, Body: record.Body{Commit: later}}).Sign(key),
		"revive": (&record.Record{Site: "a", At: commit.At, Body: record.Body{Revive: &record.Revive{Snapshot: later}}}).Sign(key),
		"record": laterRecord,
	} {
		if _, err := signed.Decode(); !errors.Is(err, record.ErrNewer) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnnotationsAreBounded(t *testing.T) {
	for _, c := range []struct {
		count, each int
		ok          bool
	}{{64, 64, true}, {65, 2, false}, {1, 4097, false}} {
		s := record.Snapshot{Annotations: map[string]string{}}
		for i := range c.count {
			s.Annotations[fmt.Sprintf("%02d", i)] = strings.Repeat("v", c.each-2)
		}
		if _, err := record.DecodeSnapshot(s.Encode()); (err == nil) != c.ok {
			t.Errorf("%d annotations of %d bytes: %v", c.count, c.each, err)
		}
	}
}
