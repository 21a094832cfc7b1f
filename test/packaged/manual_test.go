//go:build linux

package packaged

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
)

// example returns the block of code in the manual that holds some words.
func example(t *testing.T, page, words string) string {
	text, err := os.ReadFile(filepath.Join("../../docs", page))
	harness.Check(t, err)
	for _, block := range regexp.MustCompile("(?s)```[a-z]+\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		if strings.Contains(block[1], words) {
			return block[1]
		}
	}
	t.Fatalf("%s has no example with %q", page, words)
	return ""
}

// without leaves out the lines that match.
func without(script, pattern string) string {
	return regexp.MustCompile("(?m)^.*("+pattern+").*\n").ReplaceAllString(script, "")
}

// deploy sets up a site of three as the manual says.
func deploy(t *testing.T) (machines []*machine) {
	pkg, debian := os.Getenv("MESHVAULT_PACKAGE"), os.Getenv("MESHVAULT_DEBIAN")
	if pkg == "" {
		t.Skip("packaging/check-installed runs this test")
	}
	network := newNetwork(t)
	for range 3 {
		m := boot(t, debian, network)
		m.take(pkg)
		m.run("dpkg --install meshvault_*.deb")
		machines = append(machines, m)
	}
	machines[0].run(`printf '[[site]]\nname = "hamburg"\nnodes = ["127.0.0.1:7401", "127.0.0.2:7401", "127.0.0.3:7401"]\n' >mesh.toml
		meshvault init mesh.toml --out kit`)
	for i, m := range machines {
		if i > 0 {
			m.take(filepath.Join(machines[0].root, "opt/kit"))
		}
		m.run("mkdir /srv/disk1 /srv/disk2\n" + example(t, "hardware.md", "chown"))
		m.run("mkdir /etc/systemd/system/meshvault-node.service.d; cat >/etc/systemd/system/meshvault-node.service.d/override.conf <<'END'\n" +
			example(t, "hardware.md", "[Service]") + "END\nsystemctl daemon-reload")
		start := without(example(t, "deployment.md", "enable --now meshvault-node"), "modprobe|sysctl") // The kernel is not the container's.
		m.run("cd kit/nodes\n" + strings.ReplaceAll(start, "hamburg-1", fmt.Sprint("hamburg-", i+1)))
	}
	awaitHealth(machines[0])
	return machines
}

func awaitHealth(m *machine) {
	m.t.Helper()
	harness.Eventually(m.t, "the site to be healthy", func() bool {
		status, _ := m.try("meshvault status --json")
		return strings.Contains(status, `"healthy":true`)
	})
}

func TestTheManualLeadsToNightlyBackups(t *testing.T) {
	machines := deploy(t)
	m := machines[0]
	step := func(name string, do func(t *testing.T)) {
		t.Run(name, func(sub *testing.T) {
			for _, m := range machines {
				m.t = sub
			}
			do(sub)
		})
	}

	step("a night is restored from cold disks", func(t *testing.T) {
		m.run("mkdir /srv/shop; head -c 40M /dev/urandom >/srv/shop/orders\n" + example(t, "deployment.md", "token add") +
			without(example(t, "deployment.md", "meshvault enrol"), "editor"))
		for _, m := range machines {
			if restarts := m.run("systemctl show --value --property NRestarts meshvault-node"); restarts != "0" {
				t.Errorf("a node died %s times during the backup", restarts)
			}
			m.run("systemctl stop meshvault-node; find /srv -name '*.vol' -exec dd if={} iflag=nocache count=0 status=none ';'")
		}
		for _, m := range machines {
			m.run("systemctl start meshvault-node")
		}
		awaitHealth(m)
		m.run("meshvault restore latest:/srv/shop --target restored; cmp /srv/shop/orders restored/orders; meshvault check --read-data")
		for _, m := range machines {
			if restarts := m.run("systemctl show --value --property NRestarts meshvault-node"); restarts != "0" {
				t.Errorf("a node died %s times during the restore", restarts)
			}
		}
	})

	step("the job leaves out the node's disks", func(t *testing.T) {
		m.run("find /srv -name '*.vol' | grep -q .; systemctl start meshvault-backup")
		saved := m.run("meshvault ls --recursive latest")
		if !strings.Contains(saved, "/srv/shop/orders") || strings.Contains(saved, ".vol") {
			t.Errorf("the snapshot holds:\n%s", without(saved, "/etc/|/var/"))
		}
	})

	step("a server that the job starts again keeps running", func(*testing.T) {
		m.run(`echo 'after = "sleep 600 >/dev/null 2>&1 & echo $! >/run/server"' >>/etc/meshvault/backup.toml
			systemctl start meshvault-backup; grep -q . /proc/$(cat /run/server)/cmdline`)
	})

	step("a disk that is added stays in use after a restart", func(t *testing.T) {
		m.run("install -d -o meshvault /mnt/disk9; meshvault disk add hamburg-1 /mnt/disk9/shards; systemctl restart meshvault-node")
		awaitHealth(m)
		m.run("meshvault disk remove hamburg-1 /srv/disk1/shards; meshvault disk remove hamburg-1 /srv/disk2/shards")
		harness.Eventually(t, "the shards to move to it", func() bool { return m.run("find /mnt/disk9 -name '*.vol'") != "" })
	})

	step("an upgrade points to the changelog", func(t *testing.T) {
		if said := m.run("dpkg --install meshvault_*.deb"); !strings.Contains(said, "CHANGELOG.md") || strings.Contains(said, "one at a time") {
			t.Errorf("the package said: %s", said)
		}
	})

	step("the timer misses no night when the clocks go forward", func(t *testing.T) {
		for _, zone := range []string{"Europe/London", "Europe/Lisbon", "Europe/Berlin", "Europe/Athens", "America/Havana", "America/New_York"} {
			nights := m.run(`sed -n 's/^OnCalendar=//p' /lib/systemd/system/meshvault-backup.timer |
				TZ=` + zone + ` xargs -d '\n' systemd-analyze calendar --base-time '2027-01-01 00:00' --iterations 365 |
				grep -v UTC | grep -oE '(elapse|#[0-9]+): ... 2027-..-..' | grep -o '2027.*' | sort -u | wc -l`)
			if nights != "365" {
				t.Errorf("in %s the timer runs on %s nights of the year", zone, nights)
			}
		}
	})
}
