package collect

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestNobodyIsAdvisedToRetireASiteInContact(t *testing.T) {
	for _, inContact := range []bool{false, true} {
		var report api.Collection
		o := obstacles{blocked: []record.ID{{1}}, holders: []string{"santos"}}
		o.explain(&report, func(string) bool { return inContact })
		if strings.Contains(report.Problem, "retire") == inContact || strings.Contains(report.Problem, "catch up") != inContact {
			t.Errorf("in contact: %v, and gc says: %s", inContact, report.Problem)
		}
	}
}
