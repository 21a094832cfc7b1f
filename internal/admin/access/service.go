package access

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	maxTokenLifetime    = 90 * 24 * time.Hour
	maxOperatorLifetime = 3650 * 24 * time.Hour
	maxScope            = 253
	maxOperatorScope    = 4096
	pageSize            = 2000
	// clockTolerance is how far a node's clock may trail its caller's, whatever the lifetime.
	clockTolerance = time.Minute

	issueAction = "access/issue"
)

// Service is one node's part in granting and refusing access.
type Service struct {
	// AwaitCatalog is gossip.Gossip.AwaitCatalog. Set it before the node serves.
	AwaitCatalog func(context.Context) error

	made    time.Time
	started atomic.Bool

	register Register
	group    *consensus.Group
	creds    *trust.Credentials
	// revokedNodes copies that topic, so that calls between nodes, which carry the
	// replicated state, never wait for it.
	revokedNodes atomic.Pointer[map[trust.Fingerprint]bool]
	// seen holds, by key, the api.Credentials that the register may lack. wake says that there are some.
	seen sync.Map
	wake chan struct{}

	memory memory
}

// New serves the register on mux, and makes mux refuse revoked credentials.
func New(group *consensus.Group, register Register, creds *trust.Credentials, mux *rpc.Mux) *Service {
	s := &Service{made: time.Now(), register: register, group: group, creds: creds, wake: make(chan struct{}, 1)}
	s.copyRevokedNodes()
	mux.Guard(s.Check)
	api.Issue.Handle(mux, s.issue)
	api.EnterNode.Handle(mux, s.enterNode)
	api.Extend.Handle(mux, s.extend)
	api.IssueBucketKey.Handle(mux, s.issueBucketKey)
	api.Revoke.Handle(mux, s.revoke)
	api.Credentials.Handle(mux, s.list)
	return s
}

func (s *Service) issue(ctx context.Context, req *api.IssueRequest) (*api.IssueResponse, error) {
	caller := rpc.Caller(ctx)
	if err := checkIssue(caller, req); err != nil {
		return nil, err
	}
	now := time.Now().UTC().Truncate(time.Second)
	c := api.Credential{Role: req.Role, Name: req.Name, Scope: req.Scope, Issued: now, Expires: now.Add(req.Lifetime)}
	if c.Role == trust.Host {
		c.Expires = hostExpiry(now)
	}
	if req.Now.Sub(now) > c.Expires.Sub(now)/2+clockTolerance {
		// The credential would be half spent, or expired. Another node may know the time.
		return nil, rpc.Errorf(rpc.Unavailable, "the clock of %s shows %s, and this machine's %s; set the one that is wrong",
			s.creds.Identity(), now.Format(time.RFC3339), req.Now.UTC().Format(time.RFC3339))
	}
	if caller.Role == trust.Token {
		c.Token = caller.Key
	}
	change := entering{By: &api.Issuer{Who: caller.String(), Key: caller.Key, Signer: caller.Issuer}, Sole: true, Again: caller.Scope == trust.Listed}
	if req.Again {
		if err := s.group.Read(ctx, func(r kv.Reader) (err error) {
			change.Lists, err = s.register.revokedHosts(r, req.Scope)
			return err
		}); err != nil {
			return nil, err
		}
		c.Scope = trust.Listed
	}
	return s.sign(ctx, issueAction, c, req.PublicKey, func(c api.Credential, event audit.Event) (*rpc.Empty, error) {
		if change.Credential, change.Event = c, &event; req.Again {
			event.Entry.Detail += ": " + strings.Join(change.Lists, ", ")
		}
		return s.register.issue().Propose(ctx, s.group, &change)
	})
}

// hostExpiry is to the day, so that the nodes agree on it.
func hostExpiry(now time.Time) time.Time { return now.Add(api.HostLifetime).Truncate(24 * time.Hour) }

func checkIssue(caller trust.Identity, req *api.IssueRequest) error {
	if caller.Role == trust.Token && (req.Role != trust.Host || caller.Scope != trust.Listed && !glob.Match(caller.Scope, req.Name)) {
		return rpc.Errorf(rpc.Denied, "%s enrols only hosts whose names match %q", caller, caller.Scope)
	}
	if req.Again && (req.Role != trust.Token || req.Lifetime > api.AgainLifetime) {
		return rpc.Errorf(rpc.Invalid, "only a token enrols hosts again, and since that opens their backups it is valid for a day at most")
	}
	limit := maxOperatorLifetime
	if req.Role == trust.Token {
		limit = maxTokenLifetime
		if len(req.Scope) > maxScope || glob.Check(req.Scope) != nil {
			return rpc.Errorf(rpc.Invalid, "%.300q is not a pattern of host names, such as \"web-*\"", req.Scope)
		}
	} else if req.Scope != "" {
		if !req.Role.MayHaveScope() {
			return rpc.Errorf(rpc.Invalid, "only a viewer, a restorer or a token has a scope")
		}
		if len(req.Scope) > maxOperatorScope {
			return rpc.Errorf(rpc.Invalid, "a scope has at most %d bytes: use patterns", maxOperatorScope)
		}
		if err := api.CheckHostPatterns(strings.Split(req.Scope, " ")...); err != nil {
			return rpc.Errorf(rpc.Invalid, "%w", err)
		}
	}
	if req.Role != trust.Host && (req.Lifetime < time.Second || req.Lifetime > limit) {
		return rpc.Errorf(rpc.Invalid, "this kind of credential can be valid for 1s to %dd", limit/(24*time.Hour))
	}
	return nil
}

func (s *Service) extend(ctx context.Context, req *api.ExtendRequest) (*api.IssueResponse, error) {
	caller := rpc.Caller(ctx)
	if trust.FingerprintOf(req.PublicKey) != caller.Key {
		return nil, rpc.Errorf(rpc.Denied, "a credential is renewed only for its own key")
	}
	now := time.Now().UTC().Truncate(time.Second)
	c := api.Credential{Role: caller.Role, Name: caller.Name, Token: caller.Token, Issued: now, Expires: hostExpiry(now)}
	if c.Expires.Before(caller.Expires) { // This node's clock is behind.
		c.Expires = caller.Expires
	}
	if !c.Issued.After(caller.Issued) { // The register tells by this which certificate is the last.
		c.Issued = caller.Issued.Add(time.Second)
	}
	return s.sign(ctx, "access/extend", c, req.PublicKey, func(c api.Credential, event audit.Event) (*rpc.Empty, error) {
		return s.register.renew().Propose(ctx, s.group, &renewing{Shown: credentialOf(caller), New: c, Event: event})
	})
}

// sign makes a certificate, which leaves the node only once it is recorded.
func (s *Service) sign(ctx context.Context, action string, c api.Credential, publicKey []byte,
	record func(api.Credential, audit.Event) (*rpc.Empty, error),
) (*api.IssueResponse, error) {
	self := s.creds.Identity()
	c.Key, c.Site, c.Issuer = trust.FingerprintOf(publicKey), self.Site, self.Issuer
	chain, err := s.creds.Issue(trust.Identity{Role: c.Role, Name: c.Name, Scope: c.Scope, Token: c.Token, Issued: c.Issued, Expires: c.Expires}, publicKey)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	detail := fmt.Sprintf("%s, until %s", describe(c), c.Expires.Format(time.RFC3339))
	if c.Scope != "" {
		detail += ", for the hosts " + c.Scope
	}
	if _, err := record(c, audit.NewEvent(ctx, action, detail)); err != nil {
		return nil, err
	}
	resp := &api.IssueResponse{Chain: chain}
	s.group.Look(func(r kv.Reader) {
		resp.Sites, resp.Hosts = s.register.Catalog.Mesh.Addresses(r), listedFor(r, c.Key)
		for other := range s.register.Credentials(r, c.Role, c.Name, "") {
			if other.Key != c.Key && s.register.State(r, other, time.Now()) == api.CredentialValid {
				resp.Others++
			}
		}
	})
	return resp, nil
}

func (s *Service) list(ctx context.Context, req *api.CredentialsRequest) (*api.CredentialsResponse, error) {
	if err := s.registerSeen(ctx); err != nil {
		return nil, err
	}
	if _, err := s.group.Barrier(ctx); err != nil {
		return nil, err
	}
	var resp api.CredentialsResponse
	s.group.Look(func(r kv.Reader) {
		is := &issuers{Register: s.register, state: r}
		for c := range s.register.Credentials(r, req.Role, req.Name, req.After) {
			c.State, c.IssuedBy = s.register.State(r, c, time.Now()), is.of(c)
			resp.Credentials = append(resp.Credentials, c)
			if len(resp.Credentials) == pageSize {
				resp.Next = keyOf(c)
				return
			}
		}
	})
	return &resp, nil
}
