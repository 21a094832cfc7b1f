package cli

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
)

func TestALossInTheTrashIsALoss(t *testing.T) {
	if said := noneLost(&api.LostResponse{InTrash: 1}); !strings.Contains(said, "trash") || strings.Contains(said, "No known snapshot is lost") {
		t.Errorf("it says %q", said)
	}
}
