//go:build linux

package e2e

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
)

func TestNoViewerAndNoDataFolderGetsAFilesName(t *testing.T) {
	w := start(t, 1, 3)
	site, name, content := w.Sites[0], rand.Text(), make([]byte, 8<<20)
	_, _ = rand.Read(content)
	path := filepath.Join(w.source, name)
	// The content is stored before the name is, so that it alone can be harmed.
	w.check(os.WriteFile(filepath.Join(w.source, "draft"), content, 0o600))
	w.save(site)
	w.heal(site)
	early := map[string]int{}
	w.harm(site, func(path string) error {
		data, err := os.ReadFile(path)
		early[path] = len(bytes.TrimRight(data, "\x00"))
		return err
	})
	w.check(os.Rename(filepath.Join(w.source, "draft"), path))
	id := w.save(site)
	viewer := w.grant("operator", "add", "vera", "--role", "viewer")
	w.signIn(w.Profile).ask(http.StatusOK, http.MethodGet, at(site.Nodes[0], "/download?id="+id+"&path="+url.QueryEscape(path)))

	kill(site.Nodes...)
	w.harm(site, func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil || early[path] < 1<<20 {
			return err
		}
		_, _ = rand.Read(data[early[path]/16 : early[path]*15/16])
		return os.WriteFile(path, data, 0o600)
	})
	w.restart(site)
	says := func(args ...string) string { return string(harness.Run(t, site, nil, args...).Stdout) }
	w.eventually("a test restore to fail", func() bool { return strings.Contains(says("test-restore", "--host", "web"), `"problem"`) })
	w.eventually("check to name the file", func() bool { return strings.Contains(says("check", "--read-data"), name) })
	for _, command := range [][]string{{"status"}, {"report", "--all"}, {"audit"}} {
		w.eventually("an administrator to see the name in "+command[0], func() bool { return strings.Contains(says(command...), name) })
		var said string
		w.eventually("a viewer to see the snapshot in "+command[0], func() bool {
			said = says(append(command, "--profile", viewer)...)
			return strings.Contains(said, id)
		})
		if strings.Contains(said, name) {
			t.Errorf("a viewer's %s names the file: %s", command[0], said)
		}
	}

	kill(site.Nodes...)
	for _, n := range site.Nodes {
		w.check(filepath.WalkDir(n.DataDir, func(path string, d fs.DirEntry, err error) error {
			if err != nil || !d.Type().IsRegular() {
				return err
			}
			data, err := os.ReadFile(path)
			if bytes.Contains(data, []byte(name)) {
				t.Errorf("%s names the file", path)
			}
			return err
		}))
	}
}

func TestAViewerCannotTestAGuessOfAPath(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	id, viewer := w.save(site), w.grant("operator", "add", "vera", "--role", "viewer")
	w.contains(string(w.run(site, "snapshots", "--profile", viewer)), id)
	for _, path := range []string{w.source, "/var/lib/other"} {
		for _, command := range [][]string{{"snapshots", "--path", path}, {"ls", "latest:" + path, "--host", "web"}} {
			result := harness.Exits(t, 12, site, nil, append(command, "--profile", viewer)...)
			w.lacks(string(result.Stdout)+string(result.Stderr), id[:8])
		}
	}
}
