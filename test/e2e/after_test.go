//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheScriptAfterOutlastsAHangupAndItsReader(t *testing.T) {
	w := start(t, 1, 3)
	const interrupt = "kill $PPID; exec sleep 30"
	for name, scripts := range map[string][2]string{
		"hangup":             {interrupt, "kill -HUP $PPID $$"},
		"quit":               {"kill -QUIT $PPID; exec sleep 30", "true"},
		"interrupted reader": {interrupt, "echo starting"},
		"reader that left":   {"true", "echo starting"},
	} {
		dir := t.TempDir()
		config := filepath.Join(dir, "backup.toml")
		w.check(os.WriteFile(config, []byte("host = 'web'\npaths = ['.']\nbefore = '"+scripts[0]+"'\nafter = '"+scripts[1]+"; touch started'\n"), 0o600))
		reader, writer, err := os.Pipe()
		w.check(err)
		w.check(reader.Close())
		cmd := w.Sites[0].Command(nil, "backup", "--config", config)
		cmd.Stderr = writer
		ended := cmd.Run()
		w.check(writer.Close())
		if _, err := os.Stat(filepath.Join(dir, "started")); err != nil {
			t.Errorf("%s: the script did not get to its end; the backup gave %v", name, ended)
		}
	}
}
