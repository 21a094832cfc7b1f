package e2e

import (
	"strings"
	"testing"
)

func TestTheLaterSiblingIsLatestWhateverItsPaths(t *testing.T) {
	latestIsTheLaterOf(t, t.TempDir())
}

func TestTheLaterBackupIsLatestWhateverItsDataset(t *testing.T) {
	latestIsTheLaterOf(t, "--dataset=daily")
}

// latestIsTheLaterOf makes backups with an extra argument at one site, and then one without at another that has not heard of them.
func latestIsTheLaterOf(t *testing.T, extra string) {
	w := start(t, 2, 3)
	here, there := w.Sites[0], w.Sites[1]
	w.backup(here, "--wait-for", "all")
	kill(there.Nodes...)
	for range 10 { // More records than the other site writes as it starts.
		w.backup(here, extra)
	}
	kill(here.Nodes...)
	w.heal(there)
	later := w.backup(there)
	w.heal(here)
	w.awaitAll(here, there)
	if _, said := w.say(0, "ls", "latest", w.source); !strings.Contains(said, " is "+later[:8]) {
		t.Errorf("the later backup is %s, and it said %q", later, said)
	}
}
