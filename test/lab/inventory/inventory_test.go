package inventory

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestComparisonCatchesEveryDifference(t *testing.T) {
	then := time.Unix(1e9, 1)
	write := func(path, content string) error {
		if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
			return err
		}
		return os.Chtimes(path, then, then)
	}
	for complaint, damage := range map[string]func(path string) error{
		"other content":     func(path string) error { return write(path, "b") },
		"missing":           os.Remove,
		"not in the source": func(path string) error { return write(path+"2", "a") },
		"-rw-------":        func(path string) error { return os.Chmod(path, 0o600) },
		"000000002":         func(path string) error { return os.Chtimes(path, then, then.Add(1)) },
	} {
		dir := t.TempDir()
		after := func(err error) Inventory {
			files, inventoryErr := Take(t.Context(), dir, nil)
			if err != nil || inventoryErr != nil {
				t.Fatal(err, inventoryErr)
			}
			return files
		}
		want := after(write(filepath.Join(dir, "file"), "a"))
		got := after(damage(filepath.Join(dir, "file")))
		if got.Fingerprint() == want.Fingerprint() {
			t.Errorf("the fingerprint misses %q", complaint)
		}
		if err := want.Compare(got); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("expected %q, got %v", complaint, err)
		}
	}
}
