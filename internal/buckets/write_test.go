package buckets_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestRequestAppliesAtMostOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{Versioning: bucket.Enabled})
		lost := rpc.Errorf(rpc.Unavailable, "the connection broke")
		s.aroundNextRequest(func(func() error) error { return lost })
		s.put("request lost", nil)
		s.loseNextAnswer()
		_, err := s.tryPut("answer lost", nil)
		if objects, _ := new(s.head()).Totals(); objects != 2 || err != nil {
			t.Errorf("two writes made %d versions, and the second ended with %v", objects, err)
		}
	})
}

func TestCutOffNodeGivesNoOldAnswer(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		old := s.Lead()
		s.Cut(old.Index)
		s.Eventually("another leader", func() bool { return s.Lead() != old })
		_, err := s.try(s.Lead(), bucket.Put{Key: "k"})
		s.must(err)
		if _, err := s.get(old, "k"); !errors.Is(err, s3err.Overloaded) {
			t.Errorf("a read at the old leader: %v", err)
		}
		if _, err := s.try(old, bucket.Put{Key: "k", Condition: bucket.WriteCondition{IfMatch: "*"}}); !errors.Is(err, s3err.Overloaded) {
			t.Errorf("a condition at the old leader: %v", err)
		}
	})
}

func TestRolledBackSiteReusesNoNumber(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		release := s.holdSeals()
		s.put("unsealed", []byte("kept"))
		disks := []*vfs.MemFS{s.CopyDisk(0), s.CopyDisk(1), s.CopyDisk(2)}
		release()
		s.put("forgotten", nil)
		s.awaitSeal()
		forgotten := s.head().State
		for i, disk := range disks {
			s.SetDisk(i, disk)
		}
		s.Restart(0, 1, 2)
		s.awaitSeal()
		s.has("unsealed", []byte("kept"))
		if now := s.head().State; !forgotten.Covers(now) {
			t.Errorf("a write has changed its number: %v is not among %v", now.Writes, forgotten.Writes)
		}
		s.put("new", nil)
		s.awaitSeal()
		if now := s.head().State; forgotten.Covers(now) || now.Covers(forgotten) {
			t.Errorf("other sites would discard %v or %v", now.Writes, forgotten.Writes)
		}
	})
}

func TestFullJournalSlowsWritersDown(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		release := s.holdSeals()
		object, confirmed := bucket.Object{Headers: map[string]string{"h": strings.Repeat("x", 8000)}}, int64(0)
		for full := false; !full; {
			if confirmed > 4000 {
				t.Fatalf("the journal has taken %d bytes", s.head().Backlog.Size)
			}
			var puts []bucket.Change
			for i := range int64(250) {
				puts = append(puts, bucket.Put{Key: fmt.Sprint(confirmed + i), Object: object})
			}
			results, err := s.Follower().Buckets.Apply(t.Context(), id, puts...)
			s.must(err)
			if full = errors.Is(results[0].Err, s3err.Overloaded); !full {
				confirmed += int64(len(puts))
			}
		}
		release()
		s.put("last", nil) // It waits for the seal.
		s.awaitSeal()
		if objects, _ := new(s.head()).Totals(); objects != confirmed+1 {
			t.Errorf("%d confirmed writes made %d objects", confirmed+1, objects)
		}
	})
}

func TestTotalsIncludeTheJournal(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.put("replaced", noise(1, 100))
		s.put("deleted", noise(2, 200))
		s.awaitSeal()
		release := s.holdSeals()
		s.put("replaced", noise(3, 30))
		s.put("added", noise(4, 4))
		s.apply(bucket.Delete{Key: "deleted"})
		check := func() {
			t.Helper()
			if objects, bytes := new(s.head()).Totals(); objects != 2 || bytes != 34 {
				t.Errorf("got %d objects and %d bytes", objects, bytes)
			}
		}
		check()
		release()
		s.awaitSeal()
		check()
	})
}

func TestLockEndsByClockAndRunningTime(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{Versioning: bucket.Enabled, Locking: true})
		lock := bucket.Lock{Retention: bucket.Retention{Mode: bucket.Compliance, Until: time.Now().Add(30 * time.Second)}}
		remove := bucket.Delete{Key: "k", VersionID: s.apply(bucket.Put{Key: "k", Lock: lock}).Add.ID}
		refused := func(when string) {
			t.Helper()
			if _, err := s.try(s.Follower(), remove); !errors.Is(err, s3err.AccessDenied) {
				t.Fatalf("%s: %v", when, err)
			}
		}
		s.ahead.Store(int64(1000 * time.Hour))
		refused("after the clock has jumped")
		s.Restart(0, 1, 2)
		time.Sleep(2 * time.Second)
		refused("after a restart on that clock")
		s.ahead.Store(int64(-time.Hour))
		time.Sleep(40 * time.Second)
		refused("while only the running time has passed")
		s.ahead.Store(0)
		s.apply(remove)
	})
}
