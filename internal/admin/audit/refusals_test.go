package audit

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/trust"
)

func TestHostsCannotCrowdOutAnOperatorsRefusal(t *testing.T) {
	var r refusals
	admitted := 0
	for i := range 3 * refusalsPerHour {
		for range 2 {
			if r.admit(Event{Topic: hostsTopic, Entry: api.AuditEntry{Key: trust.Fingerprint(fmt.Sprint(i))}}) {
				admitted++
			}
		}
	}
	operator := Event{Topic: operatorsTopic}
	if first, again := r.admit(operator), r.admit(operator); admitted != refusalsPerHour || !first || again {
		t.Errorf("%d of the hosts' were admitted, and the operator's %v and then %v", admitted, first, again)
	}
}
