package retention

import (
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// longestAlarm bounds how late a limit is noticed after a clock has been put right.
const longestAlarm = day

// alarms says when to plan datasets again although they have not changed, because a snapshot will have passed its limit.
// A new leader plans every dataset, so they need not be stored. The zero value is ready.
type alarms struct {
	mu sync.Mutex
	at map[catalog.DatasetName]time.Time
}

// set replaces a dataset's alarm, or removes it if in is zero.
func (a *alarms) set(name catalog.DatasetName, in time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.at == nil {
		a.at = map[catalog.DatasetName]time.Time{}
	}
	if a.at[name] = time.Now().Add(min(in, longestAlarm)); in == 0 {
		delete(a.at, name)
	}
}

func (a *alarms) due() (names []catalog.DatasetName) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for name, at := range a.at {
		if !time.Now().Before(at) {
			names = append(names, name)
		}
	}
	return names
}

// drop removes those of the alarms that are still due after a pass, since their datasets have no limit any more.
func (a *alarms) drop(names []catalog.DatasetName, began time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, name := range names {
		if a.at[name].Before(began) {
			delete(a.at, name)
		}
	}
}
