package audit

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/trust"
)

func TestAViewerSeesNoPathThatAnEarlierReleaseLogged(t *testing.T) {
	snapshot := strings.Repeat("0a", 32) + " of hr/default"
	for detail, want := range map[string]string{`"/a secret" in ` + snapshot: snapshot, `"/the first part of a long path`: ""} {
		got := new(Log).shownTo(trust.Identity{Role: trust.Viewer}, api.AuditEntry{Action: downloadAction, Detail: detail})
		if got.Detail != want {
			t.Errorf("of %q a viewer sees %q", detail, got.Detail)
		}
	}
}
