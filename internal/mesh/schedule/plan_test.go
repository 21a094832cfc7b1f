package schedule

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
)

func TestAnOfferThatItsCommitOvertookSparesTheWaitForAPlan(t *testing.T) {
	for _, outcome := range []Outcome{Over, Lacking} {
		s, backup := New(1), record.Key{1}
		s.Link("a").Tune(true, 250*time.Millisecond, 0)
		s.Pending(epoch, Snapshot{ID: record.ID{1}, Backup: backup, Ahead: true})
		s.Checked(epoch, s.NextCheck(), Result{Outcome: Lacking, Plan: &Plan{}, Holders: []string{"a"}})
		plan, _ := s.NextFetch(epoch)

		s.Offer(epoch, backup, 1, Want{ID: segment.ID{1}, Size: 1, Exact: true, Body: []byte{1}}, Source{Site: "a"})
		late, _ := s.NextFetch(epoch)
		if s.NextCheck() != nil {
			t.Fatal("it is checked before the offer is stored")
		}
		s.Fetched(epoch, late.Segment, 0, 0)
		s.Stored(late.Segment)
		again := s.NextCheck()
		if again == nil {
			t.Fatal("it waits for the plan")
		}
		s.Checked(epoch, again, Result{Outcome: outcome, Plan: &Plan{From: segment.ID{2}}, Holders: []string{"a"}})
		if _, more := s.NextFetch(epoch); more || s.NextCheck() != nil {
			t.Errorf("after outcome %d it does more than wait for the first plan", outcome)
		}
		if recalled := s.Recall(epoch); (len(recalled) == 1 && recalled[0] == plan.Segment) != (outcome == Over) {
			t.Errorf("after outcome %d, %d fetches are called off", outcome, len(recalled))
		}
	}
}

func TestALinkFinishesWhatItHasPlannedWhileMissedSnapshotsOutrunIt(t *testing.T) {
	s, now := New(1), epoch
	s.Link("a").Tune(true, 250*time.Millisecond, 0)
	const planBytes, dataBytes, steps = 10 << 10, 30 << 10, 1000
	var flying []Fetch
	planned, fetched, listed := map[*Transfer]bool{}, map[*Transfer]bool{}, 0
	for i := range steps { // In each step two snapshots come, and the link delivers one request.
		now = now.Add(time.Second)
		for k := range byte(2) {
			id := record.ID{k, byte(i), byte(i >> 8)}
			s.Pending(now, Snapshot{ID: id, Dataset: Dataset{Host: id.String()}, Time: now, Ahead: true, Unbounded: true})
		}
		for c := s.NextCheck(); c != nil; c = s.NextCheck() {
			result := Result{Outcome: Lacking, Holders: []string{"a"}}
			switch {
			case fetched[c]:
				result.Outcome, listed = Over, listed+1
			case planned[c]:
				result.Wants = []Want{{ID: segment.ID(c.ID), Size: dataBytes}}
			default:
				result.Plan = &Plan{Root: segment.ID(c.ID)}
			}
			s.Checked(now, c, result)
		}
		for len(flying) < 4 {
			f, ok := s.NextFetch(now)
			if !ok {
				break
			}
			flying = append(flying, f)
		}
		f := flying[0]
		if flying = flying[1:]; f.Plan != nil {
			planned[f.Transfer] = true
			s.Planned(now, f.Segment, planBytes, 0, Page{Data: dataBytes})
		} else {
			fetched[f.Transfer] = true
			s.Fetched(now, f.Segment, dataBytes, 0)
			s.Stored(f.Segment)
		}
	}
	if listed < steps*45/100 {
		t.Errorf("%d requests listed %d snapshots, which need two each", steps, listed)
	}
}
