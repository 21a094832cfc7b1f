package access

import (
	"context"
	"time"

	"meshvault/internal/api"
	"meshvault/internal/rpc"
	"meshvault/internal/site/kv"
	"meshvault/internal/trust"
	"meshvault/internal/wait"
)

// nodeRefresh is how long a revoked node may go on being served.
const nodeRefresh = 500 * time.Millisecond

// Check refuses a credential that this node knows to be revoked or contested.
// It runs on every call, so a connection that is open gives no respite.
func (s *Service) Check(id trust.Identity) error {
	state := api.CredentialValid
	if id.Role != trust.Node {
		s.group.Look(func(r kv.Reader) { state = s.register.State(r, s.register.recordOf(r, id), time.Now()) })
	} else if (*s.revokedNodes.Load())[id.Issuer] {
		state = api.CredentialRevoked
	}
	switch state {
	case api.CredentialValid:
		return nil
	case api.CredentialContested:
		return rpc.Errorf(rpc.Denied, "two machines were enrolled as %s while their sites were apart; an administrator must revoke the wrong one (this one's key is %s)", id.Name, id.Key)
	default:
		return rpc.Errorf(rpc.Denied, "the credential of %s is %s; ask an administrator for a new one", id, state)
	}
}

// Run follows the revocations of nodes until ctx ends. It also registers this
// node's authority, so that it can be revoked by name once the node is gone.
func (s *Service) Run(ctx context.Context) {
	for registered, more := false, true; more; more = wait.Sleep(ctx, nodeRefresh) {
		s.copyRevokedNodes()
		registered = registered || (s.group.Ready() && s.registerSelf(ctx) == nil)
	}
}

func (s *Service) registerSelf(ctx context.Context) error {
	self := s.creds.Identity()
	c := api.Credential{Role: trust.Node, Name: self.Name, Key: self.Issuer, Site: self.Site, Issued: time.Now().UTC()}
	var known bool
	s.group.Look(func(r kv.Reader) { _, known = s.register.lookup(r, c) })
	if known {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 10*nodeRefresh)
	defer cancel()
	_, err := s.register.enter().Propose(ctx, s.group, &entering{Credential: c})
	return err
}

func (s *Service) copyRevokedNodes() {
	revoked := map[trust.Fingerprint]bool{}
	s.group.Look(func(r kv.Reader) {
		for setting := range s.register.Catalog.Settings(r, revokedNodeTopic) {
			revoked[trust.Fingerprint(setting.Key)] = true
		}
	})
	s.revokedNodes.Store(&revoked)
}
