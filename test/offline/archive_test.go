//go:build linux

package offline

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

type exported struct{ Snapshots, Bytes int }

func (w world) export(dir string, args ...string) exported {
	w.Helper()
	return decode[exported](w, w.online(0, append([]string{"export", "--to", dir}, args...)...))
}

func TestAnArchiveGrowsByWhatIsNewAndOutlastsTheMesh(t *testing.T) {
	w := start(t, mesh.Config{})
	dir := filepath.Join(t.TempDir(), "new", "archive")
	january := w.backup(someFiles(1))
	w.export(dir, january.ID)
	before := w.read(dir)
	w.online(0, "forget", january.ID)
	w.online(0, "gc")
	const added = 300_000
	february := w.backup(files{"more": sample.Noise(7, added), "twin": january.files["log"]})
	if out := w.export(dir, "latest", february.ID[:8]); out.Snapshots != 2 || out.Bytes < added || out.Bytes > added+10_000 {
		t.Errorf("for %d new bytes: %+v", added, out)
	}
	after := w.read(dir)
	for _, path := range after.differing(before) {
		if before[path] != nil && !strings.HasPrefix(path, "meshvault-seed.") {
			t.Errorf("%s was written again", path)
		}
	}
	for path, data := range after {
		for _, plain := range [][]byte{[]byte("secret-"), february.files["more"][:32], []byte(january.ID)} {
			if bytes.Contains(data, plain) {
				t.Errorf("%s shows %q", path, plain)
			}
		}
	}
	if out := w.export(dir, february.ID); out != (exported{Snapshots: 2}) {
		t.Errorf("with nothing new: %+v", out)
	}

	harness.Kill(w.site.Nodes...)
	from := []string{dir}
	w.holds(from, january, february)
	if found := decode[report](w, w.offline(0, from, "check")); len(found.Faults) > 0 {
		t.Errorf("check found %+v", found)
	}
	if got := w.offline(0, from, "dump", "latest", w.source+"/more").Stdout; !bytes.Equal(got, february.files["more"]) {
		t.Errorf("dump gave %d other bytes", len(got))
	}
	w.says(w.offline(0, from, "ls", january.ID), "noise-19")
	w.says(w.offline(0, from, "find", "twin"), february.ID)
	w.says(w.offline(0, from, "diff", january.ID, "latest"), "/more")
	w.says(w.offline(1, from, "ls", "latest", "--host", "other"), "no such snapshot")
	thinned := t.TempDir()
	w.offline(0, from, "export", january.ID, "--to", thinned)
	w.holds([]string{thinned}, january)
	w.holds([]string{thinned, dir}, january, february)
	if changed := w.read(dir).differing(after); len(changed) > 0 {
		t.Errorf("reading changed %q", changed)
	}
}

func TestDamageToAnArchiveCostsOnlyTheFilesThatItHits(t *testing.T) {
	w := start(t, mesh.Config{})
	s, sound := w.backup(someFiles(2)), t.TempDir()
	w.export(sound, s.ID)
	content := w.read(sound)
	for file := range content {
		if file == "000000.packs" || len(content[file]) == 0 {
			continue
		}
		w.run(file, func(w world) {
			rotten, lacking := w.copyOf(sound), w.copyOf(sound)
			w.flip(filepath.Join(rotten, file), len(content[file])/2)
			w.check(os.Remove(filepath.Join(lacking, file)))
			for _, dir := range []string{rotten, lacking} {
				w.holds([]string{dir}, s)
				w.says(w.offline(0, []string{dir}, "check"), file)
			}
		})
	}
	packs, manifests := content["000000.packs"], content["000000.manifests"]
	w.run("the manifest among the packs", func(w world) {
		dir := w.copyOf(sound)
		w.check(os.WriteFile(dir+"/000000.packs", bytes.Replace(packs, manifests, make([]byte, len(manifests)), 1), 0o600))
		w.holds([]string{dir}, s)
		w.says(w.offline(0, []string{dir}, "check"), "000000.packs")
	})
	for name, c := range map[string]struct {
		harm func(w world, path string)
		most int
	}{
		"one bit":    {func(w world, path string) { w.flip(path, len(packs)/2) }, 2},
		"the end":    {func(w world, path string) { w.check(os.Truncate(path, int64(len(packs)-250_000))) }, 4},
		"every pack": {func(w world, path string) { w.check(os.Remove(path)) }, len(s.files) - 1},
	} {
		w.run(name, func(w world) {
			from := []string{w.copyOf(sound)}
			c.harm(w, from[0]+"/000000.packs")
			w.loses(from, s, c.most)
			if out := w.export(from[0], s.ID, "--repair"); out.Bytes > c.most*150_000 {
				w.Errorf("the repair wrote %d bytes", out.Bytes)
			}
			w.holds(from, s)
			w.offline(0, from, "check")
		})
	}
	w.run("both lists", func(w world) {
		dir := w.copyOf(sound)
		w.flip(dir+"/000000.snapshots", 100)
		w.flip(dir+"/000000.snapshots-copy", 100)
		w.says(w.offline(0, []string{dir}, "snapshots"), "has lost the records of 1 snapshot")
		if found := decode[report](w, w.offline(1, []string{dir}, "check")); found.LostRecords != 1 {
			w.Errorf("check found %+v", found)
		}
	})
	next := w.backup(someFiles(3))
	w.run("both lists, repaired", func(w world) {
		dir := w.copyOf(sound)
		w.flip(dir+"/000000.snapshots", 100)
		w.flip(dir+"/000000.snapshots-copy", 100)
		w.export(dir, next.ID, "--repair")
		w.says(w.offline(1, []string{dir}, "check"), "1 snapshot can't even be listed")
		w.export(dir, s.ID, "--repair")
		w.offline(0, []string{dir}, "check")
		w.holds([]string{dir}, s, next)
	})
	w.run("a label that rots into valid JSON", func(w world) {
		dir := w.copyOf(sound)
		w.flip(dir+"/meshvault-seed.json", bytes.Index(content["meshvault-seed.json"], []byte("volumes")))
		w.export(dir, next.ID)
		w.holds([]string{dir}, s, next)
	})
	w.run("both labels", func(w world) {
		dir := w.copyOf(sound)
		w.check(os.Remove(dir + "/meshvault-seed.json"))
		w.check(os.Remove(dir + "/meshvault-seed.copy"))
		w.says(w.online(1, "export", next.ID, "--to", dir), "has lost both")
		if !bytes.Equal(w.read(dir)["000000.packs"], packs) {
			w.Error("the volume was overwritten")
		}
	})
}

func TestAnExportBuildsOnNoRot(t *testing.T) {
	w := start(t, mesh.Config{})
	january, dir := w.backup(someFiles(1)), t.TempDir()
	w.export(dir, january.ID)
	w.flip(dir+"/000000.packs", 1_000_000)
	february := w.backup(files{"more": []byte("new")})
	w.says(w.online(0, "export", february.ID, "--to", dir), "000000.packs is damaged")
	w.holds([]string{dir}, january, february)
	if out := w.export(dir, february.ID); out.Bytes != 0 {
		t.Errorf("beside a sound copy of what had rotted: %+v", out)
	}
}

func TestNoExportOverwritesWhatItsLabelDoesNotCount(t *testing.T) {
	w := start(t, mesh.Config{Sites: 2})
	s, sound := w.backup(someFiles(1)), t.TempDir()
	w.export(sound, s.ID)
	oldLabel := w.read(sound)["meshvault-seed.json"]
	w.export(sound, w.backup(someFiles(2)).ID)
	next := w.backup(someFiles(3))
	for name, harm := range map[string]func(path string) error{
		"no label":     os.Remove,
		"an old label": func(path string) error { return os.WriteFile(path, oldLabel, 0o600) },
	} {
		for _, command := range [][]string{{"export", next.ID}, {"seed", "export", "--for", w.mesh.Sites[1].Name}} {
			w.run(name+"/"+command[0], func(w world) {
				dir := w.copyOf(sound)
				w.check(errors.Join(harm(dir+"/meshvault-seed.json"), harm(dir+"/meshvault-seed.copy")))
				before := w.read(dir)
				w.says(w.online(1, append(command, "--to", dir)...), "meshvault-seed.json")
				if changed := w.read(dir).differing(before); len(changed) > 0 {
					w.Errorf("%q changed", changed)
				}
			})
		}
	}
}

func TestAnExportThatFailsHarmsNothing(t *testing.T) {
	w := start(t, mesh.Config{})
	first, second, sound := w.backup(someFiles(4)), w.backup(someFiles(5)), t.TempDir()
	w.export(sound, first.ID)

	// The export waits at a pipe that stands in for its next volume, until it is killed.
	w.run("killed", func(w world) {
		dir := w.copyOf(sound)
		w.check(syscall.Mkfifo(dir+"/000001.packs", 0o600))
		p, err := w.site.Place.Start(w.site.Command([]string{"TMPDIR=" + w.TempDir()}, "export", second.ID, "--to", dir))
		w.check(err)
		defer p.Kill()
		harness.Eventually(w, "the volume to begin", func() bool {
			_, err := os.Stat(dir + "/000001.manifests")
			return err == nil
		})
		w.says(w.online(1, "export", second.ID, "--to", dir), "another export")
		p.Kill()
		w.check(os.Remove(dir + "/000001.packs"))
		w.check(os.WriteFile(dir+"/000001.packs", []byte("half a volume"), 0o600))
		w.holds([]string{dir}, first)
		w.offline(0, []string{dir}, "check")
		w.export(dir, second.ID)
		w.holds([]string{dir}, first, second)
	})
	w.run("a full disk, and then a read-only one", func(w world) {
		disk := w.TempDir()
		if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=4m"); err != nil {
			w.Skipf("can't mount: %v", err)
		}
		defer func() { w.check(syscall.Unmount(disk, syscall.MNT_DETACH)) }()
		w.export(disk, first.ID)
		before, err := vfs.Default.GetDiskUsage(disk)
		w.check(err)
		w.says(w.online(1, "export", second.ID, "--to", disk), "no space left")
		if after, _ := vfs.Default.GetDiskUsage(disk); after != before {
			w.Errorf("the disk went from %+v to %+v", before, after)
		}
		w.holds([]string{disk}, first)
		w.check(syscall.Mount("", disk, "", syscall.MS_REMOUNT, "size=8m"))
		w.export(disk, second.ID)
		w.check(syscall.Mount("", disk, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
		w.holds([]string{disk}, first, second)
		w.offline(0, []string{disk}, "check")
		w.says(w.online(1, "export", second.ID, "--to", disk), "read-only")
	})
	w.run("a power cut just after it has ended", func(w world) {
		image, disk := filepath.Join(w.TempDir(), "image"), w.TempDir()
		if out, err := exec.Command("sh", "-c", `truncate -s 320M "$0" && mkfs.xfs -q "$0" && mount -o loop "$0" "$1"`, image, disk).CombinedOutput(); err != nil {
			w.Skipf("a disk needs privileges and mkfs.xfs: %s", out)
		}
		defer func() { w.check(syscall.Unmount(disk, syscall.MNT_DETACH)) }()
		dir := disk + "/new/archive"
		w.export(dir, first.ID)
		const goingDown, withoutJournal = 0x8004587d, 2
		top, err := os.Open(disk)
		w.check(err)
		w.check(errors.Join(unix.IoctlSetPointerInt(int(top.Fd()), goingDown, withoutJournal), top.Close(), syscall.Unmount(disk, syscall.MNT_DETACH)))
		// From a copy, since another test's mount namespace may keep the stopped file system alive.
		w.check(exec.Command("sh", "-c", `cp "$0" "$0.after" && mount -o loop,nouuid "$0.after" "$1"`, image, disk).Run())
		w.holds([]string{dir}, first)
	})
	w.run("mistakes", func(w world) {
		dir, other := w.copyOf(sound), w
		w.online(1, "export", second.ID, "0123456789", "--to", dir)
		w.says(w.online(1, "export", second.ID+":/etc", "--to", dir), "only whole snapshots")
		w.says(w.online(1, "snapshots", "--from", dir), "--kit")
		w.says(w.offline(1, []string{w.source}, "snapshots"), "is no archive")
		w.says(w.offline(1, []string{dir + "/absent"}, "snapshots"), "no such file")
		profile := filepath.Join(w.TempDir(), "profile")
		w.online(0, "host", "add", "secret-host", "--out", profile)
		w.online(12, "export", second.ID, "--to", dir, "--profile", profile)
		other.kit = filepath.Join(w.TempDir(), "kit")
		w.online(0, "init", w.kit+"/recovery/mesh.toml", "--out", other.kit)
		w.says(other.offline(1, []string{dir}, "snapshots"), "another mesh")
		if changed := w.read(dir).differing(w.read(sound)); len(changed) > 0 {
			w.Errorf("%q changed", changed)
		}
	})
}
