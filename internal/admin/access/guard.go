package access

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

// nodeRefresh is how long a revoked node may go on being served.
const nodeRefresh = 500 * time.Millisecond

// Check refuses a credential that this node knows to be revoked or contested.
// It runs on every call, so a connection that is open gives no respite.
func (s *Service) Check(id trust.Identity) error {
	state, rival, unheardOf := api.CredentialValid, claim{}, false
	if id.Role != trust.Node {
		s.group.Look(func(r kv.Reader) {
			c, registered := s.register.recordOf(r, credentialOf(id))
			state = s.register.State(r, c, time.Now())
			unheardOf = state == api.CredentialRevoked && s.register.unheardOf(r, c) && !s.register.revoked(r, c)
			if state == api.CredentialContested {
				rival, _ = s.register.rival(r, c)
			}
			if !registered && s.register.wantsToKnow(r, c, state) {
				s.noteSeen(c)
			}
		})
	} else if (*s.revokedNodes.Load())[id.Issuer] {
		state = api.CredentialRevoked
	}
	if state == api.CredentialRevoked && id.Role != trust.Node {
		s.remember() // What this node has once refused, it refuses on any data disk.
	}
	if unheardOf {
		return errUnheardOf
	}
	switch state {
	case api.CredentialValid:
		return nil
	case api.CredentialContested:
		if rival.Key == "" {
			return rpc.Errorf(rpc.Denied, "this machine was enrolled as %[1]s while, at a site that was apart, an administrator backed up under that name; "+
				"if it is that host, an administrator can run: meshvault host add %[1]s", id.Name)
		}
		return rpc.Errorf(rpc.Denied, "two machines were enrolled as %s while their sites were apart; an administrator must revoke the wrong one, "+
			"even if it was revoked before the sites met (this one's key is %s, and the other's %s)", id.Name, id.Key, rival.Key)
	default:
		return rpc.Errorf(rpc.Denied, "the credential of %s is %s; ask an administrator for a new one", id, state)
	}
}

// Run follows the revocations, and registers what the kit has made, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var registering sync.WaitGroup
	defer registering.Wait()
	registering.Go(func() { s.keepRegistering(ctx) })
	registering.Go(func() { s.group.WhileLeader(ctx, s.keepCompleting) })
	for s.group.Rest(ctx, nodeRefresh) {
		s.copyRevokedNodes()
		s.remember()
	}
}

func (s *Service) copyRevokedNodes() {
	s.group.Look(func(r kv.Reader) { s.revokedNodes.Store(new(s.register.revokedNodes(r))) })
}

func (reg Register) revokedNodes(r kv.Reader) map[trust.Fingerprint]bool {
	revoked := map[trust.Fingerprint]bool{}
	for rev := range reg.remembered {
		if rev.Topic == revokedNodeTopic {
			revoked[rev.Key] = true
		}
	}
	for setting := range settings.All(r, revokedNodeTopic) {
		revoked[trust.Fingerprint(setting.Key)] = true
	}
	return revoked
}
