package report

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

func TestEveryLossThatMayBeAnAttackIsAFinding(t *testing.T) {
	s, good, other := newSite(t, "a"), record.ID{1}, record.ID{2}
	keeping := func(keeps ...record.Kept) record.Verdict { return record.Verdict{Judged: true, Keeps: keeps} }
	s.commitAs("grave", 0, record.Snapshot{}, keeping(record.Kept{ID: good, Excused: 99}))
	s.commitAs("lesser", 0, record.Snapshot{}, keeping(record.Kept{ID: good, Suspect: true}))
	s.commitAs("precaution", 0, record.Snapshot{}, keeping(record.Kept{ID: good}))
	s.commitAs("partial", 0, record.Snapshot{Omitted: 1}, keeping(record.Kept{ID: good}, record.Kept{ID: other, Suspect: true}))
	s.commitAs("unread", 0, record.Snapshot{}, keeping(record.Kept{ID: good, Unread: true}))
	hosts := s.shows("grave[suspect] lesser[suspect] partial[suspect partial] unread[verdict_pending] precaution[]")
	if got := hosts.Datasets[0].LastGood; !slices.Equal(got, []record.ID{good}) {
		t.Errorf("the last good snapshots are %v", got)
	}
}

func TestARevokedHostIsLateUntilItIsExpectedNever(t *testing.T) {
	s := newSite(t, "a")
	s.enroll("infected", "key")
	s.commit("infected", 27*time.Hour, record.Snapshot{})
	s.check(settings.Set(s.Log, s.tx, "access/1/revoked", "key", []byte{1}))
	if row := s.shows("infected[late]").Datasets[0]; !row.Revoked {
		t.Error("the host is not revoked")
	}
	s.check(s.expect(api.Expectation{Hosts: "infected", Datasets: "*", Never: true}))
	s.shows("infected[]")
}

func TestClonesAreJudgedEachByItsNewest(t *testing.T) {
	s := newSite(t, "a")
	var last record.ID
	night := func(machine uint32, age time.Duration, verdict record.Verdict) record.ID {
		var snapshot record.Snapshot
		var parents []*record.Snapshot
		if e, known := s.Snapshots.Lookup(s.tx, last); known {
			snapshot.Parents, parents = []record.ID{last}, append(parents, &e.Snapshot)
		}
		snapshot.Follow(record.NewMachine(machine, 1), parents)
		last = s.commitAs("web", age, snapshot, verdict)
		return last
	}
	night(1, 101*day, flawed(0))
	clone := night(2, 100*day, flawed(record.Shrunken))
	s.shows("web[shrunken late]")
	night(1, 99*day, flawed(0))
	night(1, 0, flawed(0))
	s.shows("web[shrunken two_machines]")
	s.check(s.Lives.Forget(s.tx, clone))
	s.shows("web[]")
}

func TestEachJobOfEachCloneIsJudged(t *testing.T) {
	s := newSite(t, "a")
	var last record.ID
	run := func(machine uint32, source string, flaws record.Flaws) {
		snapshot := record.Snapshot{Paths: [][]byte{[]byte(source)}}
		var parents []*record.Snapshot
		if e, known := s.Snapshots.Lookup(s.tx, last); known {
			snapshot.Parents, parents = []record.ID{last}, append(parents, &e.Snapshot)
		}
		snapshot.Follow(record.NewMachine(machine, 1), parents)
		last = s.commitAs("web", 0, snapshot, flawed(flaws))
	}
	run(2, "/srv", 0)
	run(1, "/srv", record.Rewritten)
	run(1, "/etc", 0)
	run(2, "/srv", 0)
	run(2, "/etc", 0)
	s.shows("web[rewritten two_machines]")
}
