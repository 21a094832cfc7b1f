package report

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// backUp commits a snapshot that builds on its dataset's heads.
func (s *site) backUp(snapshot record.Snapshot, added uint64) record.ID {
	for _, head := range s.Snapshots.Heads(s.tx, snapshot.Host, snapshot.Dataset) {
		snapshot.Parents = append(snapshot.Parents, head.ID)
	}
	id, err := s.Listings.CommitAdding(s.tx, snapshot, record.Added{Stored: added})
	s.check(err)
	return id
}

func (s *site) enroll(host, key string) {
	credential := api.Credential{Role: trust.Host, Name: host, Key: trust.Fingerprint(key)}
	s.check(settings.Set(s.Log, s.tx, "access/1/credentials", "host/"+host+"/"+key, kv.Encode(credential)))
}

func (s *site) receiveAll(from *site) {
	for {
		have := ledger.Vector(s.tx)
		batch, _ := ledger.Missing(from.tx, ledger.Peer{Log: ledger.Now(s.tx).Log, Confirmed: have, Expected: have})
		if batch.Steps == nil {
			return
		}
		s.check(s.Log.Receive(s.tx, batch))
	}
}

func (s *site) compareWithScan(when string, now time.Time, sites Conditions) []api.DatasetReport {
	fresh := s.newFigures()
	kept, scanned := s.kept.judge(s.tx, now, sites), fresh.judge(s.tx.Plain, now, sites)
	if !reflect.DeepEqual(kept, scanned) {
		s.t.Fatalf("%s: the report is\n%+v\nand a scan finds\n%+v", when, kept, scanned)
	}
	if kept, scanned := s.kept.fleet.Measure(s.Catalog, s.tx, now, nil), fresh.fleet.Measure(s.Catalog, s.tx.Plain, now, nil); !slices.Equal(kept, scanned) {
		s.t.Fatalf("%s: the usage is\n%+v\nand a scan finds\n%+v", when, kept, scanned)
	}
	for _, row := range kept.Datasets {
		if e, _ := s.Snapshots.Lookup(s.tx, row.Snapshot); !slices.Equal(row.Sites, e.Sites) {
			s.t.Fatalf("%s: %+v is at %v", when, row, e.Sites)
		}
	}
	return kept.Datasets
}

func TestKeptFiguresEqualAFullScan(t *testing.T) {
	found := map[api.Finding]bool{}
	for seed := range uint64(6) {
		random, now := rand.New(rand.NewPCG(seed, 0)), morning
		a, b := newSite(t, "a", "b"), newSite(t, "b", "a")
		a.check(settings.Set(a.Log, a.tx, "policy", "all", []byte(`{"name":"all","hosts":["*"],"keep":{"last":3}}`)))
		hours := func(from, to int) time.Duration { return time.Duration(from+random.IntN(to-from)) * time.Hour }
		for step := range 400 {
			s, host := []*site{a, a, b}[random.IntN(3)], fmt.Sprint("host-", random.IntN(3))
			var id record.ID
			if known := slices.Collect(s.Snapshots.Dataset(s.tx, host, "")); len(known) > 0 {
				id = known[random.IntN(min(len(known), 1+random.IntN(20)))].ID
			}
			switch random.IntN(22) {
			case 0, 1, 2:
				now = now.Add(hours(0, 60))
			case 3:
				now = now.Add(hours(-300, 300))
			case 4, 5:
				a.receiveAll(b)
				b.receiveAll(a)
			case 6:
				s.Listings.Judge(s.tx, record.Judgement{ID: id, Verdict: flawed(record.Shrunken)})
			case 7:
				s.Listings.List(s.tx, id)
			case 8:
				s.Listings.Unlist(s.tx, id)
			case 9, 10:
				s.check(s.Lives.Forget(s.tx, id))
			case 11:
				_ = s.Lives.Undelete(s.tx, id) // It may be too late.
			case 12:
				s.Trash.Release(s.tx, s.Trash.Due(s.tx, 0), 0)
			case 13:
				s.check(s.expect(api.Expectation{Hosts: host, Datasets: "*", Within: hours(1, 100)}))
			case 14:
				n := random.IntN(5)
				if s.enroll(fmt.Sprint("host-", n), fmt.Sprint("key-", n)); random.IntN(3) == 0 {
					s.check(settings.Set(s.Log, s.tx, "access/1/revoked", fmt.Sprint("key-", random.IntN(5)), []byte{1}))
				}
			case 15:
				tested := []api.TestRecord{{Passed: &api.TestRestore{Time: now}}, {Failed: &api.TestRestore{Time: now}}}[random.IntN(2)]
				s.check(settings.Set(s.Log, s.tx, "test-restore/1/record", host+"/default", kv.Encode(tested)))
			default:
				snapshot := record.Snapshot{Host: host, Dataset: "default", Time: now, Bytes: 1 << 20, Key: record.Key{1, byte(step), byte(step >> 8)}}
				snapshot.Paths = [][]byte{fmt.Append(nil, "/", random.IntN(map[string]int{"host-0": 1, "host-1": 3, "host-2": 99}[host]))}
				if random.IntN(8) == 0 {
					snapshot.Time = now.Add(hours(-300, 300))
				}
				if random.IntN(20) == 0 {
					snapshot.Dataset = "rare"
				}
				s.backUp(snapshot, 1<<random.IntN(20))
			}
			if step == 350 {
				_ = a.Mesh.Retire(a.Log, a.tx, "b") // Only if a is synced.
			}

			sites := Conditions{Unsaved: map[string]usage.Unlisted{host: {Stored: uint64(random.IntN(2)) << 15}}}
			for _, row := range a.compareWithScan(fmt.Sprintf("seed %d, step %d", seed, step), now, sites) {
				for _, finding := range row.Findings {
					found[finding] = true
				}
			}
		}
	}
	for _, finding := range []api.Finding{api.Nowhere, api.Unrestorable, api.Shrunken, api.Late, api.NeverSeen, api.InTrash, api.OneSite, api.Grown, api.PilingUp, api.Siblings} {
		if !found[finding] {
			t.Errorf("no run had the finding %s", finding)
		}
	}
}

// After a night of all hosts and one more backup, the answers read as many rows in a large catalog as in a small one.
func TestAnswersReadOnlyWhatHasChanged(t *testing.T) {
	reads := func(hosts, nights int) int64 {
		s, now := newSite(t, "a"), morning
		s.Tallies.Extend(s.tx)
		for night := range nights {
			now = now.Add(day)
			for i := range hosts {
				host := fmt.Sprint("host-", i)
				switch id := s.backUp(record.Snapshot{Host: host, Dataset: "default", Time: now, Key: record.NewKey()}, 1); night % 3 {
				case 0:
					s.enroll(host, host)
					s.check(s.Lives.Forget(s.tx, id))
				case 1:
					s.Listings.Unlist(s.tx, id)
				}
			}
			s.kept.follow(s.tx, now)
		}
		s.backUp(record.Snapshot{Host: "last", Dataset: "default", Time: now, Key: record.NewKey()}, 1)

		s.tx.Reads.Store(0)
		s.kept.follow(s.tx, now)
		now = now.Add(time.Hour)
		tallied := 0
		for _, tally := range slices.AppendSeq(slices.Collect[catalog.Tally](s.Tallies.Unlisted(s.tx)), s.Trash.Tallies(s.tx)) {
			tallied += int(tally.Snapshots)
		}
		judged, measured := s.kept.judge(s.tx, now, Conditions{}).Hosts, len(s.kept.fleet.Measure(s.Catalog, s.tx, now, nil))
		if judged != hosts+1 || measured != hosts+1 || tallied != hosts*nights*2/3 {
			t.Errorf("%d hosts and %d nights: %d are judged, %d measured, and %d snapshots tallied", hosts, nights, judged, measured, tallied)
		}
		return s.tx.Reads.Load()
	}
	if small, large := reads(follow.Leeway, 3), reads(2*follow.Leeway, 6); large != small || small > 100 {
		t.Errorf("the answers read %d rows of a small catalog, and %d of a large one", small, large)
	}
}

// A snapshot takes two reads, and those are scattered. Its row in the dataset's index lies beside the others.
func TestABackupOfABusyDatasetLoadsNoneOfTheEarlierOnes(t *testing.T) {
	const hours = 200
	s := newSite(t, "a")
	for hour := range hours {
		now := morning.Add(time.Duration(hour) * time.Hour)
		s.backUp(record.Snapshot{Host: "db", Dataset: "default", Time: now, Key: record.NewKey()}, 0)
		s.tx.Feed()
		s.tx.Reads.Store(0)
		s.kept.judge(s.tx, now, Conditions{})
	}
	if reads := s.tx.Reads.Load(); reads > hours+50 {
		t.Errorf("the report read %d rows after the last of %d backups", reads, hours)
	}
}
