package drill

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// onlyFetching reports whether a status says that the site is rebuilding, and has
// no problem but that other sites have yet to send it their snapshots and their trash.
func onlyFetching(reply string) bool {
	var status struct {
		Rebuilding bool
		Problems   []string
	}
	if json.Unmarshal([]byte(reply), &status) != nil {
		return false
	}
	ofTrash := func(problem string) bool { return strings.Contains(problem, "in the trash must be fetched again") }
	return status.Rebuilding && len(slices.DeleteFunc(status.Problems, ofTrash)) == 1
}

// disturbed returns how much of the time between from and until had a fault other
// than own, not counting wrong clocks. The events are in the order of their starts.
func disturbed(events []checker.Event, own *checker.Event, from, until time.Duration) (total time.Duration) {
	for _, e := range events {
		start, end := max(e.Start, from), min(e.End, until)
		if e.Kind == checker.Fault && e.Seq != own.Seq && e.Effect != checker.Skewed && start < end {
			total, from = total+end-start, end
		}
	}
	return total
}
