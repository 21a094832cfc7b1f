//go:build linux

package e2e

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestASignOutWithoutAMajorityOutlastsARestart(t *testing.T) {
	w := start(t, 1, 3)
	site, nodes := w.Sites[0], w.Sites[0].Nodes
	admin, stranger := w.signIn(w.Profile), w.visitor(w.Profile, false)
	admin.ask(http.StatusOK, http.MethodGet, at(nodes[0], "/hosts"))
	cookie := admin.client.Jar.Cookies(&url.URL{Scheme: "https", Host: nodes[0].Address})[0].String()
	kill(nodes[1:]...)
	page := admin.ask(http.StatusOK, http.MethodPost, at(nodes[0], "/logout"))
	kill(nodes[0])
	w.heal(site)
	stranger.ask(http.StatusUnauthorized, http.MethodGet, at(nodes[0], "/hosts"), "Cookie", cookie)
	w.eventually("the session to end everywhere", func() bool {
		status, _ := stranger.send(http.MethodGet, at(nodes[1], "/hosts"), nil, "Cookie", cookie)
		return status == http.StatusUnauthorized
	})
	w.contains(page, "could not record")
}

func TestTheConsoleDescribesFilesAndHostsAsTheyAre(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 1, Nodes: 3})
	site := w.Sites[0]
	w.shell("mkdir logs && touch logs/app.log sudo && chmod 4755 sudo")
	w.grant("host", "add", "old-web")
	w.say(0, "backup", w.source, "--host", "old-web")
	w.say(0, "credential", "revoke", "host", "old-web")
	folder := "/browse?id=" + w.backup(site, "--exclude", "*.log") + "&path=" + url.QueryEscape(w.source)
	w.say(0, "lock", "latest", "--host", "web", "--for", "1d")
	admin := w.signIn(w.Profile) // only now, since the pages reuse their findings for some seconds
	link := regexp.MustCompile(`<h1><a href="([^"]*)"`).FindStringSubmatch(
		admin.ask(http.StatusOK, http.MethodGet, at(site.Nodes[0], "/dataset?host=web&name=default")))[1]

	for _, c := range []struct{ page, says, never string }{
		{folder, "rwsr-xr-x", "is empty"},
		{folder + "/logs", "left out", "is empty"},
		{folder + "/sudo", "is not a folder", "does not exist"},
		{link, "host=web&amp;name=default", "old-web"},
		{"/dataset?host=web&name=default", ">locked until 2", ">held<"},
		{"/dataset?host=old-web&name=default", "old-web", "locked until"},
		{"/hosts?q=old-web", ">revoked<", ">fine<"},
	} {
		if _, body := admin.send(http.MethodGet, at(site.Nodes[0], c.page), nil); !strings.Contains(body, c.says) || strings.Contains(body, c.never) {
			t.Errorf("%s must say %q, and not %q:\n%s", c.page, c.says, c.never, body)
		}
	}
}

func TestTheConsoleExplainsItself(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	browser := w.signIn(w.Profile)
	for page, want := range map[string]string{"/hots": "There is no such page", "/logout": "Sign out"} {
		req, err := http.NewRequestWithContext(w.ctx, http.MethodGet, at(site.Nodes[0], page), nil)
		w.check(err)
		req.Header.Set("Accept", "text/html,*/*;q=0.8")
		resp, err := browser.client.Do(req)
		w.check(err)
		body, err := io.ReadAll(resp.Body)
		w.check(errors.Join(err, resp.Body.Close()))
		w.contains(string(body), want)
	}
	w.contains(browser.ask(http.StatusOK, http.MethodGet, w.link(w.Profile)), "as <b>admin</b>.")
	w.backupExits(1, w.source+"-typo")
	w.backup(site)
	w.eventually("the page to say why the failure stands", func() bool {
		return strings.Contains(browser.ask(http.StatusOK, http.MethodGet, at(site.Nodes[0], "/hosts")), "another job")
	})
}

func TestTheConsoleShowsASuspectSnapshotAndClones(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 1, Nodes: 3})
	site := w.Sites[0]
	w.shell("for i in $(seq 20); do seq ${i}0000 ${i}6000 >doc-$i; done")
	w.backup(site, "--machine-name", "original")
	w.backup(site, "--machine-name", "clone")
	good := w.backup(site, "--machine-name", "original")
	w.shell("for i in $(seq 12); do head -c $(stat -c %s doc-$i) /dev/urandom >doc-$i.locked; rm doc-$i; done")
	w.backup(site, "--machine-name", "original")
	admin := w.signIn(w.Profile)
	for page, all := range map[string][]string{
		"/hosts":                         {">suspect<", ">two machines<"},
		"/dataset?host=web&name=default": {">suspect<", "last good: <code>" + good[:8], ">machine "},
	} {
		for _, want := range all {
			w.contains(admin.ask(http.StatusOK, http.MethodGet, at(site.Nodes[0], page)), want)
		}
	}
}
