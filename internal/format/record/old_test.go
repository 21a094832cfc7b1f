package record_test

import (
	"bytes"
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/format/record"
)

type oldSample struct {
	id, draftID    string
	encoded, draft []byte
}

// oldSamples has each of the seven layouts of versions 1 to 3, and an import.
func oldSamples() map[string]oldSample {
	samples := map[string]oldSample{}
	for line := range strings.Lines(string(must(os.ReadFile("testdata/old-snapshots.txt")))) {
		if f := strings.Fields(line); f[0] != "#" {
			samples[f[0]] = oldSample{f[1], f[4], must(hex.DecodeString(f[2])), must(hex.DecodeString(f[3]))}
		}
	}
	return samples
}

func TestOldSnapshotsKeepTheirIDsAndFields(t *testing.T) {
	samples := oldSamples()
	if s := must(record.DecodeSnapshot(samples["imported"].encoded)); !s.Imported || s.ID().String() != samples["imported"].id {
		t.Errorf("an import is decoded as %+v", s)
	}
	for i, name := range []string{"first", "second", "third", "renewing", "begun", "sparing", "private"} {
		got, want := must(record.DecodeSnapshot(samples[name].encoded)), snapshot
		if want.Private = name == "private"; i >= 2 {
			want.MadeBy, want.Passed = record.Job{8}, []record.ID{{5}}
		}
		if name == "begun" {
			want.Began = 6
		}
		if got.ID().String() != samples[name].id || fieldsOf(got) != fieldsOf(want) {
			t.Errorf("%s: ID %s, fields %s", name, got.ID(), fieldsOf(got))
		}
		if host, dataset := record.DatasetOf(samples[name].encoded); host != want.Host || dataset != want.Dataset {
			t.Errorf("%s: its dataset is read as %s of %s", name, dataset, host)
		}
		if v := got.OwnVerdict(); v.Pending() || !v.Shrunken() || v.Rewritten() != (i >= 1) || (v.Follows == 1e9) != (i >= 2) {
			t.Errorf("%s: verdict %+v", name, v)
		}
		if !bytes.Equal(got.Reencode(), samples[name].encoded) {
			t.Errorf("%s: encoded again as %x", name, got.Reencode())
		}
	}
}

func TestDraftsOfEarlierReleasesGetTheSameIDs(t *testing.T) {
	for name, sample := range oldSamples() {
		var draft record.OldSnapshot
		if err := cbor.Unmarshal(sample.draft, &draft); err != nil {
			t.Fatal(err)
		}
		s := must(record.DecodeSnapshot(draft.Encode()))
		if s.Origin = "hamburg"; !s.Imported {
			s.Order = 7
		}
		if s = must(record.DecodeSnapshot(s.Reencode())); s.ID().String() != sample.draftID {
			t.Errorf("%s: ID %s", name, s.ID())
		}
	}
}

func BenchmarkDecodeSnapshot(b *testing.B) {
	old, now := oldSamples()["begun"].encoded, snapshot
	now.MadeBy, now.Passed, now.Began = record.Job{8}, []record.ID{{5}}, 6
	for name, data := range map[string][]byte{"3": old, "4": now.Encode()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(record.DecodeSnapshot(data))
			}
			b.ReportMetric(float64(len(data)), "bytes")
		})
	}
}
