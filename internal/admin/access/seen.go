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
// in the register as it signs. A node enters them when it first sees them instead.

const registerTimeout = 5 * time.Second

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
		s.group.Look(func(r kv.Reader) { _, known = s.register.lookup(r, c) })
		if !known {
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

// keepRegistering runs until ctx ends.
func (s *Service) keepRegistering(ctx context.Context) {
	self := s.creds.Identity()
	s.noteSeen(api.Credential{Role: trust.Node, Name: self.Name, Key: self.Issuer, Site: self.Site, Issued: time.Now().UTC()})
	for rest := time.Hour; wait.Nap(ctx, rest, s.wake); {
		attempt, cancel := context.WithTimeout(ctx, registerTimeout)
		rest = nodeRefresh
		if s.group.Ready() && s.registerSeen(attempt) == nil {
			rest = time.Hour
		}
		cancel()
	}
}
