package testrestore

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestACopyThatIsDroppedDuringItsTestIsNotDamaged(t *testing.T) {
	for state, damaged := range map[catalog.State]bool{catalog.StateVisible: true, catalog.StatePending: true, catalog.StateElsewhere: false} {
		result, err := afterMiss(api.TestRestore{}, "it is lost", &catalog.Entry{State: state, Sites: []string{"keeper"}})
		if err != nil || (result.Problem == "it is lost") != damaged || result.AtOthers == damaged {
			t.Errorf("in state %v the result is %+v, %v", state, result, err)
		}
	}
}
