package access

import (
	"fmt"
	"slices"

	"meshvault/internal/api"
	"meshvault/internal/mesh/audit"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/trust"
)

// Commands returns the changes that the register makes to a site's state.
func (reg Register) Commands() []consensus.AnyCommand {
	return []consensus.AnyCommand{reg.enter(), reg.revoke()}
}

type entering struct {
	Credential api.Credential
	// Event is nil when a node enters its own authority.
	Event *audit.Event
}

// enter records a credential, or a later expiry of one.
func (reg Register) enter() consensus.Command[entering, rpc.Empty] {
	return consensus.Change("access.enter", func(tx kv.Tx, req *entering) error {
		c := req.Credential
		if reg.revoked(tx, c) {
			return rpc.Errorf(rpc.Denied, "the key of %s %s, or the node that was asked, is revoked", c.Role, c.Name)
		}
		// The node that let the token in may not have heard of its revocation yet.
		if c.Token != "" && reg.revoked(tx, api.Credential{Role: trust.Token, Key: c.Token}) {
			return rpc.Errorf(rpc.Denied, "the token is revoked")
		}
		if known, ok := reg.lookup(tx, c); ok {
			if !c.Expires.After(known.Expires) {
				return nil
			}
			known.Issuer, known.Expires = c.Issuer, c.Expires
			c = known
		} else if err := reg.claimName(tx, &c); err != nil {
			return err
		}
		if req.Event != nil {
			if err := req.Event.Write(tx, reg.Catalog); err != nil {
				return err
			}
		}
		return reg.store(tx, c)
	})
}

// claimName keeps a token from taking over a host. The name is taken if it has
// ever had a credential, even a revoked one, or if it has a snapshot.
func (reg Register) claimName(r kv.Reader, c *api.Credential) error {
	if c.Token != "" && reg.Catalog.Replaying(r) {
		return reg.Catalog.Rebuild(r).Refusal()
	}
	c.First = isEmpty(reg.Credentials(r, c.Role, c.Name, ""))
	if c.Token != "" && (!c.First || !isEmpty(reg.Catalog.Dataset(r, c.Name, ""))) {
		return rpc.Errorf(rpc.Denied, "there is a host called %[1]s already, and a token enrols only new ones; an administrator can run: meshvault host add %[1]s", c.Name)
	}
	return nil
}

func isEmpty[T any](seq func(func(T) bool)) bool {
	for range seq {
		return false
	}
	return true
}

type revoking struct {
	Targets []api.Credential
	Event   audit.Event
}

func (reg Register) revoke() consensus.Command[revoking, rpc.Empty] {
	return consensus.Change("access.revoke", func(tx kv.Tx, req *revoking) error {
		for _, c := range req.Targets {
			topic := revocationTopic(c.Role)
			if _, done := reg.Catalog.Setting(tx, topic, string(c.Key)); done {
				continue
			}
			event := req.Event
			event.Entry.Detail = describe(c)
			if err := event.Write(tx, reg.Catalog); err != nil {
				return err
			}
			if err := reg.Catalog.Set(tx, topic, string(c.Key), []byte{1}); err != nil {
				return err
			}
		}
		return nil
	})
}

func describe(c api.Credential) string {
	if c.Role == "" {
		return "key " + string(c.Key)
	}
	return fmt.Sprintf("%s %s, key %s", c.Role, c.Name, c.Key)
}

// targets returns the credentials that a request means, if caller may revoke them.
func (reg Register) targets(r kv.Reader, caller trust.Identity, req *api.RevokeRequest) ([]api.Credential, error) {
	var found []api.Credential
	for c := range reg.Credentials(r, req.Role, req.Name, "") {
		if req.Key == "" || c.Key == req.Key {
			found = append(found, c)
		}
	}
	switch {
	case len(found) > 0:
	case req.Key != "" && caller.Site == "":
		// It is a mesh administrator's, or one from a site that is cut off.
		found = []api.Credential{{Key: req.Key}}
	case req.Key != "":
		return nil, rpc.Errorf(rpc.Denied, "site %s did not issue the key %s; ask an administrator of the whole mesh", caller.Site, req.Key)
	default:
		return nil, rpc.Errorf(rpc.NotFound, "site %s knows no credential of %s %s; see meshvault credential list", reg.Catalog.Site, req.Role, req.Name)
	}
	if req.Enrolled {
		tokens := found
		for c := range reg.Credentials(r, trust.Host, "", "") {
			if slices.ContainsFunc(tokens, func(token api.Credential) bool { return token.Key == c.Token }) {
				found = append(found, c)
			}
		}
	}
	for _, c := range found {
		switch {
		case c.Key == caller.Key || c.Key == caller.Issuer:
			return nil, rpc.Errorf(rpc.Conflict, "that would revoke your own credential; use another administrator's")
		case caller.Site != "" && (c.Site != caller.Site || c.Role == trust.Node):
			return nil, rpc.Errorf(rpc.Denied, "%s may not revoke %s %s of site %s; ask an administrator of the whole mesh", caller, c.Role, c.Name, c.Site)
		}
	}
	return found, nil
}
