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
