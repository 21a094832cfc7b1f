package verify

import (
	"testing"
	"time"
)

func TestTheWaitOfACheckCountsAgainstItsPauses(t *testing.T) {
	var v Verifier
	if age := time.Since(v.sessionOf(&walkOrder{Session: 1, Waited: time.Hour}).began); age < time.Hour {
		t.Errorf("after an hour in the queue, its age is %v", age)
	}
}
