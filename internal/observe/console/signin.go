package console

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// resendWindow is how long the sign-in form may be sent again, as by a double click.
	resendWindow = time.Minute
	// formLength is that of rand.Text.
	formLength = 26
)

// offerLogin only shows a button, so that a program that previews links doesn't spend the ticket.
func (c *console) offerLogin(v *visit) error {
	if err := c.catchUp(v.Context()); err != nil {
		return err
	}
	holder, err := c.holder(v.FormValue("ticket"), true)
	if err != nil {
		return err
	}
	form := struct {
		Holder       trust.Identity
		Ticket, Form string
	}{holder, v.FormValue("ticket"), rand.Text()}
	return c.render(v, http.StatusOK, "login", "Sign in", form)
}

// login derives the session from the ticket and a secret in the form. So a browser
// that sends the form twice, and drops the first reply, gets the same session.
func (c *console) login(v *visit) error {
	if err := c.catchUp(v.Context()); err != nil {
		return err
	}
	ticket, form := v.FormValue("ticket"), v.PostFormValue("form")
	if len(form) != formLength {
		form = rand.Text()
	}
	session := fmt.Sprintf("%x", digestOf(ticket+" "+form))
	holder, err := c.holder(ticket, true)
	if err == nil {
		err = c.redeem(v, holder, ticket, session)
	} else if c.justOpened(session) {
		_, err = c.holder(session, false)
	}
	if earlier := c.session(v); err == nil && earlier != "" && earlier != session { // The browser is about to lose that cookie, and could never sign out of it.
		err = c.recordEnd(v.Context(), digestOf(earlier))
	}
	if err != nil {
		return err
	}
	http.SetCookie(v.w, c.cookie(session, sessionLifetime))
	http.Redirect(v.w, v.Request, "/", http.StatusSeeOther)
	return nil
}

func (c *console) redeem(v *visit, holder trust.Identity, ticket, session string) error {
	ctx, cancel := context.WithTimeout(rpc.WithCaller(v.Context(), holder), patience)
	defer cancel()
	if err := c.Audit.Record(ctx, audit.NewEvent(ctx, "console/login", "from "+v.RemoteAddr)); err != nil {
		return err
	}
	_, err := redeemCommand.Propose(ctx, c.Group, &redeeming{digestOf(ticket), digestOf(session), clock.Now()})
	return err
}

func (c *console) justOpened(session string) (recent bool) {
	c.Group.Look(func(r kv.Reader) {
		p, ok := loadPass(r, digestOf(session), false, clock.Now())
		recent = ok && clock.Now().Sub(p.Issued) < resendWindow
	})
	return recent
}

// logout ends the session in the site's state. Without a majority it ends it at
// every node in reach, and those keep that on disk until they can record it.
func (c *console) logout(v *visit) error {
	session, outcome := digestOf(c.session(v)), "your session has ended"
	if v.stale || c.recordEnd(v.Context(), session) != nil {
		err := c.ended.add(session)
		c.tellOthers(v.Context(), session)
		if err != nil {
			outcome = fmt.Sprintf("the sign-out could not be stored (%v), so a copy of your cookie may work again if this node restarts", err)
		} else {
			outcome += " at this node, but the site could not record that yet; nodes that are out of reach learn of it once this one is with a majority"
		}
	}
	http.SetCookie(v.w, c.cookie("", -time.Second))
	v.user, v.stale = trust.Identity{}, false
	return c.render(v, http.StatusOK, "notice", "Signed out", outcome+". That is for site "+c.Catalog.Site+" alone: sign out of any other site's console too")
}

func (c *console) recordEnd(ctx context.Context, session digest) error {
	ctx, cancel := context.WithTimeout(ctx, quorumPatience)
	defer cancel()
	_, err := endCommand.Propose(ctx, c.Group, &session)
	return err
}

var endMethod = rpc.Method[digest, rpc.Empty]{Path: "/console/end", Allow: rpc.SiteNodes, MaxBytes: 64}

func (c *console) serveEnd(_ context.Context, session *digest) (*rpc.Empty, error) {
	return &rpc.Empty{}, c.ended.add(*session)
}

func (c *console) tellOthers(ctx context.Context, session digest) {
	ctx, cancel := context.WithTimeout(ctx, quorumPatience/2)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, node := range c.Group.Members() {
		calls.Go(func() { _, _ = endMethod.Call(ctx, c.Client, node.Addr, &session) }) // The log will tell the rest.
	}
}

// recordEnds puts the ended sessions into the site's state, until ctx ends.
func (c *console) recordEnds(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.ended.added:
		}
		for _, session := range c.ended.all() {
			for c.recordEnd(ctx, session) != nil {
				if !wait.Sleep(ctx, quorumPatience/10) {
					return
				}
			}
			c.ended.remove(session)
		}
	}
}
