//go:build linux

package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// visitor is an HTTP client that trusts the mesh's authority, and nothing else.
type visitor struct {
	*world
	client http.Client
}

// visitor presents the profile's certificate if certified, and else none.
func (w *world) visitor(profile string, certified bool) *visitor {
	dir := w.t.TempDir()
	w.say(0, "credential", "export", "--out", dir, "--profile", profile)
	ca, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	w.check(err)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(ca)
	if certified {
		cert, err := tls.LoadX509KeyPair(filepath.Join(dir, "client.pem"), filepath.Join(dir, "client.pem"))
		w.check(err)
		config.Certificates = append(config.Certificates, cert)
	}
	jar, _ := cookiejar.New(nil) // It never fails.
	return &visitor{w, http.Client{Jar: jar, Transport: &http.Transport{TLSClientConfig: config}}}
}

// ask demands the given status, and returns the body.
func (v *visitor) ask(status int, method, address string, header ...string) string {
	v.t.Helper()
	got, body := v.send(method, address, nil, header...)
	if got != status {
		v.t.Fatalf("%s %s: %d, want %d:\n%.2000s", method, address, got, status, body)
	}
	return body
}

// send returns a reply's status and body. header is nothing, or a name and a value.
func (v *visitor) send(method, address string, form url.Values, header ...string) (int, string) {
	v.t.Helper()
	req, err := http.NewRequestWithContext(v.ctx, method, address, strings.NewReader(form.Encode()))
	v.check(err)
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if len(header) == 2 {
		req.Header.Set(header[0], header[1])
	}
	resp, err := v.client.Do(req)
	v.check(err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	v.check(err)
	if strings.HasPrefix(resp.Header.Get("Content-Type"), "text/html") && !strings.HasPrefix(resp.Header.Get("Content-Security-Policy"), "default-src 'none'") {
		v.t.Errorf("%s has no content policy", address)
	}
	return resp.StatusCode, string(body)
}

func (w *world) grant(args ...string) (profile string) {
	profile = filepath.Join(w.t.TempDir(), "profile")
	w.say(0, append(args, "--out", profile)...)
	return profile
}

func (w *world) link(profile string) string {
	link, _ := w.say(0, "console", "--profile", profile)
	return strings.TrimSpace(link)
}

func (w *world) signIn(profile string) *visitor {
	v := w.visitor(profile, false)
	v.ask(http.StatusOK, http.MethodPost, w.link(profile))
	return v
}

func (w *world) contains(text string, parts ...string) {
	w.t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			w.t.Fatalf("%q is missing from:\n%.6000s", part, text)
		}
	}
}

func at(n *mesh.Node, page string) string { return "https://" + n.Address + page }

func TestConsoleAccess(t *testing.T) {
	w := start(t, 1, 3)
	nodes := w.Sites[0].Nodes
	w.check(os.WriteFile(filepath.Join(w.source, "secret"), []byte("the content"), 0o600))
	w.shell("truncate -s 256M large")
	id := w.backup(w.Sites[0])
	folder := "?id=" + id + "&path=" + url.QueryEscape(w.source)
	browse, download := "/browse"+folder, "/download"+folder+"/secret"
	restorer := w.grant("operator", "add", "rita", "--role", "restorer")

	// Nothing shows without a session, and a host gets none.
	stranger := w.visitor(w.Profile, false)
	for _, page := range []string{"/", "/hosts", "/dataset?host=web&name=default", browse, download, "/login?ticket=wrong"} {
		stranger.ask(http.StatusUnauthorized, http.MethodGet, at(nodes[0], page))
	}
	w.say(12, "console", "--profile", w.grant("host", "add", "web"))

	// A link survives a preview and another site's form, and then works once.
	rita, link := w.visitor(restorer, false), w.link(restorer)
	w.contains(stranger.ask(http.StatusOK, http.MethodGet, link), "restorer rita")
	stranger.ask(http.StatusForbidden, http.MethodPost, link, "Sec-Fetch-Site", "cross-site")
	rita.ask(http.StatusOK, http.MethodPost, link)
	_, query, _ := strings.Cut(link, "?")
	for _, n := range nodes {
		stranger.ask(http.StatusUnauthorized, http.MethodPost, at(n, "/login?"+query))
		if got := rita.ask(http.StatusOK, http.MethodGet, at(n, download)); got != "the content" {
			t.Errorf("%s sent %q", n.Name, got)
		}
	}
	log, _ := w.say(0, "audit", "restorer rita")
	w.contains(log, "console/login", "console/download", w.source+"/secret", id)
	rita.ask(http.StatusForbidden, http.MethodGet, at(nodes[0], download), "Sec-Fetch-Site", "same-site")
	rita.ask(http.StatusForbidden, http.MethodPost, at(nodes[0], "/logout"), "Sec-Fetch-Site", "same-site")
	for page, status := range map[string]int{
		"/browse?id=12": 400, "/dataset": 400, download + "s": 404, browse + "/secret": 400,
		"/browse?id=" + strings.Repeat("0", 64): 404, "/dataset?host=a&name=b": 404, "/hosts?page=99999999999&finding=%ff": 200,
	} {
		rita.ask(status, http.MethodGet, at(nodes[1], page))
	}

	// A viewer sees no files, and a cookie is worthless after signing out.
	vera := w.signIn(w.grant("operator", "add", "vera", "--role", "viewer"))
	w.contains(vera.ask(http.StatusOK, http.MethodGet, at(nodes[0], "/dataset?host=web&name=default")), id[:8])
	vera.ask(http.StatusForbidden, http.MethodGet, at(nodes[0], browse))
	vera.ask(http.StatusForbidden, http.MethodGet, at(nodes[0], download))
	cookie := vera.client.Jar.Cookies(&url.URL{Scheme: "https", Host: nodes[0].Address})[0].String()
	stranger.ask(http.StatusOK, http.MethodGet, at(nodes[2], "/"), "Cookie", cookie)
	vera.ask(http.StatusOK, http.MethodPost, at(nodes[0], "/logout"))
	stranger.ask(http.StatusUnauthorized, http.MethodGet, at(nodes[2], "/"), "Cookie", cookie)

	// Revocation ends sessions, unused links and running downloads at once.
	link = w.link(restorer)
	large, err := rita.client.Get(at(nodes[0], "/download"+folder+"/large"))
	w.check(err)
	defer large.Body.Close()
	w.say(0, "credential", "revoke", "restorer", "rita")
	for _, n := range nodes {
		w.contains(rita.ask(http.StatusUnauthorized, http.MethodGet, at(n, "/")), "revoked")
	}
	stranger.ask(http.StatusUnauthorized, http.MethodPost, link)
	if n, err := io.Copy(io.Discard, large.Body); err == nil || n == 0 {
		t.Errorf("the download went on for %d bytes, and ended with %v", n, err)
	}

	// A node that is alone says so, and hands out nothing that it can't record.
	admin := w.signIn(w.Profile)
	admin.ask(http.StatusOK, http.MethodGet, at(nodes[0], download))
	kill(nodes[1:]...)
	w.contains(admin.ask(http.StatusOK, http.MethodGet, at(nodes[0], "/")), "out of touch with a majority", "not healthy")
	admin.ask(http.StatusServiceUnavailable, http.MethodGet, at(nodes[0], download))

	// Signing out works there too, and holds everywhere once the site is back.
	cookie = admin.client.Jar.Cookies(&url.URL{Scheme: "https", Host: nodes[0].Address})[0].String()
	w.contains(admin.ask(http.StatusOK, http.MethodPost, at(nodes[0], "/logout")), "Signed out")
	stranger.ask(http.StatusUnauthorized, http.MethodGet, at(nodes[0], "/"), "Cookie", cookie)
	w.heal(w.Sites[0])
	w.eventually("the session to end everywhere", func() bool {
		status, _ := stranger.send(http.MethodGet, at(nodes[1], "/"), nil, "Cookie", cookie)
		return status == http.StatusUnauthorized
	})
}

func TestSigningInAsSomeoneElseEndsTheFirstSession(t *testing.T) {
	w := start(t, 1, 3)
	node, browser := w.Sites[0].Nodes[0], w.signIn(w.Profile)
	first := browser.client.Jar.Cookies(&url.URL{Scheme: "https", Host: node.Address})[0].String()
	w.contains(browser.ask(http.StatusOK, http.MethodPost, w.link(w.grant("operator", "add", "vera", "--role", "viewer"))), "viewer vera")
	w.visitor(w.Profile, false).ask(http.StatusUnauthorized, http.MethodGet, at(node, "/"), "Cookie", first)
	w.contains(browser.ask(http.StatusOK, http.MethodPost, at(node, "/logout")), "for site "+w.Sites[0].Name+" alone")
}

func TestTheSignInFormMayBeSentTwice(t *testing.T) {
	w := start(t, 1, 3)
	link, browser := w.link(w.Profile), w.visitor(w.Profile, false)
	formOf := func() url.Values {
		page := browser.ask(http.StatusOK, http.MethodGet, link)
		return url.Values{"form": {regexp.MustCompile(`name="form" value="(\w+)"`).FindStringSubmatch(page)[1]}}
	}
	own, others := formOf(), formOf()
	for i, click := range []struct {
		form   url.Values
		status int
	}{{own, http.StatusOK}, {own, http.StatusOK}, {others, http.StatusUnauthorized}} {
		// A browser drops the reply to the first click, and so has no cookie.
		if status, body := w.visitor(w.Profile, false).send(http.MethodPost, link, click.form); status != click.status {
			t.Errorf("click %d: status %d, want %d: %s", i, status, click.status, body)
		}
	}
}

func TestReportAndMetrics(t *testing.T) {
	w := start(t, 2, 3)
	here, there := w.Sites[0], w.Sites[1]
	host := w.grant("host", "add", "new")
	w.grant("host", "add", "scrapped")
	w.say(0, "credential", "revoke", "host", "scrapped")
	w.backup(here, "--wait-for", "all")
	shows := func(want string) (r api.ReportResponse) {
		t.Helper()
		w.check(here.Ask(w.ctx, &r, "report", "--all"))
		got := ""
		for _, row := range r.Datasets {
			got += fmt.Sprint(row.Host, row.Findings)
		}
		if got != want {
			t.Fatalf("the report shows %s, want %s", got, want)
		}
		return r
	}
	if r := shows("new[never_seen]web[]"); r.Sites[0].Status == nil || r.Sites[1].Status == nil {
		t.Errorf("a site's status is missing: %+v", r.Sites)
	}
	w.say(12, "report", "--profile", host)
	w.say(0, "gc")

	// Every metric that an alert names exists, but for one that takes a day to appear.
	w.visitor(host, true).ask(http.StatusForbidden, http.MethodGet, at(here.Nodes[0], "/metrics"))
	w.visitor(host, false).ask(http.StatusForbidden, http.MethodGet, at(here.Nodes[0], "/metrics"))
	metrics := w.visitor(w.grant("operator", "add", "prometheus", "--role", "viewer"), true).ask(http.StatusOK, http.MethodGet, at(here.Nodes[0], "/metrics"))
	w.contains(metrics, `meshvault_hosts_with_finding{finding="never_seen",site="`+here.Name+`"} 1`, `meshvault_calls_total{code="ok"`)
	for _, n := range here.Nodes {
		w.contains(metrics, `meshvault_node_info{node="`+n.Name+`",site="`+here.Name+`",version="`)
	}
	rules, err := os.ReadFile("../../packaging/prometheus/alerts.yml")
	w.check(err)
	for _, name := range regexp.MustCompile(`meshvault_\w+`).FindAllString(string(rules), -1) {
		if name != "meshvault_storage_full_in_seconds" {
			w.contains(metrics, "\n"+name+"{")
		}
	}
	if problems, err := promlint.New(strings.NewReader(metrics)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("the metrics break conventions: %v %v", problems, err)
	}

	kill(there.Nodes...)
	shows("new[never_seen]web[one_site]") // The dead site's copy doesn't count.
	w.backup(here)
	w.say(0, "expect", "web", "--within", "1ms")
	w.say(0, "expect", "n*", "--never")
	shows("web[late one_site]")
	text, _ := w.say(0, "report")
	w.contains(text, "1 late, 1 one site only", "site "+there.Name+": no answer", "unknown", "Site "+there.Name+" is away, which leaves 1 host short of copies, and 1 with only one.")
	if strings.Contains(text, "ROUND TRIP") {
		t.Errorf("the dead site's links are listed too:\n%s", text)
	}
	text, _ = w.say(0, "report", "--all")
	if !regexp.MustCompile(here.Name + ` +` + there.Name + ` +DOWN +\S+ \S+ +unknown`).MatchString(text) {
		t.Errorf("the link into the dead site is missing:\n%s", text)
	}
}
