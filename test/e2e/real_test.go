//go:build linux

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// need skips a test that this machine can't run. .ci/run has installed all
// that a test may need, and sets the variable that makes this a failure.
func need(t *testing.T, what string, have bool) {
	t.Helper()
	if !have && os.Getenv("MESHVAULT_TEST_HAS_TOOLS") != "" {
		t.Fatalf("%s is missing", what)
	} else if !have {
		t.Skipf("this test needs %s", what)
	}
}

func installed(program string) bool {
	_, err := exec.LookPath(program)
	return err == nil
}

// postgres is a server of its own, which listens only on a socket in dir.
type postgres struct {
	w        *world
	bin, dir string
}

func (w *world) startPostgres(bin string) *postgres {
	dir, err := os.MkdirTemp("", "meshvault-pg-") // The test's own folders are closed to other users.
	w.check(err)
	w.t.Cleanup(func() { w.check(os.RemoveAll(dir)) })
	p, attr := &postgres{w, bin, dir}, &syscall.SysProcAttr{}
	if os.Geteuid() == 0 { // which the server refuses to run as
		const nobody = 65534
		attr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		w.check(os.Chown(dir, nobody, nobody))
	}
	command := func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(bin, program), append([]string{"-D", "data"}, args...)...)
		cmd.Dir, cmd.SysProcAttr = dir, attr
		return cmd
	}
	if out, err := command("initdb", "--no-sync", "--locale=C", "-E", "UTF8", "-U", "test", "-A", "trust").CombinedOutput(); err != nil {
		w.t.Fatalf("initdb: %v\n%s", err, out)
	}
	server := command("postgres", "-F", "-h", "", "-k", dir)
	w.check(server.Start())
	w.t.Cleanup(func() {
		w.check(server.Process.Signal(syscall.SIGINT))
		w.check(server.Wait())
	})
	w.eventually("PostgreSQL to start", func() bool { return p.client("pg_isready", "-d", "postgres").Run() == nil })
	return p
}

func (p *postgres) client(program string, args ...string) *exec.Cmd {
	return exec.Command(filepath.Join(p.bin, program), append([]string{"-h", p.dir, "-U", "test"}, args...)...)
}

func (p *postgres) sql(database, script string) string {
	p.w.t.Helper()
	cmd := p.client("psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-d", database)
	cmd.Stdin = strings.NewReader(script)
	out, err := cmd.CombinedOutput()
	if err != nil {
		p.w.t.Fatalf("psql: %v\n%s", err, out)
	}
	return string(out)
}

func TestAPostgreSQLDumpLoadsAtAnotherSite(t *testing.T) {
	servers, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	need(t, "Debian's postgresql", len(servers) > 0)
	w := start(t, 2, 3)
	pg := w.startPostgres(filepath.Dir(servers[0]))
	pg.sql("postgres", `create database shop; create database monday; create database tuesday`)
	pg.sql("shop", `create table orders (id int primary key, note text, label bytea);
		insert into orders select i, 'Größe ' || repeat(md5(i::text), 2), sha256(i::text::bytea) from generate_series(1, 50000) i`)
	const digest = `select count(*), md5(string_agg(o::text, '' order by id)) from orders o`
	dump := func(database string) []string {
		return append([]string{"--dataset", "db", "--wait-for", "2", "--stdin-from-command", "--stdin-filename", "shop.sql", "--"},
			pg.client("pg_dump", database).Args...)
	}

	want, ids := map[string]string{}, map[string]string{}
	for _, night := range []string{"monday", "tuesday"} {
		pg.sql("shop", fmt.Sprintf(`update orders set note = '%s' where id %% 997 = 0`, night))
		want[night], ids[night] = pg.sql("shop", digest), w.backupExits(0, dump("shop")...).ID
	}
	w.backupExits(1, dump("no such database")...)
	w.destroy(w.Sites[0].Nodes...)

	for night, id := range ids {
		script, _ := w.say(0, "dump", id, "/shop.sql")
		pg.sql(night, script)
		if got := pg.sql(night, digest); got != want[night] || !strings.HasPrefix(got, "50000|") {
			t.Errorf("%s's dump loads as %q, want %q", night, got, want[night])
		}
	}
}

func TestThisMachinesOwnTreesComeBackExactly(t *testing.T) {
	need(t, "rsync", installed("rsync"))
	w := start(t, 2, 3)
	// Between them they have setuid programs, hard links, dangling symlinks, and private files of several owners.
	trees, rsync := []string{"/usr/sbin", "/usr/include", "/etc", "/usr/bin/passwd"}, "rsync -naicHAX --delete"
	if os.Geteuid() != 0 {
		trees, rsync = trees[:2], rsync+" --no-owner --no-group --no-perms"
	}
	id := w.backupExits(0, append(trees, "--wait-for", "2")...).ID
	w.destroy(w.Sites[0].Nodes...)

	target, archive := t.TempDir(), filepath.Join(t.TempDir(), "all.tar")
	w.say(0, "restore", id, "--target", target, "--verify")
	for _, tree := range trees {
		w.shell(rsync+` "$1" "$2$(dirname "$1")/"`, tree, target)
	}
	w.say(0, "dump", id+":"+trees[0], "--target", archive)
	w.shell(`tar --compare -f "$1" -C "$2"`, archive, trees[0])
	if os.Geteuid() == 0 {
		w.shell(`tar -c --format=pax --acls --xattrs -C /etc . | tar --compare --acls --xattrs -C "$1/etc"`, target)
	}
}

func TestABlockDeviceIsSavedAsItsBytes(t *testing.T) {
	w := start(t, 1, 3)
	image, content := filepath.Join(t.TempDir(), "image"), make([]byte, 16<<20)
	_, _ = w.random.Read(content[1<<20 : 9<<20]) // It never fails.
	w.check(os.WriteFile(image, content, 0o600))
	out, err := exec.Command("losetup", "--find", "--show", image).CombinedOutput()
	if err != nil {
		t.Skipf("can't make a loop device: %v: %s", err, out)
	}
	device := strings.TrimSpace(string(out))
	t.Cleanup(func() { w.shell(`losetup --detach "$1"`, device) })
	expect := func(id string) {
		t.Helper()
		if got, _ := w.say(0, "dump", id, device); !bytes.Equal([]byte(got), content) {
			t.Fatalf("the device's %d bytes came back as %d others", len(content), len(got))
		}
	}
	expect(w.backupExits(0, device).ID)

	// A write to a device need not move any of its times.
	w.shell(`printf changed | dd of="$1" bs=1 seek=5000000 conv=notrunc,fsync status=none`, device)
	copy(content[5000000:], "changed")
	r := w.backupExits(0, device)
	expect(r.ID)
	if r.BytesAdded > 1<<20 {
		t.Errorf("seven bytes added %d", r.BytesAdded)
	}
}
