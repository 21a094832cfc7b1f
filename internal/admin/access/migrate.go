package access

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

// Earlier releases revoked a node without what its administrators had issued, and took no bare key for a node's.
// Such a revocation can arrive at any time, from a site that is upgraded later. The leader makes it again in full.

// completeTopic has the keys whose revocation needs nothing added. Every revoked key gets there, whatever
// its role, since a revocation can outlive the entry that tells the role, and would then pass for a bare key's.
const completeTopic = "access/1/revoked-in-full"

// incomplete returns the requests that would complete the revocations, and the marks for those that lack nothing else.
func (reg Register) incomplete(r kv.Reader) (requests []*api.RevokeRequest, marks []revocation) {
	var roles map[trust.Fingerprint]trust.Role
	for _, topic := range []string{revokedNodeTopic, revokedTopic} {
		for setting := range settings.All(r, topic) {
			key := trust.Fingerprint(setting.Key)
			if reg.has(r, completeTopic, key) {
				continue
			}
			if roles == nil {
				roles = map[trust.Fingerprint]trust.Role{}
				for c := range reg.Credentials(r, "", "", "") {
					if roles[c.Key] != trust.Node {
						roles[c.Key] = c.Role
					}
				}
			}
			if !mayBeNode(api.Credential{Role: roles[key]}) {
				marks = append(marks, revocation{completeTopic, key})
				continue
			}
			only := topic == revokedTopic && !reg.has(r, revokedOperatorsTopic, key) // For a node, that had no meaning.
			requests = append(requests, &api.RevokeRequest{Key: key, Only: only, Enrolled: !only && reg.has(r, revokedHostsTopic, key)})
		}
	}
	return requests, marks
}

// settledVersion is that of the catalog, or zero while the site replays history, in which a mark may come long after its revocation.
func (reg Register) settledVersion(r kv.Reader) uint64 {
	if rebuild.IsReplaying(r) {
		return 0
	}
	return ledger.Version(r)
}

// keepCompleting runs until ctx ends.
func (s *Service) keepCompleting(ctx context.Context) {
	// No key, since the revocation may be of this very node.
	ctx = rpc.WithCaller(ctx, trust.Identity{Role: trust.Node, Name: s.creds.Identity().Name})
	for done := uint64(0); ctx.Err() == nil; s.group.Rest(ctx, nodeRefresh) {
		var version uint64
		var requests []*api.RevokeRequest
		var marks []revocation
		s.group.Look(func(r kv.Reader) {
			if version = s.register.settledVersion(r); version != 0 && version != done {
				requests, marks = s.register.incomplete(r)
			}
		})
		for _, req := range requests {
			if _, err := s.carryOut(ctx, req); err != nil {
				version = 0 // The next turn tries again.
			}
		}
		if s.enterRevocations(ctx, marks) != nil {
			version = 0
		}
		done = version
	}
}
