package cli

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/host/backup"
)

func TestASiteThatHasLostADumpIsToBlame(t *testing.T) {
	flags := new(backupFlags)
	flags.fromCommand = true
	if cause := causeOf(t.Context(), flags, fmt.Errorf("the site lacks chunks: %w", backup.ErrRunAgain)); cause != api.CauseRefused {
		t.Errorf("the cause is %s", cause)
	}
}
