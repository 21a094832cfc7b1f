package access

import (
	"fmt"

	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

// Commands returns the changes that the register makes to a site's state.
func (reg Register) Commands() []consensus.AnyCommand {
	return []consensus.AnyCommand{
		reg.enter(), reg.issue(), reg.renew(), reg.see(), reg.use(), reg.revoke(), reg.revokeAgain(), reg.issueBucketKey(),
		reg.keepNotice(),
	}
}

type entering struct {
	Credential api.Credential
	// Event is nil for what the recovery kit has made.
	Event *audit.Event
	// By is nil unless a caller asked for a new credential.
	By *api.Issuer
	// Sole refuses a key that was issued under another role or name, since revocations go by the key's first issuer.
	Sole bool
	// Lists are the revoked hosts that a token may enrol again. Again says that such a token asks.
	Lists []string `cbor:",omitzero" format:"6"`
	Again bool     `cbor:",omitzero" format:"6"`
}

// admit refuses a credential that may not be entered, and records its issuer. It returns its entry, if it has one.
func (reg Register) admit(tx kv.Tx, req *entering) (known api.Credential, registered bool, err error) {
	c := req.Credential
	if reg.revoked(tx, c) {
		return known, false, errRevoked(c)
	}
	// The node that let the token in may not have heard of its revocation yet.
	if c.Token != "" && reg.revoked(tx, api.Credential{Role: trust.Token, Key: c.Token}) {
		return known, false, rpc.Errorf(rpc.Denied, "the token is revoked")
	}
	known, registered = reg.lookup(tx, c)
	if _, issued := reg.issuerOf(tx, c.Key); req.Sole && issued && !registered {
		return known, false, rpc.Errorf(rpc.Conflict, "the key %s belongs to another credential; delete the .key file beside the new profile, and try again", c.Key)
	}
	if req.By != nil {
		err = reg.recordIssuer(tx, c.Key, *req.By)
	}
	return known, registered, err
}

func errRevoked(c api.Credential) error {
	return rpc.Errorf(rpc.Denied, "the key of %s %s, or the node that was asked, is revoked", c.Role, c.Name)
}

// enter records a credential that the recovery kit has made. In the logs of earlier releases it also issues and renews.
func (reg Register) enter() consensus.Command[entering, rpc.Empty] {
	return consensus.Change("access.enter", func(tx kv.Tx, req *entering) error {
		c := req.Credential
		known, registered, err := reg.admit(tx, req)
		switch {
		case err != nil, registered && !c.Expires.After(known.Expires):
			return err
		case registered:
			known.Issuer, known.Expires = c.Issuer, c.Expires
			c = known
		default:
			c.First = isEmpty(reg.Credentials(tx, c.Role, c.Name, ""))
			if c.Token != "" {
				err = reg.checkUnused(tx, c.Name)
			}
		}
		if err == nil && req.Event != nil {
			err = req.Event.Write(tx, reg.Catalog.Log)
		}
		if err != nil {
			return err
		}
		return reg.store(tx, keyOf(c), c)
	})
}

// issue records a credential that a node has signed for an administrator or a token.
func (reg Register) issue() consensus.Command[entering, rpc.Empty] {
	return consensus.Change("access.issue", func(tx kv.Tx, req *entering) error {
		c := req.Credential
		known, registered, err := reg.admit(tx, req)
		switch {
		case err != nil:
		case registered && c.Token != "" && known.Token == "":
			err = errNameUsed(c.Name)
		case registered && c.Token != "": // The audit log knows a repeat only as its caller's last entry, and many hosts share a token.
			return reg.storeCertificate(tx, c)
		case !registered && req.Again:
			err = reg.claimAgain(tx, c)
		case !registered && c.Role == trust.Host:
			err = reg.claim(tx, c)
		case !registered:
			err = reg.listAgain(tx, c.Key, req.Lists)
		}
		if err == nil && !registered {
			err = reg.store(tx, keyOf(c), c)
		}
		if err != nil {
			return err
		}
		return reg.handOut(tx, c, req.Event)
	})
}

// renewing replaces the certificate that a host has shown with a new one.
type renewing struct {
	Shown, New api.Credential
	Event      audit.Event
}

func (reg Register) renew() consensus.Command[renewing, rpc.Empty] {
	return consensus.Change("access.renew", func(tx kv.Tx, req *renewing) error {
		if reg.revoked(tx, req.Shown) || reg.revoked(tx, req.New) {
			return errRevoked(req.New)
		}
		if err := reg.storeShown(tx, req.Shown); err != nil {
			return err
		}
		return reg.handOut(tx, req.New, &req.Event)
	})
}

// see records the certificate that a host has shown, if the register lacks its entry.
func (reg Register) see() consensus.Command[api.Credential, rpc.Empty] {
	return consensus.Change("access.see", func(tx kv.Tx, shown *api.Credential) error { return reg.storeShown(tx, *shown) })
}

// handOut has the register and the audit log follow a certificate.
func (reg Register) handOut(tx kv.Tx, c api.Credential, event *audit.Event) error {
	if err := event.Write(tx, reg.Catalog.Log); err != nil {
		return err
	}
	return reg.storeCertificate(tx, c)
}

// recordIssuer refuses an issuer whose revocation overtook its call. A key keeps its first issuer.
func (reg Register) recordIssuer(tx kv.Tx, key trust.Fingerprint, by api.Issuer) error {
	if reg.revoked(tx, api.Credential{Key: by.Key}) {
		return rpc.Errorf(rpc.Denied, "the credential of %s is revoked", by.Who)
	}
	if _, known := reg.issuerOf(tx, key); known {
		return nil
	}
	return settings.Set(reg.Catalog.Log, tx, issuersTopic, string(key), kv.Encode(by))
}

func describe(c api.Credential) string {
	if c.Role == "" {
		return "key " + string(c.Key)
	}
	return fmt.Sprintf("%s %s, key %s", c.Role, c.Name, c.Key)
}
