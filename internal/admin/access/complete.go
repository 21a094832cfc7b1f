package access

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
)

// Earlier releases revoked a node without what its administrators had issued, and took no bare key for a node's.
// Such a revocation can arrive at any time, from a site that is upgraded later. The leader makes it again in full.

// completeTopic has the keys of nodes, and the bare keys, whose revocation needs nothing added.
const completeTopic = "access/1/revoked-in-full"

// incomplete returns the requests that would complete the revocations. It skips the keys in
// ordinary, and adds to that those which it finds to be no node's.
func (reg Register) incomplete(r kv.Reader, ordinary map[trust.Fingerprint]bool) (requests []*api.RevokeRequest) {
	var roles map[trust.Fingerprint]trust.Role
	for _, topic := range []string{revokedNodeTopic, revokedTopic} {
		for setting := range reg.Catalog.Settings(r, topic) {
			key := trust.Fingerprint(setting.Key)
			if ordinary[key] || reg.has(r, completeTopic, key) {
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
				ordinary[key] = true
				continue
			}
			only := topic == revokedTopic && !reg.has(r, revokedOperatorsTopic, key) // For a node, that had no meaning.
			requests = append(requests, &api.RevokeRequest{Key: key, Only: only, Enrolled: !only && reg.has(r, revokedHostsTopic, key)})
		}
	}
	return requests
}

// keepCompleting runs until ctx ends.
func (s *Service) keepCompleting(ctx context.Context) {
	// No key, since the revocation may be of this very node.
	ctx = rpc.WithCaller(ctx, trust.Identity{Role: trust.Node, Name: s.creds.Identity().Name})
	ordinary := map[trust.Fingerprint]bool{}
	for done := uint64(0); ctx.Err() == nil; s.group.Rest(ctx, nodeRefresh) {
		var version uint64
		var requests []*api.RevokeRequest
		s.group.Look(func(r kv.Reader) {
			if version = s.register.Catalog.Version(r); version != done {
				requests = s.register.incomplete(r, ordinary)
			}
		})
		for _, req := range requests {
			if _, err := s.carryOut(ctx, req); err != nil {
				version = 0 // The next turn tries again.
			}
		}
		done = version
	}
}
