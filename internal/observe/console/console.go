// Package console serves the web console on a node's port. Its pages are drawn
// on the server and run no script. It changes nothing but its own sessions.
package console

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/admin/fleet"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/observe/report"
	"github.com/meshvault/meshvault/internal/observe/search"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	// contentPolicy allows one style sheet, one icon, and forms that post here.
	contentPolicy = "default-src 'none'; style-src 'self'; img-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
	// quorumPatience is how long the site has to vouch that this node is up to date.
	quorumPatience = 2 * time.Second
	// patience bounds the making of a page, and each write to a browser.
	patience = 30 * time.Second
)

// Config is what a node's console is built from.
type Config struct {
	Catalog *catalog.Catalog
	// Group must know Commands.
	Group  *consensus.Group
	Chunks *store.Reader
	Report *report.Service
	Fleet  *fleet.Service
	Search *search.Service
	Audit  *audit.Log
	// Check refuses a credential that was revoked.
	Check func(trust.Identity) error
	Mux   *rpc.Mux
	// Client reaches the site's other nodes.
	Client *rpc.Client
	// Dir is the node's data folder.
	Dir string
	Log *slog.Logger
}

type console struct {
	Config
	pages     templates
	downloads chan struct{} // holds an element for each that is running
	ended     *endedSessions
}

// visit is one request for a page.
type visit struct {
	*http.Request
	w http.ResponseWriter
	// user is zero until a session has been checked.
	user trust.Identity
	// stale means that this node can't tell whether it has the site's latest state.
	stale bool
}

// Serve adds the console to config.Mux, and returns its background work.
func Serve(config Config) (run func(context.Context), err error) {
	c := &console{Config: config, pages: parseTemplates(), downloads: make(chan struct{}, maxDownloads)}
	if c.ended, err = loadEnded(c.Dir); err != nil {
		return nil, fmt.Errorf("reading the console's sign-outs: %w", err)
	}
	api.ConsoleLink.Handle(c.Mux, c.link)
	endMethod.Handle(c.Mux, c.serveEnd)

	sameOrigin := http.NewCrossOriginProtection()
	for pattern, page := range map[string]func(*visit) error{
		"GET /static/{file}": serveStatic,
		"GET /login":         c.offerLogin,
		"POST /login":        c.login,
		"POST /logout":       c.signedIn(c.logout),
		"GET /logout":        goHome,
		"GET /{$}":           c.signedIn(c.overview),
		"GET /hosts":         c.signedIn(upToDate(c.hosts)),
		"GET /jobs":          c.signedIn(upToDate(c.jobs)),
		"GET /runs":          c.signedIn(upToDate(c.runs)),
		"GET /find":          c.signedIn(upToDate(c.search)),
		"GET /dataset":       c.signedIn(upToDate(c.dataset)),
		"GET /browse":        c.signedIn(upToDate(c.browse)),
		"GET /download":      c.signedIn(upToDate(c.download)),
	} {
		c.Mux.HandlePage(pattern, sameOrigin.Handler(c.handler(page)))
	}
	c.Mux.NoSuchPage = c.handler(func(*visit) error { return rpc.Errorf(rpc.NotFound, "there is no such page") })
	return c.recordEnds, nil
}

func goHome(v *visit) error {
	http.Redirect(v.w, v.Request, "/", http.StatusSeeOther)
	return nil
}

func (c *console) handler(page func(*visit) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", contentPolicy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "same-origin")
		h.Set("Cross-Origin-Opener-Policy", "same-origin")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("Cache-Control", "no-store")
		v := &visit{Request: r, w: w}
		if err := page(v); err != nil {
			c.refuse(v, err)
		}
	}
}

// cookie is named for its site, because a browser sends cookies to every port of a
// host, and sites may share one. The prefix keeps other hosts from setting it. It
// is sent when a link elsewhere, such as an alert's, is followed, since no GET changes anything.
func (c *console) cookie(value string, lifetime time.Duration) *http.Cookie {
	site := digestOf(c.Catalog.Site)
	return &http.Cookie{
		Name: fmt.Sprintf("__Host-meshvault-%x", site[:4]), Value: value, Path: "/", MaxAge: int(lifetime.Seconds()),
		Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode,
	}
}

func (c *console) session(v *visit) string {
	if cookie, err := v.Cookie(c.cookie("", 0).Name); err == nil {
		return cookie.Value
	}
	return ""
}

// catchUp waits until this node has all that its site has confirmed, such as a
// session begun or a credential revoked at another node.
func (c *console) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, quorumPatience)
	defer cancel()
	if _, err := c.Group.Barrier(ctx); err != nil {
		return errNoQuorum()
	}
	return nil
}

func errNoQuorum() error {
	return rpc.Errorf(rpc.Unavailable, "this node is out of touch with a majority of its site")
}

// upToDate is for a page that shows what the site holds, and so must not go by a session that may have been revoked.
func upToDate(page func(*visit) error) func(*visit) error {
	return func(v *visit) error {
		if v.stale {
			return errNoQuorum()
		}
		return page(v)
	}
}

// signedIn admits only a browser with a session. A node without a majority goes by what it last knew.
func (c *console) signedIn(page func(*visit) error) func(*visit) error {
	return func(v *visit) error {
		session := c.session(v)
		if session == "" {
			return rpc.Errorf(rpc.Denied, "you are not signed in")
		}
		stale := c.catchUp(v.Context()) != nil
		user, err := c.holder(session, false)
		if err != nil {
			return err
		}
		v.Request, v.user, v.stale = v.WithContext(rpc.WithCaller(v.Context(), user)), user, stale
		return page(v)
	}
}
