//go:build linux

package e2e

import (
	"bufio"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// saveWhile makes a backup, which waits to open the file gate until a script has run. It has read the files before gate in that folder by then.
func (w *world) saveWhile(gate, script string) (id string) {
	w.t.Helper()
	file, err := os.Open(filepath.Join(w.source, gate))
	w.check(err)
	defer file.Close()
	w.eventually("a lease", func() bool { _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); return err == nil })
	var out, said strings.Builder
	backup := w.Sites[0].Command(nil, "backup", w.source, "--host", "web", "--json")
	backup.Stdout, backup.Stderr = &out, &said
	w.check(backup.Start())
	w.eventually("the backup to reach the gate", func() bool {
		lease, err := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
		return err == nil && lease != unix.F_WRLCK
	})
	w.shell(script)
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	w.check(err)
	w.check(backup.Wait())
	var reply struct {
		ID                      string
		Files, Bytes, Displaced int
	}
	w.check(json.Unmarshal([]byte(out.String()), &reply))
	if reply.Files != 2 || reply.Bytes != len("second\n") || reply.Displaced != 1 || !strings.Contains(said.String(), "app: another file took this name") {
		w.t.Fatalf("the backup said %s%s", &out, &said)
	}
	return reply.ID
}

func TestAPathInAReplacedFolderIsNotSaidToBeMissing(t *testing.T) {
	w := start(t, 1, 3)
	w.shell("mkdir -p conf.d/app; echo first >conf.d/app/old; touch conf.d/gate")
	id := w.saveWhile("conf.d/gate", "rm -r conf.d/app; echo second >conf.d/app")
	old := w.source + "/conf.d/app/old"
	for _, args := range [][]string{{"restore", id + ":" + old, "--target", t.TempDir()}, {"dump", "latest", old}, {"ls", id, old}} {
		if _, said := w.say(1, args...); !strings.Contains(said, "/meshvault-displaced/1"+old) {
			t.Errorf("%q says %q", args, said)
		}
	}
	if _, said := w.say(1, "dump", id, old+"er"); !strings.Contains(said, "has no "+old+"er; it holds") {
		t.Errorf("dump says %q", said)
	}
}

func TestEveryCommandReachesADisplacedFile(t *testing.T) {
	w := start(t, 1, 3)
	w.shell("mkdir conf.d; echo first >conf.d/app; touch conf.d/gate")
	id := w.saveWhile("conf.d/gate", "echo second >next; mv next conf.d/app")
	app, folder := w.source+"/conf.d/app", "/meshvault-displaced-"+id[:8]
	stored := "/meshvault-displaced/1" + app
	expect := func(path, want string) {
		t.Helper()
		if got, err := os.ReadFile(path); string(got) != want+"\n" {
			t.Errorf("%s has %q, want %q: %v", path, got, want, err)
		}
	}
	// expectRestored checks a target that stands for the folder above.
	expectRestored := func(target, above, said string) {
		t.Helper()
		below := strings.TrimPrefix(app, above)
		expect(target+below, "second")
		expect(target+folder+"/1"+below, "first")
		w.shell(`[ $(stat -c %a "$1") = 700 ] && [ $(find "$2" -name 'app*' | wc -l) = 2 ]`, target+folder, target)
		if !strings.Contains(said, folder[1:]) {
			t.Errorf("the folder is not named in %q", said)
		}
	}

	archive := t.TempDir()
	w.say(0, "export", id, "--to", archive)
	for _, c := range []struct {
		above string
		args  []string
	}{
		{"", []string{id}},
		{w.source, []string{id + ":" + w.source, "--delete", "--verify", "--quiet"}},
		{w.source + "/conf.d", []string{id + ":" + app, "--verify"}},
		{"", []string{id, "--from", archive, "--kit", w.Kit}},
	} {
		target := t.TempDir()
		for range 2 {
			_, said := w.say(0, append([]string{"restore", "--target", target}, c.args...)...)
			expectRestored(target, c.above, said)
		}
	}
	fleet := t.TempDir()
	_, said := w.say(0, "restore-hosts", "web", "--target", fleet, "--delete", "--verify")
	expectRestored(fleet+"/web/default", "", said)

	for _, above := range []string{"", w.source} {
		target := t.TempDir()
		_, said := w.say(0, "dump", id+":"+above+"/", "--target", archive+"/tar")
		w.shell(`tar -xf "$1" -C "$2"`, archive+"/tar", target)
		if expectRestored(target, above, said); strings.Contains(said, "warning") {
			t.Errorf("dump said %q", said)
		}
	}
	if got, _ := w.say(0, "dump", id, stored); got != "first\n" {
		t.Errorf("dump gives %q", got)
	}
	for _, args := range [][]string{{"find", "--host", "web", "app"}, {"find", "-s", id, app}, {"ls", id}} {
		if got, _ := w.say(0, args...); !strings.Contains(got, "\n"+stored+"\n") || !strings.Contains(got, "\n"+app+"\n") {
			t.Errorf("%q gives %q", args, got)
		}
	}
	if got, _ := w.say(0, "diff", id, w.save(w.Sites[0])); strings.Contains(got, "displaced") || !strings.Contains(got, "0 files removed") {
		t.Errorf("diff gives %q", got)
	}

	if os.Geteuid() != 0 {
		return // A mount needs root.
	}
	point := t.TempDir()
	mount := w.Sites[0].Command(nil, "mount", point)
	stdout, err := mount.StdoutPipe()
	w.check(err)
	w.check(mount.Start())
	defer func() {
		w.check(mount.Process.Signal(os.Interrupt))
		w.check(mount.Wait())
	}()
	_, err = bufio.NewReader(stdout).ReadString('\n')
	w.check(err)
	expect(point+"/ids/"+id[:8]+stored, "first")
	expect(point+"/ids/"+id[:8]+app, "second")
}
