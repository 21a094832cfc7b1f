package s3load

import (
	"net/http"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

func TestAWipeExcusesNoEarlierAnswer(t *testing.T) {
	op := func(second int64, in input, status int) operation {
		return operation{
			porcupine.Operation{Input: in, Output: output{status: status}, Call: second, Return: second + 2},
			time.Unix(second, 0), time.Unix(second+2, 0),
		}
	}
	f := &folder{history: []operation{
		op(10, input{verb: http.MethodPut, etag: "a"}, http.StatusOK),
		op(20, input{verb: http.MethodGet}, http.StatusNotFound),
	}}
	for wiped, excused := range map[int64]bool{11: true, 15: true, 21: true, 25: false} {
		l := &Load{Wiped: func(string, time.Time) (time.Time, bool) { return time.Unix(wiped, 0), true }}
		if got := porcupine.CheckOperations(model, l.untilWiped(f)); got != excused {
			t.Errorf("a wipe at second %d excuses a write that was missed at 20 to 22: %v", wiped, got)
		}
	}
}

func TestABucketMayBeMissingOnlyFromWhenAllSitesWereDestroyed(t *testing.T) {
	const destroyed = 100
	for name, c := range map[string]struct {
		at           int64
		verb         string
		status       int
		gone, linear bool
	}{
		"missing afterwards":  {110, http.MethodPut, http.StatusNotFound, true, true},
		"missing before":      {90, http.MethodPut, http.StatusNotFound, true, false},
		"missing for a while": {110, http.MethodPut, http.StatusNotFound, false, false},
		"a PUT afterwards":    {110, http.MethodPut, http.StatusOK, true, false},
		"a DELETE afterwards": {110, http.MethodDelete, http.StatusNoContent, true, false},
	} {
		for _, wipedAgain := range []bool{false, true} {
			at := time.Unix(c.at, 0)
			l := &Load{Destroyed: time.Unix(destroyed, 0), gone: c.gone, Wiped: func(string, time.Time) (time.Time, bool) { return at.Add(time.Minute), wipedAgain }}
			op := porcupine.Operation{Input: input{verb: c.verb, etag: "a"}, Output: output{status: c.status}, Return: 1}
			if got := l.isLinear(&folder{writer: writer{since: at}, history: []operation{{op, at, at}}}); got != c.linear {
				t.Errorf("%s, wiped again %t: the check says %t", name, wipedAgain, got)
			}
		}
	}
}
