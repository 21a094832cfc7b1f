package backup_test

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/text/encoding/unicode"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestACentralJobLeavesOutACredentialThatArrivesAsTheFileIsOpened(t *testing.T) {
	h := newHost(t)
	h.options.Central = true
	h.write("letter", []byte("text"))
	pem := h.credentials()
	file, err := os.Create(h.path("profile"))
	h.must(err)
	defer file.Close()
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skip("it needs leases:", err)
	}
	var server sync.WaitGroup
	defer server.Wait()
	server.Go(func() { // A file server writes what its client has cached once another opens the file.
		for lease := unix.F_WRLCK; lease == unix.F_WRLCK && !t.Failed(); time.Sleep(time.Millisecond) {
			lease, _ = unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
		}
		_, _ = file.WriteString(pem)
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	})
	h.saveWith(0, 0)
	h.expectFiles("letter=text")
	if !h.reported(backup.Notice, "profile") {
		t.Errorf("the events are %v", h.events)
	}
}

func (h *host) credentials() string {
	pem, err := rpctest.NewMesh(h.T).Admin().Marshal()
	h.must(err)
	return string(pem)
}

func TestACentralJobLeavesOutEveryProfileThatTheProgramLoads(t *testing.T) {
	h := newHost(t)
	pem, site := h.credentials(), "\n[[site]]\nname = 'a'\nnodes = ['a:1']\n"
	var escaped strings.Builder
	for _, char := range pem {
		fmt.Fprintf(&escaped, `\u%04x`, char)
	}
	padded := fmt.Sprintf("format = 1\ncredentials = %q%s#%s", pem, site, strings.Repeat("x", 1000<<10))
	wide, err := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(padded)
	h.must(err)
	for name, text := range map[string]string{
		"crlf":    fmt.Sprintf("format = 1\ncredentials = %q%s", strings.ReplaceAll(pem, "\n", "\r\n"), site),
		"escaped": fmt.Sprintf("format = 1\n\"cr\\u0065dentials\" = \"%s\"%s", &escaped, site),
		"padded":  padded,
		"wide":    wide,
	} {
		h.write(name, []byte(text))
		_, err := config.LoadProfile(h.path(name))
		h.must(err)
	}
	h.write("letter", []byte("text"))
	h.saveWith(0, 0) // As release 0.6 did, this saves them and fills the cache.
	h.options.Central = true
	h.saveWith(0, 0)
	h.expectFiles("letter=text")
}

func TestAFileThatQuotesACredentialMakesACentralJobPartial(t *testing.T) {
	h := newHost(t)
	pem := h.credentials()
	quotes := map[string]string{
		"json":   fmt.Sprintf(`{"token": %q}`, strings.ReplaceAll(pem, "\n", "\r\n")),
		"dotnet": strings.NewReplacer("\n", `\\n`, "+", `\u002B`, "/", `\/`).Replace(pem),
		"xml":    strings.NewReplacer("\n", "&#xA;", "+", "&#43;").Replace(pem),
		"yaml":   "content: |\n    " + strings.ReplaceAll(pem, "\n", "\n    "),
		"patch":  strings.ReplaceAll("\n"+pem, "\n", "\n+"),
		"syslog": strings.ReplaceAll("\n"+pem, "\n", "\nJan 10 web cloud-init[1]: "),
		"notes":  "To do:\n" + pem,
	}
	for name := range quotes {
		h.write(name, []byte("old"))
	}
	h.write("passed", []byte(quotes["yaml"]))
	h.saveWith(0, 0)

	for name, text := range quotes {
		h.write(name, []byte(text))
	}
	h.options.Central = true
	for range 2 {
		if r := h.save(); r.Omitted.Load() != 8 || r.Dropped.Load() != 0 || r.Gaps() != string(record.GapCredential) {
			t.Errorf("the gaps are %q, after %v", r.Gaps(), h.events)
		}
		h.expectFiles("dotnet=old json=old notes=old passed= patch=old syslog=old xml=old yaml=old")
	}
}

func TestACentralJobSavesLongFilesWhole(t *testing.T) {
	h := newHost(t)
	h.options.Central = true
	sizes := []int{0, 1, 300 << 10, config.MaxStoredBytes, config.MaxStoredBytes + 1, config.MaxStoredBytes + 2, 5 << 20}
	for _, size := range sizes {
		h.write(fmt.Sprint(size), noise(size, size))
	}
	h.backup()
}
