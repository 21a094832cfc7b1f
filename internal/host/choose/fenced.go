package choose

import (
	"context"
	"path"

	"github.com/meshvault/meshvault/internal/format/record"
)

// recoverSources gives the snapshot of a host with a fence the sources that its record leaves out, if its manifest shows them for certain.
// Otherwise it stays abridged, and may seem to have left out any path. The job's hash tells whether a guess is right.
func (s *Chosen) recoverSources(ctx context.Context) {
	if len(s.Only) == 0 || !s.Snapshot.Abridged() || s.Snapshot.Job().Central() {
		return
	}
	whole, err := s.Sources(ctx)
	if err != nil || len(whole) == 0 {
		return
	}
	guesses := [][]string{whole}
	for folder := whole[0]; folder != "/"; folder = path.Dir(folder) { // One source of which the backup has left something out.
		guesses = append(guesses, []string{folder})
	}
	for _, guess := range guesses {
		if record.JobOf(guess) == s.Snapshot.Job() {
			s.Snapshot.Paths = record.Abridge(guess)
			return
		}
	}
}
