package access

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

const revocationsAtOnce = 500

type revoking struct {
	Targets []api.Credential
	Event   audit.Event
	// Operators and Hosts extend the revocation to what the targets have issued of that kind.
	Operators, Hosts bool
	// Signers says that a node counts as the issuer of what it signed, and that a bare key may be a node's.
	Signers bool
	// Overrules says that the targets no longer contest the enrolments that the site knows.
	Overrules bool
	// Swept says that the hosts among the targets go only with their issuer, and so are still expected to back up.
	Swept bool `cbor:",omitempty"`
	// Complete says that nothing is left for keepCompleting to add.
	Complete bool `cbor:",omitempty"`
}

// topics returns those in which the request enters the key of c.
func (req *revoking) topics(c api.Credential) []string {
	if req.Swept && c.Role == trust.Host {
		return []string{revokedWithSignerTopic}
	}
	var topics []string
	if req.Complete {
		topics = append(topics, completeTopic) // It goes first, so that no site has the others without it.
	}
	topics = append(topics, revocationTopic(c.Role))
	if req.Signers && c.Role == "" {
		topics = append(topics, revokedNodeTopic)
	}
	issues := mayIssue(c) || req.Signers && c.Role == trust.Node
	if req.Operators && issues {
		topics = append(topics, revokedOperatorsTopic)
	}
	if req.Hosts && issues {
		topics = append(topics, revokedHostsTopic)
	}
	return topics
}

// mayIssue is also true of a bare key, whose role the site doesn't know.
func mayIssue(c api.Credential) bool {
	return c.Role == trust.Admin || c.Role == trust.Token || c.Role == ""
}

func mayBeNode(c api.Credential) bool { return c.Role == trust.Node || c.Role == "" }

func (reg Register) revoke() consensus.Command[revoking, rpc.Empty] {
	return consensus.Revocation("access.revoke", func(tx kv.Tx, req *revoking) error {
		for _, c := range req.Targets {
			topics := slices.DeleteFunc(req.topics(c), func(topic string) bool { return reg.has(tx, topic, c.Key) })
			var overruled []trust.Fingerprint
			if req.Overrules {
				overruled = reg.overruled(tx, c)
			}
			if len(topics)+len(overruled) == 0 {
				continue
			}
			event := req.Event
			event.Entry.Detail = describe(c)
			if err := event.Write(tx, reg.Catalog.Log); err != nil {
				return err
			}
			for _, topic := range topics {
				if err := settings.Set(reg.Catalog.Log, tx, topic, string(c.Key), []byte{1}); err != nil {
					return err
				}
			}
			for _, pair := range overruled {
				if err := settings.Set(reg.Catalog.Log, tx, overruledTopic, string(pair), []byte{1}); err != nil {
					return err
				}
			}
			if req.Signers && slices.Contains(topics, revokedNodeTopic) || mayBeNode(c) && slices.Contains(topics, completeTopic) {
				if err := reg.revokeSigned(tx, c.Key); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (reg Register) signedBy(r kv.Reader, node trust.Fingerprint) (signed []api.Credential) {
	for c := range reg.Credentials(r, "", "", "") {
		if c.Issuer == node && c.Role != trust.Node || slices.Contains(reg.vouchers(r, c), node) {
			signed = append(signed, c)
		}
	}
	return signed
}

// revokeSigned covers the hosts of a node, which alone can renew their credentials.
func (reg Register) revokeSigned(tx kv.Tx, node trust.Fingerprint) error {
	for _, c := range reg.signedBy(tx, node) {
		if c.Role != trust.Host {
			continue
		}
		if err := settings.Set(reg.Catalog.Log, tx, revokedWithSignerTopic, string(c.Key), []byte{1}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) revoke(ctx context.Context, req *api.RevokeRequest) (*api.RevokeResponse, error) {
	switch {
	case req.Key == "" && (req.Role == "" || req.Name == ""), req.Key != "" && !req.Key.Valid():
		return nil, rpc.Errorf(rpc.Invalid, "name a role and a holder, or a key of 32 hexadecimal digits")
	case req.Only && req.Enrolled:
		return nil, rpc.Errorf(rpc.Invalid, "--only keeps all that the holder issued and --enrolled revokes it; choose one")
	}
	if err := s.registerSeen(ctx); err != nil {
		return nil, err
	}
	var incomplete error
	if req.Key == "" { // A site without its catalog can't know all the credentials of a name.
		incomplete = s.AwaitCatalog(ctx)
	}
	resp, err := s.carryOut(ctx, req)
	if err == nil && req.Notice != nil {
		err = s.keepNotice(ctx, req.Notice, resp)
	}
	if incomplete != nil && (err == nil || rpc.CodeOf(err) == rpc.NotFound) {
		return nil, rpc.Errorf(rpc.CodeOf(incomplete), "only the credentials that this site knows are revoked: %w", incomplete)
	}
	return resp, err
}

// carryOut revokes what a request means, in the name of the caller in ctx.
func (s *Service) carryOut(ctx context.Context, req *api.RevokeRequest) (*api.RevokeResponse, error) {
	var resp *api.RevokeResponse
	if err := s.group.Read(ctx, func(r kv.Reader) (err error) {
		resp, err = s.register.planRevocation(r, rpc.Caller(ctx), req)
		return err
	}); err != nil {
		return nil, err
	}
	if backsUp(req.Role) && req.Key == "" {
		if err := s.enterRevocations(ctx, []revocation{{revokedKeysTopic, sweepOf(req.Name)}}); err != nil {
			return nil, err
		}
	}
	// The holder comes first, so that it can issue nothing more.
	for batch := range slices.Chunk(resp.Revoked, revocationsAtOnce) {
		change := revokingOf(req, resp, batch, audit.NewEvent(ctx, "access/revoke", ""))
		if _, err := s.register.revoke().Propose(ctx, s.group, change); err != nil {
			return nil, err
		}
	}
	s.remember()
	for i := range resp.Revoked {
		resp.Revoked[i].State = api.CredentialRevoked
	}
	return resp, nil
}

// revokingOf returns the change that carries out a part of a request's plan.
func revokingOf(req *api.RevokeRequest, plan *api.RevokeResponse, part []api.Credential, event audit.Event) *revoking {
	return &revoking{
		Targets: part, Event: event, Operators: !req.Only, Hosts: req.Enrolled,
		Signers: true, Overrules: true, Complete: true, Swept: plan.Revoked[0].Role != trust.Host,
	}
}

// planRevocation returns the credentials that a request means, if caller may revoke them.
func (reg Register) planRevocation(r kv.Reader, caller trust.Identity, req *api.RevokeRequest) (*api.RevokeResponse, error) {
	named, err := reg.named(r, caller, req)
	if err != nil {
		return nil, err
	}
	is := &issuers{Register: reg, state: r}
	for i, c := range named {
		if c.Key == caller.Key || c.Key == caller.Issuer {
			return nil, rpc.Errorf(rpc.Conflict, "that would revoke your own credential; use another administrator's, or name one other key with --key")
		}
		named[i].IssuedBy = is.of(c)
	}
	plan := &api.RevokeResponse{Revoked: named}
	roots := slices.Clone(named)
	for _, c := range named {
		if mayBeNode(c) {
			roots = slices.Concat(roots, reg.signedBy(r, c.Key), reg.unaccountedAdmins(r, c.Site))
		}
	}
	if slices.ContainsFunc(roots, mayIssue) {
		for _, c := range is.descendants(roots) {
			switch {
			case req.Only || backsUp(c.Role) && !req.Enrolled:
				if reg.State(r, c, time.Now()) == api.CredentialValid {
					plan.Kept++
				}
			default:
				plan.Revoked = append(plan.Revoked, c)
			}
		}
	}
	for _, c := range plan.Revoked {
		if caller.Site != "" && (c.Site != caller.Site || c.Role == trust.Node) {
			return nil, rpc.Errorf(rpc.Denied, "%s may not revoke %s %s, which site %s did not issue; ask an administrator of the whole mesh", caller, c.Role, c.Name, caller.Site)
		}
	}
	if slices.ContainsFunc(plan.Revoked, func(c api.Credential) bool { return c.Key == caller.Key }) {
		return nil, rpc.Errorf(rpc.Conflict, "that administrator issued your own credential, which would be revoked too; use another administrator's, or --only")
	}
	plan.Revoked = append(plan.Revoked, reg.bucketKeysAskedBy(r, plan.Revoked)...)
	return plan, nil
}

// named returns the credentials that a request names.
func (reg Register) named(r kv.Reader, caller trust.Identity, req *api.RevokeRequest) ([]api.Credential, error) {
	var found []api.Credential
	for c := range reg.Credentials(r, req.Role, req.Name, "") {
		if req.Key == "" || c.Key == req.Key {
			found = append(found, c)
		}
	}
	if req.Role == trust.Host && req.Key == "" {
		found = append(found, reg.bucketKeysGivenTo(r, req.Name)...)
	}
	switch {
	case len(found) > 0:
		return found, nil
	case req.Key != "" && caller.Site == "":
		// It is that of a mesh administrator who has never called, or from a site that is cut off.
		return []api.Credential{{Key: req.Key}}, nil
	case req.Key != "":
		return nil, rpc.Errorf(rpc.Denied, "site %s did not issue the key %s; ask an administrator of the whole mesh", caller.Site, req.Key)
	}
	return nil, rpc.Errorf(rpc.NotFound, "site %s knows no credential of %s %s; see meshvault credential list, or revoke it by its --key", reg.Catalog.Site, req.Role, req.Name)
}
