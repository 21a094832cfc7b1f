//go:build linux

package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestANodeThatCannotCatchUpShowsNothingThatTheSiteHolds(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 1, Nodes: 5})
	site := w.Sites[0]
	behind, witness := site.Nodes[0], site.Nodes[1]
	w.backup(site)
	gone, stays := w.grant("operator", "add", "gone", "--role", "viewer"), w.grant("operator", "add", "stays", "--role", "viewer")
	goneBrowser, goneScraper, browser, scraper := w.signIn(gone), w.visitor(gone, true), w.signIn(stays), w.visitor(stays, true)
	w.eventually("the node to have both sessions", func() bool {
		_, page := browser.send(http.MethodGet, at(behind, "/hosts"), nil)
		return strings.Contains(page, "host=web")
	})
	w.heal(site)
	behind.Stop()
	w.say(0, "credential", "revoke", "viewer", "gone")
	w.say(12, "snapshots", "--profile", w.through(gone, witness))
	kill(site.Nodes[2:]...)
	w.check(behind.Start())
	w.eventually("the node to hear the witness", func() bool {
		var s api.SiteStatus
		return site.Ask(w.ctx, &s, "status", "--profile", w.through(stays, behind)) == nil && s.AnsweredBy == behind.Name &&
			slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == witness.Name && n.State != api.NodeDown })
	})

	// One node that knows of the revocation is enough.
	w.say(12, "status", "--profile", w.through(gone, behind))
	goneScraper.ask(http.StatusForbidden, http.MethodGet, at(behind, "/metrics"))
	goneBrowser.ask(http.StatusUnauthorized, http.MethodGet, at(behind, "/"))

	// With none, it can't tell the two operators apart.
	witness.Kill()
	said, _ := w.say(0, "status", "--profile", w.through(stays, behind))
	metrics, page := scraper.ask(http.StatusOK, http.MethodGet, at(behind, "/metrics")), browser.ask(http.StatusOK, http.MethodGet, at(behind, "/"))
	w.contains(said, "NOT healthy", witness.Name)
	w.contains(page, "not healthy", witness.Name)
	w.contains(metrics, `meshvault_site_has_leader{site="`+site.Name+`"} 0`, "meshvault_node_up{")
	if strings.Contains(metrics, "meshvault_call") || strings.Contains(page, "web") {
		t.Errorf("the node shows\n%s\n%s", metrics, page)
	}
	for _, page := range []string{"/hosts", "/dataset?host=web&name=default"} {
		goneBrowser.ask(http.StatusServiceUnavailable, http.MethodGet, at(behind, page))
	}
}

func TestTheAuditLogHasWhoWasToldTheNamesOfDamagedFiles(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	id := w.backup(site)
	w.heal(site) // so that no shard lands later, unharmed
	kill(site.Nodes...)
	w.harm(site, os.Remove)
	w.restart(site)
	w.eventually("a check to find the damage", func() bool {
		var found api.CheckResponse
		return json.Unmarshal(harness.Run(t, site, nil, "check", "--read-data").LastLine(), &found) == nil && len(found.Damaged) > 0
	})
	w.awaitStatus(site, "the damage to be named", func(s *api.SiteStatus) bool { return len(s.Damaged) > 0 && len(s.Damaged[0].Files) > 0 })
	for role, entries := range map[string]int{"restorer": 1, "viewer": 0} {
		profile := w.grant("operator", "add", "olga", "--role", role)
		for _, command := range []string{"status", "report"} {
			for range 2 {
				var reply json.RawMessage
				w.check(json.Unmarshal(harness.Run(t, site, nil, command, "--profile", profile).LastLine(), &reply))
				if named := strings.Contains(string(reply), `"files":["`); named != (entries > 0) {
					t.Errorf("%s told a %s: %s", command, role, reply)
				}
			}
			if log, _ := w.say(0, "audit", role+" olga"); strings.Count(log, id+" of web/default, for "+command) != entries {
				t.Errorf("after %s by a %s the log has:\n%s", command, role, log)
			}
		}
	}
}

func TestADownloadOutlastsTheExpiryOfItsSnapshot(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	const size = 128 << 20 // far more than is read ahead
	w.shell(`head -c "$1" /dev/urandom > large`, "134217728")
	id := w.save(site)
	download, err := w.signIn(w.Profile).client.Get(at(site.Nodes[0], "/download?id="+id+"&path="+url.QueryEscape(w.source+"/large")))
	w.check(err)
	defer download.Body.Close()
	w.run(site, "forget", id)
	w.run(site, "gc")
	if n, err := io.Copy(io.Discard, download.Body); err != nil || n != size {
		t.Fatalf("the download ended after %d bytes with %v", n, err)
	}
	w.eventually("the space to be freed", func() bool {
		w.run(site, "gc")
		return w.heal(site).Storage.Bytes < size/2
	})
}
