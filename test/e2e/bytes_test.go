//go:build linux

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/sample"
)

// costs saves the host's folder, and returns the bytes of segments and plans that the second site then received.
func (w *world) costs(flags ...string) (received int64, reply backupReply) {
	w.t.Helper()
	count := func() (total int64) {
		for _, link := range w.awaitStatus(w.Sites[1], "an answer", func(s *api.SiteStatus) bool { return s.Replication != nil }).Replication.Links {
			total += link.ReceivedBytes
		}
		return total
	}
	before := count()
	w.check(w.Sites[0].Ask(w.ctx, &reply, append([]string{"backup", w.source, "--wait-for", "2"}, flags...)...))
	w.saved[reply.ID] = w.list(w.source)
	return count() - before, reply
}

func TestACompressedDumpCostsWhatThePlainOneDoes(t *testing.T) {
	servers, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	need(t, "Debian's postgresql", len(servers) > 0)
	need(t, "zip", installed("zip"))
	w := start(t, 2, 3)
	pg := w.startPostgres(filepath.Dir(servers[0]))
	pg.sql("postgres", `create table orders as select i id, md5(i::text) tracking, i * 7919 % 100000 cents from generate_series(1, 200000) i`)
	forms := []struct{ name, script string }{{"plain", `"$@"`}, {"gzip", `"$@" | gzip`}, {"zip", `"$@" | zip -q`}, {"custom", `"$@" -Fc`}}
	cost := map[string]int64{}
	night := func() {
		for _, form := range forms {
			dump, err := exec.Command("sh", append([]string{"-c", form.script, "sh"}, pg.client("pg_dump", "postgres").Args...)...).Output()
			w.check(err)
			w.check(os.WriteFile(filepath.Join(w.source, "dump"), dump, 0o600))
			cost[form.name], _ = w.costs("--host", "db", "--dataset", form.name)
		}
	}
	night()
	// A starved node gives up on opening a file, and a new leader counts bytes afresh. Such a night measures the machine.
	upsets := func() (count int) {
		for _, n := range w.Nodes() {
			log, err := os.ReadFile(n.LogFile)
			w.check(err)
			count += strings.Count(string(log), "too busy to open it") + strings.Count(string(log), "the site has a leader")
		}
		return count
	}
	for rows, before := 0, -1; before != upsets() && rows < 4; rows++ {
		before = upsets()
		pg.sql("postgres", fmt.Sprintf(`update orders set tracking = md5(tracking) where id * 7919 %% 100 / 3 = %d`, rows))
		night()
	}
	t.Log(cost)
	for _, form := range forms {
		if cost[form.name] > cost["plain"]*3/2 {
			t.Errorf("%s took %d bytes, and the plain dump %d", form.name, cost[form.name], cost["plain"])
		}
	}
	w.verify(w.Sites[1])
}

func TestAChangedFileIsCheapOnASlowLineAndUnderANewHostName(t *testing.T) {
	w := start(t, 2, 3)
	data := sample.Noise(1, 12<<20)
	edit := func(by byte) {
		for at := 1000; at < len(data); at += 40_000 {
			if at/(1<<17)%10 != 0 { // Some chunks stay as they are.
				data[at] += by
			}
		}
		w.check(os.WriteFile(filepath.Join(w.source, "database"), data, 0o600))
	}
	edit(0)
	w.costs("--host", "primary")
	edit(1)
	if _, reply := w.costs("--host", "primary", "--limit-upload", "100000"); reply.BytesSent > len(data)/10 {
		t.Errorf("the host sent %d bytes", reply.BytesSent)
	}
	edit(2)
	if received, _ := w.costs("--host", "standby"); received > int64(len(data)/50) {
		t.Errorf("the standby's backup took %d bytes", received)
	}
	w.verify(w.Sites[1])
}

func TestBackupNamesALargeFileThatDefeatsDeltas(t *testing.T) {
	w := start(t, 1, 3)
	for night, want := range []string{"dump.zst: its format, zstd,", "export.bin: it shares nothing"} {
		w.check(os.WriteFile(filepath.Join(w.source, "dump.zst"), append([]byte("\x28\xb5\x2f\xfd"), sample.Noise(9, 9<<20)...), 0o600))
		w.check(os.WriteFile(filepath.Join(w.source, "export.bin"), sample.Noise(night, 9<<20), 0o600))
		if _, said := w.say(0, "backup", "--host", "db", w.source); !strings.Contains(said, want) || strings.Count(said, "sent whole") != 1 {
			t.Errorf("night %d: %s", night, said)
		}
	}
}
