//go:build linux

package e2e

import (
	"net/http"
	"path/filepath"
	"testing"
)

func TestTheConsoleSearchesEveryJob(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	for _, name := range []string{"etc/hosts", "home/letter"} {
		w.put(name, "text")
		w.run(site, "backup", filepath.Dir(filepath.Join(w.source, name)), "--host", "web", "--dataset", "db")
	}
	w.run(site, "backup", w.source, "--host", "web", "--dataset", "db-files", "--exclude", "hosts")
	w.run(site, "job", "set", "db", "--host", "other", "--path", w.source)
	browser := w.signIn(w.Profile)
	page := func(path string) string { return browser.ask(http.StatusOK, http.MethodGet, at(site.Nodes[0], path)) }
	w.contains(page("/find?q=hosts"), "etc/hosts", "Snapshots searched: 3")
	w.contains(page("/find?q=hosts&hosts=we"), "No host with snapshots matches")
	w.contains(page("/jobs"), `href="/hosts?q=/db/"`)
	w.contains(page("/hosts?q=/db/"), "1 dataset,")
}
