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
