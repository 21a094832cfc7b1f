package catalog_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

func idsOf(entries []catalog.Entry) (ids []record.ID) {
	for _, e := range entries {
		ids = append(ids, e.ID)
	}
	return ids
}

func expectIDs(t *testing.T, what string, entries []catalog.Entry, want ...record.ID) {
	t.Helper()
	if got := idsOf(entries); !slices.Equal(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func mustCommit(t *testing.T, s *site, snapshot record.Snapshot) record.ID {
	t.Helper()
	id, err := s.Listings.Commit(s.disk, snapshot)
	if err != nil {
		t.Fatal(err)
	}
	return id
}

func TestARepeatedCommitFindsTheFirst(t *testing.T) {
	s := newStory(0, manualHost)
	snapshot := record.Snapshot{Host: "h", Dataset: "d", Key: record.NewKey(), Root: [32]byte{1}}
	first := mustCommit(t, s.a, snapshot)
	s.talk(s.sites...)
	snapshot.Time = time.Now()
	if mustCommit(t, s.a, snapshot) != first || mustCommit(t, s.b, snapshot) != first {
		t.Error("the same key made a second snapshot")
	}
	if e, _ := s.b.Snapshots.ByKey(s.b.disk, snapshot.Key); !e.Listed() {
		t.Error("the site that the host failed over to does not list the snapshot")
	}
	snapshot.Root[0]++
	if mustCommit(t, s.c, snapshot) == first {
		t.Error("site c listed a snapshot on the strength of another tree")
	}
	snapshot.Host = "other"
	if mustCommit(t, s.a, snapshot) == first {
		t.Error("one host's key found another's snapshot")
	}
}

func TestRefusesSnapshotsThatCannotBeStored(t *testing.T) {
	a := newStory(0, manualHost).a
	for _, bad := range []record.Snapshot{
		{Dataset: "d"}, {Host: "h\x00d", Dataset: "d"}, {Host: "h", Dataset: "d", Tags: []string{"\xff"}},
		{Host: "h", Dataset: "d", Paths: [][]byte{make([]byte, record.MaxSize)}},
	} {
		before := ledger.Version(a.disk)
		if _, err := a.Listings.Commit(a.disk, bad); rpc.CodeOf(err) != rpc.Invalid || ledger.Version(a.disk) != before {
			t.Errorf("a commit of host %q gave %v", bad.Host, err)
		}
	}
}

func TestQueries(t *testing.T) {
	s := newStory(0, "z")
	a, b := s.a, s.b
	var ids []record.ID
	for _, name := range [][2]string{{"h", "x"}, {"h", "x"}, {"h", "y"}, {"h-2", "x"}} {
		ids = append(ids, mustCommit(t, a, record.Snapshot{Host: name[0], Dataset: name[1], Time: time.Unix(int64(-len(ids)), 0)}))
	}
	expectIDs(t, "newest first, whatever the dates", slices.Collect(a.Snapshots.Dataset(a.disk, "h", "x")), ids[1], ids[0])
	expectIDs(t, "one host", slices.Collect(a.Snapshots.Visible(a.disk, "h", "", nil)), ids[:3]...)
	expectIDs(t, "one dataset name", slices.Collect(a.Snapshots.Visible(a.disk, "", "x", nil)), ids[0], ids[1], ids[3])
	second, _ := a.Snapshots.Lookup(a.disk, ids[1])
	expectIDs(t, "after a cursor", slices.Collect(a.Snapshots.Visible(a.disk, "h", "", second.Cursor())), ids[2])
	expectIDs(t, "after a wild cursor", slices.Collect(a.Snapshots.Visible(a.disk, "h", "", []byte("zz"))))
	expectIDs(t, "an odd prefix", slices.Collect(a.Snapshots.ByPrefix(a.disk, strings.ToUpper(ids[2].String()[:7]))), ids[2])
	if got := fmt.Sprint(slices.Collect(a.Snapshots.Datasets(a.disk, catalog.DatasetName{Host: "h", Dataset: "x"}))); got != "[{h y} {h-2 x} {z d}]" {
		t.Errorf("the datasets are %s", got)
	}

	s.talk(a, b)
	expectIDs(t, "pending is hidden", slices.Collect(b.Snapshots.Visible(b.disk, "h", "", nil)))
	pending := slices.Collect(b.Snapshots.Pending(b.disk, 0))
	expectIDs(t, "pending", pending, ids...)
	b.Listings.List(b.disk, ids[0])
	b.Listings.Unlist(b.disk, ids[0])
	expectIDs(t, "pending again", slices.Collect(b.Snapshots.Pending(b.disk, pending[3].Seq)), ids[0])
}

func TestTheTrashPeriodStartsAtTheNextTick(t *testing.T) {
	s := newStory(0, manualHost)
	a := s.a
	a.Trash.Tick(a.disk, time.Hour)
	s.forget(a, s.id)
	for _, c := range []struct {
		now time.Duration
		due int
	}{{50 * time.Hour, 0}, {time.Minute, 0}, {74*time.Hour - 1, 0}, {74 * time.Hour, 1}} {
		a.Trash.Tick(a.disk, c.now)
		if len(a.Trash.Due(a.disk, 24*time.Hour)) != c.due {
			t.Errorf("at %v, %v are due", c.now, a.Trash.Due(a.disk, 24*time.Hour))
		}
	}
}

// churn makes nightly snapshots at site a, and frees all but the first and the last.
func (s *story) churn(nights int) (last record.ID) {
	for i := range nights {
		previous := last
		last = s.backUp(s.a, manualHost)
		if i > 0 {
			s.forget(s.a, previous)
		}
		if i%10 == 0 {
			s.heal()
		}
	}
	s.heal()
	return last
}

func TestHistoryIsCheckpointedAway(t *testing.T) {
	s := newStory(0, manualHost)
	last := s.churn(200)
	for _, at := range s.sites {
		rows := 0
		for range kv.Prefix(at.disk, []byte("c")) {
			rows++
		}
		if at.Snapshots.Counts(at.disk).Records > 80 || rows > 120 {
			t.Errorf("site %s keeps %d records in %d rows, for two snapshots", at.Site, at.Snapshots.Counts(at.disk).Records, rows)
		}
	}

	// A rebuilt site still learns that the last descends from the first.
	s.rollBack(s.b, 0)
	s.heal()
	expectIDs(t, "the snapshots", slices.Collect(s.b.Snapshots.Visible(s.b.disk, "", "", nil)), s.id, last)
	expectIDs(t, "the heads", s.b.Snapshots.Heads(s.b.disk, manualHost, "d"), last)
}

// A checkpoint is one site's word. It must not cut another site's trash period short.
func TestACheckpointPutsAnOldDisksSnapshotsInTheTrash(t *testing.T) {
	s := newStory(0, manualHost)
	s.forget(s.a, s.id)
	s.churn(30)
	s.b.trash = time.Hour
	s.rollBack(s.b, 1)
	s.letGo(s.sites...)
	if e, _ := s.b.Snapshots.Lookup(s.b.disk, s.id); !e.Expired() || !e.Listed() || e.Released {
		t.Fatalf("site b has %+v", e)
	}
	s.release(s.b, time.Hour)
	if _, known := s.b.Snapshots.Lookup(s.b.disk, s.id); known {
		t.Error("site b never frees the snapshot")
	}
}

func TestRefusesRecordsThatAreNotTheirSites(t *testing.T) {
	s := newStory(0, manualHost)
	next := lastRecord(s.b)
	next.Seq++
	release := record.Body{Release: []record.Dot{{Log: 1, Seq: 1}}}
	for what, signed := range map[string]record.Signed{
		"signature":       (&record.Record{Site: "b", At: next, Body: release}).Sign(siteKey("c")),
		"in a log of":     (&record.Record{Site: "c", At: next, Body: release}).Sign(siteKey("c")),
		"not in the mesh": (&record.Record{Site: "x", At: record.Dot{Log: 5, Seq: 1}}).Sign(siteKey("x")),
		"forks":           (&record.Record{Site: "b", At: next, Body: release}).Sign(siteKey("b")),
		"corrupt":         []byte("rubbish"),
	} {
		before := ledger.Now(s.a.disk)
		// A sender's own claim that its record is verified must not arrive.
		sent := kv.Decode[ledger.Batch](kv.Encode(ledger.Batch{To: before.Log, Steps: []ledger.Step{{Record: signed}}, Verified: 1}))
		if sent.Verified != 0 {
			t.Fatal("Verified crossed the wire")
		}
		err := s.a.Log.Receive(s.a.disk, *gossip.NewIntake(s.a.Catalog.Mesh, sent).Next(s.a.disk))
		if !strings.Contains(fmt.Sprint(err), what) || ledger.Now(s.a.disk) != before {
			t.Errorf("want an error about %q, got %v", what, err)
		}
	}
}

func TestEachRecordCrossesEachPathOnceAndOneWayIsEnough(t *testing.T) {
	s := newStory(0, manualHost)
	s.backUp(s.a, manualHost) // Any relaying left over from the start ends with this one.
	s.talk(s.sites...)
	s.reached["record sent"] = 0
	s.backUp(s.a, manualHost)
	s.talk(s.sites...)
	if s.reached["record sent"] != 2 {
		t.Errorf("one record was sent %d times to two peers", s.reached["record sent"])
	}

	s.cut[[2]*site{s.a, s.c}], s.cut[[2]*site{s.b, s.c}] = true, true
	id := s.backUp(s.a, manualHost)
	s.talk(s.sites...)
	if _, known := s.c.Snapshots.Lookup(s.c.disk, id); !known {
		t.Error("a site that no one can call never hears of the snapshot")
	}
}

// FuzzReceive gives a site records of any content, correctly signed by a member.
func FuzzReceive(f *testing.F) {
	s := newStory(0, manualHost)
	s.churn(12)
	s.forget(s.a, s.id)
	genuine, _ := ledger.Missing(s.a.disk, ledger.Peer{})
	for _, step := range genuine.Steps {
		f.Add([]byte(step.Record))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := record.Signed(data).Decode()
		if err != nil {
			return
		}
		r.Site, r.At, r.Prev = "b", record.Dot{Log: 5, Seq: 1}, record.Hash{}
		disk := s.a.disk.Clone()
		err = s.a.Log.Receive(disk, ledger.Batch{To: ledger.Now(disk).Log, Steps: []ledger.Step{{Record: r.Sign(siteKey("b"))}}})
		if err := errors.Join(err, s.a.Audit(disk)); err != nil {
			t.Fatal(err)
		}
	})
}
