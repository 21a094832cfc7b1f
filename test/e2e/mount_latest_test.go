//go:build linux

package e2e

import (
	"bufio"
	"os"
	"path/filepath"
	"testing"
)

func TestAMountsLatestIsTheNewestAtAnySite(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	w := start(t, 2, 3)
	home, other := w.Sites[0], w.Sites[1]
	ledger := w.write(filepath.Join(w.source, "ledger"), "monday")
	w.backup(home, "--wait-for", "all")
	w.run(home, "limit", "set", home.Name, "64kbit")
	w.change(64 << 20) // It would take hours to cross.
	w.write(ledger, "friday")
	w.backup(other)

	point := t.TempDir()
	mount := home.Command(nil, "mount", point)
	stdout, err := mount.StdoutPipe()
	w.check(err)
	w.check(mount.Start())
	defer func() {
		w.check(mount.Process.Signal(os.Interrupt))
		w.check(mount.Wait())
	}()
	_, err = bufio.NewReader(stdout).ReadString('\n')
	w.check(err)
	for _, folder := range []string{"snapshots", "hosts/web", "datasets/web/default"} {
		if got, err := os.ReadFile(filepath.Join(point, folder, "latest", ledger)); string(got) != "friday" {
			t.Errorf("%s/latest has %q: %v", folder, got, err)
		}
	}
}
