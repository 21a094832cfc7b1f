package access

import (
	"fmt"

	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
)

// Commands returns the changes that the register makes to a site's state.
func (reg Register) Commands() []consensus.AnyCommand {
	return []consensus.AnyCommand{reg.enter(), reg.revoke()}
}

type entering struct {
	Credential api.Credential
	// Event is nil when a node enters its own authority.
	Event *audit.Event
	// By is nil unless a caller asked for a new credential.
	By *api.Issuer
	// Sole refuses a key that was issued under another role or name, since revocations go by the key's first issuer.
	Sole bool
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
		known, registered := reg.lookup(tx, c)
		if _, issued := reg.issuerOf(tx, c.Key); req.Sole && issued && !registered {
			return rpc.Errorf(rpc.Conflict, "the key %s belongs to another credential; delete the .key file beside the new profile, and try again", c.Key)
		}
		if req.By != nil {
			if err := reg.recordIssuer(tx, c.Key, *req.By); err != nil {
				return err
			}
		}
		if registered {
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

// recordIssuer refuses an issuer whose revocation overtook its call. A key keeps its first issuer.
func (reg Register) recordIssuer(tx kv.Tx, key trust.Fingerprint, by api.Issuer) error {
	if reg.revoked(tx, api.Credential{Key: by.Key}) {
		return rpc.Errorf(rpc.Denied, "the credential of %s is revoked", by.Who)
	}
	if _, known := reg.issuerOf(tx, key); known {
		return nil
	}
	return reg.Catalog.Set(tx, issuersTopic, string(key), kv.Encode(by))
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

func describe(c api.Credential) string {
	if c.Role == "" {
		return "key " + string(c.Key)
	}
	return fmt.Sprintf("%s %s, key %s", c.Role, c.Name, c.Key)
}
