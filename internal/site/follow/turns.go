package follow

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// Pause is the least time between two turns of background work, so that the several changes of one backup cost one read.
	Pause = 2 * time.Second
	// After a long turn the pause is restRatio times as long, up to longestPause. A backlog changes
	// each subject many times, and all nodes would otherwise spend a core on reading it again and again.
	restRatio, longestPause = 7, 40 * time.Second
)

// InTurns calls turn after each pause, until ctx ends.
func InTurns(ctx context.Context, turn func()) {
	for pause := Pause; wait.Sleep(ctx, pause); {
		began := time.Now()
		turn()
		pause = max(Pause, wait.Times(restRatio, began, longestPause))
	}
}
