//go:build linux

package images

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

var seeds = flag.Uint64("seeds", 2, "how many histories TestAnAdministeredDomain plays")

// TestAnAdministeredDomain mixes a guest's writes with what administrators do and with kills, and compares each snapshot with the disks.
func TestAnAdministeredDomain(t *testing.T) {
	need(t, "qemu-img", "qemu-nbd", "qemu-system-x86_64")
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2})
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := newVMHost(t, m, fmt.Sprint("seed-", seed))
			h.rng = rand.New(rand.NewPCG(seed, 0))
			(&administered{domain: h.newDomain("qcow2"), other: h.startLibvirtd(shortDir(t))}).play()
		})
	}
}

// administered is a domain with two hosts.
type administered struct {
	*domain
	// other is the URI of the host that it does not run on.
	other string
	// files counts the names that newFile has made, and incremental the backups that read no disk whole.
	files, incremental int
}

func (a *administered) play() {
	events := map[string]func(){
		"snapshot": a.snapshot, "commit": a.commit, "pull": a.pull, "move": a.move, "add a disk": a.addDisk, "grow": a.grow,
		"migrate": a.migrate, "restart": a.restart, "crash": a.crash, "kill the backup": a.killBackup, "kill libvirtd": a.restartLibvirtd,
	}
	history := slices.Repeat(slices.Sorted(maps.Keys(events)), 2)
	a.rng.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
	a.playAgent()
	a.virsh("start", "web")
	a.check()
	for i, name := range history {
		a.Log(name)
		a.day()
		events[name]()
		if a.day(); a.rng.IntN(4) > 0 || i == len(history)-1 {
			a.check()
		}
	}
	if a.Logf("%d backups were incremental", a.incremental); a.incremental == 0 {
		a.Error("no bitmap was put to the test")
	}
	for i, disk := range a.disks {
		a.guestReads(target(i), disk.want)
	}
}

func target(disk int) string { return fmt.Sprintf("vd%c", 'a'+disk) }

func (a *administered) check() {
	a.Helper()
	var n nightly
	result := harness.Exits(a.T, 0, a.home, a.env, append([]string{"backup", "--wait-for", "all"}, a.flags...)...)
	a.must(json.Unmarshal(result.LastLine(), &n))
	if n.said = string(result.Stderr); n.WrongBitmap || a.isTorn(n.ID) || strings.Contains(n.said, "warning") {
		a.Errorf("it said %q", n.said)
	}
	if !strings.Contains(n.said, wholeDisk) {
		a.incremental++
	}
	definition := string(a.saved(n, "/domain.xml"))
	for i, disk := range a.disks {
		if a.holds(n, "/"+target(i)+".raw", disk.want); !strings.Contains(definition, disk.file) {
			a.Errorf("the definition lacks %s: %s", disk.file, definition)
		}
	}
	harness.Eventually(a.T, "the clean-up", a.isClean)
}

func (a *administered) newFile() string {
	a.files++
	return a.path(fmt.Sprint(a.files, ".qcow2"))
}

func (a *administered) snapshot() { a.snapshotOf(a.rng.IntN(len(a.disks))) }

func (a *administered) snapshotOf(disk int) {
	a.disks[disk].file = a.newFile()
	args := []string{"snapshot-create-as", "web", "--disk-only", "--no-metadata"}
	for i := range a.disks {
		spec := ",snapshot=no"
		if i == disk {
			spec = ",file=" + a.disks[i].file
		}
		args = append(args, "--diskspec", target(i)+spec)
	}
	a.virsh(args...)
	a.day()
}

func (a *administered) commit() {
	i := a.rng.IntN(len(a.disks))
	base := a.disks[i].file
	if a.snapshotOf(i); a.rng.IntN(2) == 0 {
		a.check()
	}
	a.virsh("blockcommit", "web", target(i), "--active", "--shallow", "--wait", "--pivot")
	a.disks[i].file = base
}

func (a *administered) pull() {
	i := a.rng.IntN(len(a.disks))
	a.snapshotOf(i)
	a.virsh("blockpull", "web", target(i), "--wait")
}

// A transient job changes only the running domain, so the administrator defines that anew.
func (a *administered) move() {
	i := a.rng.IntN(len(a.disks))
	a.disks[i].file = a.newFile()
	a.virsh("blockcopy", "web", target(i), a.disks[i].file, "--format", "qcow2", "--transient-job", "--wait", "--pivot")
	a.redefine()
}

func (a *administered) redefine() {
	a.must(os.WriteFile(a.path("web.xml"), []byte(a.virsh("dumpxml", "web")), 0o600))
	a.virsh("define", a.path("web.xml"))
}

func (a *administered) addDisk() {
	name := target(len(a.disks))
	disk := a.newDisk(name, "qcow2")
	a.virsh("attach-disk", "web", disk.file, name, "--subdriver", "qcow2")
	a.disks = append(a.disks, disk)
	a.check()
	a.redefine()
}

func (a *administered) grow() {
	i := a.rng.IntN(len(a.disks))
	end := len(a.disks[i].want)
	a.disks[i].want = append(a.disks[i].want, make([]byte, 1<<20)...)
	a.virsh("blockresize", "web", target(i), fmt.Sprint(end+1<<20, "b"))
	a.guestWrite(i, end-512, 4096, 9)
}

// The domain stays defined at its old host, whose backup must leave the disks alone.
func (a *administered) migrate() {
	for _, file := range strings.Fields(string(tool(a.T, "find", a.dir, "-maxdepth", "1", "-name", "*.qcow2"))) {
		a.must(os.Chmod(file, 0o666)) // The old host gives it back to root, since it sees no shared file system.
	}
	a.virsh("migrate", "web", a.other, "--live", "--unsafe", "--persistent", "--migrateuri", "unix://"+a.path("migration"))
	a.fails("in use by", a.flags...)
	a.uri, a.other = a.other, a.uri
	a.env = append(a.env, "LIBVIRT_DEFAULT_URI="+a.uri)
}

func (a *administered) restart() {
	a.virsh("destroy", "web", "--graceful")
	a.disks[0].write(randomWrite(a.rng))
	a.check()
	a.virsh("start", "web")
}

func (a *administered) crash() {
	a.domain.crash()
	a.virsh("start", "web")
}

func (a *administered) killBackup() {
	_ = a.atBegin(func(backup *os.Process) {
		a.day()
		a.must(backup.Kill())
	})
	harness.Eventually(a.T, "the guard's clean-up", a.isClean)
}

func (a *administered) restartLibvirtd() {
	_ = a.atBegin(func(*os.Process) { a.killLibvirtd() })
	a.must(os.Remove(a.besideLibvirtd("down")))
	harness.Eventually(a.T, "the guard's clean-up", a.isClean)
}
