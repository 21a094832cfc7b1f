// Package console serves the web console on a node's port. Its pages are drawn
// on the server and run no script. It changes nothing but its own sessions.
package console

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"meshvault/internal/api"
	"meshvault/internal/mesh/audit"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/observe/report"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/store"
	"meshvault/internal/trust"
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
	Store  *store.Store
	Report *report.Service
	Audit  *audit.Log
	// Check refuses a credential that was revoked.
	Check func(trust.Identity) error
	Mux   *rpc.Mux
	Log   *slog.Logger
}

type console struct {
	Config
	pages     templates
	downloads chan struct{} // holds an element for each that is running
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

// Serve adds the console to config.Mux.
func Serve(config Config) {
	c := &console{Config: config, pages: parseTemplates(), downloads: make(chan struct{}, maxDownloads)}
	api.ConsoleLink.Handle(c.Mux, c.link)

	sameOrigin := http.NewCrossOriginProtection()
	for pattern, page := range map[string]func(*visit) error{
		"GET /static/{file}": serveStatic,
		"GET /login":         c.offerLogin,
		"POST /login":        c.login,
		"POST /logout":       c.signedIn(c.logout),
		"GET /{$}":           c.signedIn(c.overview),
		"GET /hosts":         c.signedIn(c.hosts),
		"GET /dataset":       c.signedIn(c.dataset),
		"GET /browse":        c.signedIn(c.browse),
		"GET /download":      c.signedIn(c.download),
	} {
		c.Mux.HandlePage(pattern, sameOrigin.Handler(c.handler(page)))
	}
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
// host, and sites may share one. The prefix keeps other hosts from setting it.
func (c *console) cookie(value string, lifetime time.Duration) *http.Cookie {
	site := digestOf(c.Catalog.Site)
	return &http.Cookie{
		Name: fmt.Sprintf("__Host-meshvault-%x", site[:4]), Value: value, Path: "/", MaxAge: int(lifetime.Seconds()),
		Secure: true, HttpOnly: true, SameSite: http.SameSiteStrictMode,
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

// signedIn admits only a browser with a session. A node without a majority goes
// by what it last knew, since that is when its status is most wanted.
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

// offerLogin only shows a button, so that a program that previews links doesn't spend the ticket.
func (c *console) offerLogin(v *visit) error {
	holder, err := c.ticketHolder(v)
	if err != nil {
		return err
	}
	return c.render(v, http.StatusOK, "login", "Sign in", struct{ Holder, Ticket string }{holder.String(), v.FormValue("ticket")})
}

func (c *console) ticketHolder(v *visit) (trust.Identity, error) {
	if err := c.catchUp(v.Context()); err != nil {
		return trust.Identity{}, err
	}
	return c.holder(v.FormValue("ticket"), true)
}

func (c *console) login(v *visit) error {
	holder, err := c.ticketHolder(v)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(rpc.WithCaller(v.Context(), holder), patience)
	defer cancel()
	if err := c.Audit.Record(ctx, audit.NewEvent(ctx, "console/login", "from "+v.RemoteAddr)); err != nil {
		return err
	}
	session := rand.Text()
	if _, err := redeemCommand.Propose(ctx, c.Group, &redeeming{digestOf(v.FormValue("ticket")), digestOf(session), time.Now()}); err != nil {
		return err
	}
	http.SetCookie(v.w, c.cookie(session, sessionLifetime))
	http.Redirect(v.w, v.Request, "/", http.StatusSeeOther)
	return nil
}

func (c *console) logout(v *visit) error {
	http.SetCookie(v.w, c.cookie("", -time.Second))
	ctx, cancel := context.WithTimeout(v.Context(), patience)
	defer cancel()
	if _, err := endCommand.Propose(ctx, c.Group, new(digestOf(c.session(v)))); err != nil {
		return err
	}
	v.user = trust.Identity{}
	return c.render(v, http.StatusOK, "notice", "Signed out", "your session has ended")
}
