//go:build linux

package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
)

func TestDiffSaysThatNeitherBackupReadEverything(t *testing.T) {
	w := start(t, 1, 3)
	var saved [2]struct{ ID string }
	for i := range saved {
		w.check(json.Unmarshal(harness.Exits(t, 3, w.Sites[0], nil, "backup", "--host", "web", w.source, w.source+"-missing").LastLine(), &saved[i]))
	}
	if _, said := w.say(0, "diff", saved[0].ID, saved[1].ID); !strings.Contains(said, "neither backup") {
		t.Errorf("it said %q", said)
	}
}
