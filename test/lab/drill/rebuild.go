package drill

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// problemsOfRebuild returns the problems in a status, if it says that the site is rebuilding.
func problemsOfRebuild(reply string) []string {
	var status struct {
		Rebuilding bool
		Problems   []string
	}
	if json.Unmarshal([]byte(reply), &status) != nil || !status.Rebuilding {
		return nil
	}
	return status.Problems
}

// onlyRebuilding reports whether a status names the rebuild as the site's only problem. No other site gets more time to heal.
func onlyRebuilding(reply string) bool { return len(problemsOfRebuild(reply)) == 1 }

// onlyFetching is onlyRebuilding, except that the site may also have trash to fetch. The drill goes on if such a site is late.
func onlyFetching(reply string) bool {
	ofTrash := func(problem string) bool { return strings.Contains(problem, "in the trash must be fetched again") }
	return len(slices.DeleteFunc(problemsOfRebuild(reply), ofTrash)) == 1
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
