package jobs

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestExpandTellsWhatAWildcardHasMatched(t *testing.T) {
	kit := filepath.Join(t.TempDir(), "kit")
	if err := os.Mkdir(kit, 0o700); err != nil {
		t.Fatal(err)
	}
	job := Job{Paths: []string{kit, filepath.Join(filepath.Dir(kit), "*")}}
	if args, err := job.Expand(); err != nil || !slices.Equal(args, []string{kit, kit}) || !slices.Equal(job.Matched, []int{1}) {
		t.Errorf("got %q and %v: %v", args, job.Matched, err)
	}
}
