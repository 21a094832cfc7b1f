package status_test

import (
	"context"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/observe/status"
)

func TestAStatusDoesNotWaitForReplicationThatHangs(t *testing.T) {
	t.Parallel()
	section := status.Replication(func(context.Context) (*api.Replication, error) {
		<-t.Context().Done()
		return &api.Replication{}, nil
	})
	var s api.SiteStatus
	if err := section(t.Context(), &s); err != nil || !strings.Contains(strings.Join(s.Warnings, ""), "replication is unknown") {
		t.Errorf("the warnings are %q: %v", s.Warnings, err)
	}
}
