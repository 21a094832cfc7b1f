package access

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

// The recovery kit makes nodes and mesh administrators offline, so no site enters them
// in the register as it signs. A node enters them when it is shown them, or first sees them, instead.

const registerTimeout = 5 * time.Second

// wantsToKnow reports whether to note a certificate that has no entry. Besides the kit's, that is one of an enrolled host, whose
// entry may have been lost with its site: the claims on its name judge it, so later claims and revocations must know of it.
// The entry of a bucket key may have been lost too, and administrators must see every key that is in use.
func (reg Register) wantsToKnow(r kv.Reader, shown api.Credential, state api.CredentialState) bool {
	if shown.Role == trust.BucketKey {
		return state == api.CredentialValid && !reg.hasSeen(r, shown)
	}
	if shown.Token != "" {
		return (state == api.CredentialValid || state == api.CredentialContested) && !reg.accountsFor(r, shown)
	}
	return shown.Site == "" && state == api.CredentialValid
}

// noteSeen notes a credential for registerSeen.
func (s *Service) noteSeen(c api.Credential) {
	s.seen.Store(c.Key, c)
	wait.Wake(s.wake)
}

// registerSeen enters the noted credentials that the register lacks.
func (s *Service) registerSeen(ctx context.Context) (err error) {
	s.seen.Range(func(key, value any) bool {
		c := value.(api.Credential)
		var known bool
		s.group.Look(func(r kv.Reader) { known = s.register.accountsFor(r, c) || s.register.hasSeen(r, c) })
		switch {
		case known:
		case c.Role == trust.BucketKey: // It has no certificate, so its first use stands for its issue.
			c.Site, c.Issued = s.register.Catalog.Site, time.Now().UTC().Truncate(time.Second)
			fallthrough
		case c.Role == trust.Host:
			_, err = s.register.see().Propose(ctx, s.group, &c)
		default:
			_, err = s.register.enter().Propose(ctx, s.group, &entering{Credential: c})
		}
		if err == nil || rpc.CodeOf(err) == rpc.Denied { // It has been revoked by its key.
			s.seen.Delete(key)
			err = nil
		}
		return err == nil
	})
	return err
}

// nodeCredential goes by the node's authority, since the key of its certificate changes daily.
func nodeCredential(id trust.Identity) api.Credential {
	return api.Credential{Role: trust.Node, Name: id.Name, Key: id.Issuer, Site: id.Site, Issued: time.Now().UTC()}
}

// enterNode registers a node that has yet to start, so that it can be revoked.
func (s *Service) enterNode(ctx context.Context, req *api.EnterNodeRequest) (*rpc.Empty, error) {
	id, err := s.creds.VerifyChain(req.Chain)
	switch caller := rpc.Caller(ctx); {
	case err != nil:
		return nil, rpc.Errorf(rpc.Invalid, "node %s: %w", req.Name, err)
	case id.Role != trust.Node || id.Name != req.Name:
		return nil, rpc.Errorf(rpc.Invalid, "the certificate is that of %s, not of node %s", id, req.Name)
	case caller.Site != "" && caller.Site != id.Site:
		return nil, rpc.Errorf(rpc.Denied, "%s may not add a node to site %s", caller, id.Site)
	}
	return s.register.enter().Propose(ctx, s.group, &entering{Credential: nodeCredential(id)})
}

// keepRegistering runs until ctx ends.
func (s *Service) keepRegistering(ctx context.Context) {
	s.noteSeen(nodeCredential(s.creds.Identity()))
	for rest := time.Hour; wait.Nap(ctx, rest, s.wake); {
		attempt, cancel := context.WithTimeout(ctx, registerTimeout)
		rest = nodeRefresh
		if s.group.Ready() && s.restoreRevocations(attempt) == nil && s.registerSeen(attempt) == nil {
			rest = time.Hour
		}
		cancel()
	}
}
