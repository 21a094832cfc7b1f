package gossip

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

func TestAnAnswerCountsOnceItsRecordsHaveArrived(t *testing.T) {
	var a answers
	for i, step := range []struct {
		reply           Reply
		announced, have uint64
		// counts is the step whose answer is then the latest to count, or zero.
		counts int64
	}{
		{announced: 5},
		{announced: 7, have: 4},
		{announced: 9, have: 5, counts: 1},
		{announced: 9, have: 9, counts: 4},
		{reply: Reply{NoLeader: true}, announced: 9, have: 9, counts: 4},
		{reply: Reply{Replaying: true}, announced: 9, have: 9},
		{announced: 9, have: 9, counts: 7},
		{reply: Reply{Unreadable: true}, announced: 9, have: 9},
	} {
		have, want := record.Vector{1: step.have}, time.Time{}
		if step.counts > 0 {
			want = time.Unix(step.counts, 0)
		}
		if got := a.note(time.Unix(int64(i+1), 0), &step.reply, record.Vector{1: step.announced}.Beyond(have), have.Covers); !got.Equal(want) {
			t.Errorf("after answer %d, that of %v counts, and must be that of %v", i+1, got, want)
		}
	}
}
