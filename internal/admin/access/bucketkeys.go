package access

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

// A bucket key is a credential in its host's name. It never expires, since no S3 client could renew it.
// One that a host has asked for is worth no more than the credential with which it asked.

// maxBucketKeys bounds the keys that a host can add to the register by itself.
const maxBucketKeys = 1000

// backsUp reports whether credentials of a role outlive their issuer, unless the revocation says otherwise.
func backsUp(role trust.Role) bool { return role == trust.Host || role == trust.BucketKey }

func (s *Service) issueBucketKey(ctx context.Context, req *api.BucketKeyRequest) (*api.BucketKeyResponse, error) {
	caller, self := rpc.Caller(ctx), s.creds.Identity()
	if err := trust.CheckName(req.Host); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	if caller.Role == trust.Host && caller.Name != req.Host {
		return nil, rpc.Errorf(rpc.Denied, "%s may have a key only for its own buckets", caller)
	}
	var era trust.Era
	if err := s.group.Read(ctx, func(r kv.Reader) error {
		if formats.BetweenSites(r) >= 5 {
			era = s.register.era(r, req.Host)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	key := s.creds.IssueAccessKey(req.Host, req.Nonce, era)
	c := api.Credential{
		Role: trust.BucketKey, Name: req.Host, Key: key.Fingerprint(),
		Site: self.Site, Issuer: self.Issuer, Issued: time.Now().UTC().Truncate(time.Second),
	}
	event := audit.NewEvent(ctx, issueAction, describe(c))
	by := &api.Issuer{Who: caller.String(), Key: caller.Key, Signer: caller.Issuer}
	if _, err := s.register.issueBucketKey().Propose(ctx, s.group, &entering{Credential: c, Event: &event, By: by, Sole: true}); err != nil {
		return nil, err
	}
	resp := &api.BucketKeyResponse{AccessKey: key, SecretKey: s.creds.SecretKey(key)}
	s.group.Look(func(r kv.Reader) {
		mesh := s.register.Catalog.Mesh
		share := mesh.Placement(r).Of(req.Host)
		resp.Sites = slices.DeleteFunc(mesh.Addresses(r), func(site api.SiteNodes) bool { return len(share.Rules) > 0 && !share.Keeps(site.Name) })
	})
	return resp, nil
}

func (reg Register) issueBucketKey() consensus.Command[entering, rpc.Empty] {
	return consensus.Change("access.bucket-key", func(tx kv.Tx, req *entering) error {
		c := req.Credential
		byHost := req.By.Who == trust.Identity{Role: trust.Host, Name: c.Name}.String()
		if byHost && !reg.entered(tx, c) && reg.countBucketKeys(tx, c.Name) >= maxBucketKeys {
			return rpc.Errorf(rpc.Conflict, "%[1]s has %[2]d bucket keys; use one of them, or have an administrator run: meshvault credential revoke bucket-key %[1]s", c.Name, maxBucketKeys)
		}
		if _, registered, err := reg.admit(tx, req); err != nil || registered {
			return err
		}
		// Like an administrator's backup, the key takes the name, so that no token can enrol a machine that reads its buckets.
		if !byHost && !reg.used(tx, c.Name) {
			if err := reg.claim(tx, api.Credential{Name: c.Name, Issued: c.Issued}); err != nil {
				return err
			}
		}
		if err := req.Event.Write(tx, reg.Catalog.Log); err != nil {
			return err
		}
		return reg.store(tx, keyOf(c), c)
	})
}

func (reg Register) countBucketKeys(r kv.Reader, host string) (count int) {
	for c := range reg.Credentials(r, trust.BucketKey, host, "") {
		if !reg.RevokedItself(r, c) {
			count++
		}
	}
	return count
}

// asker returns the credential with which a host has asked for its bucket key, unless an administrator asked.
func (reg Register) asker(r kv.Reader, key api.Credential) (host api.Credential, found bool) {
	issuer, _ := reg.issuerOf(r, key.Key)
	for c := range reg.Credentials(r, trust.Host, key.Name, "") {
		if c.Key == issuer.Key {
			return c, true
		}
	}
	return host, false
}

// bucketKeyState is the state of a key that is not revoked in its own right.
func (reg Register) bucketKeyState(r kv.Reader, key api.Credential) api.CredentialState {
	if reg.unheardOf(r, key) {
		return api.CredentialRevoked
	}
	if host, found := reg.asker(r, key); found {
		return reg.State(r, host, host.Expires) // A host that only speaks S3 never renews its credential.
	}
	return api.CredentialValid
}

// bucketKeysGivenTo returns the keys that administrators have made for a host.
func (reg Register) bucketKeysGivenTo(r kv.Reader, host string) (keys []api.Credential) {
	for key := range reg.Credentials(r, trust.BucketKey, host, "") {
		if _, asked := reg.asker(r, key); !asked {
			keys = append(keys, key)
		}
	}
	return keys
}

// bucketKeysAskedBy returns the keys that the hosts in a list have asked for, and that the list lacks.
func (reg Register) bucketKeysAskedBy(r kv.Reader, list []api.Credential) (keys []api.Credential) {
	for _, host := range list {
		if host.Role != trust.Host {
			continue
		}
		for key := range reg.Credentials(r, trust.BucketKey, host.Name, "") {
			issuer, _ := reg.issuerOf(r, key.Key)
			if issuer.Key == host.Key && !slices.ContainsFunc(list, func(c api.Credential) bool { return c.Key == key.Key }) {
				key.IssuedBy = &issuer
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// awaitStart holds a request while a node that has just started joins its site, since an S3 client can't be sent to another node.
func (s *Service) awaitStart(ctx context.Context) {
	if !s.started.Load() {
		ctx, cancel := context.WithDeadline(ctx, s.made.Add(startPatience))
		defer cancel()
		s.started.Store(s.group.WaitReady(ctx) == nil)
	}
}

const startPatience = 10 * time.Second

// CatchUp returns once Check knows of every revocation that the site has confirmed.
func (s *Service) CatchUp(ctx context.Context) error {
	s.awaitStart(ctx)
	if !s.group.Ready() || s.group.CatchUp(ctx) != nil {
		return rpc.Errorf(rpc.Unavailable, "this node has not caught up with its site")
	}
	return nil
}

// errUnheardOf is no final refusal, since the key's entry may be on its way.
var errUnheardOf = rpc.Errorf(rpc.Unavailable, "this site has not heard of the key, which a revocation may cover; if that lasts, get a new key here")

// unheardOf reports whether c is a bucket key without an entry, which a revocation may have meant.
// Other keys without an entry pass, so that they work at a site that is cut off.
func (reg Register) unheardOf(r kv.Reader, c api.Credential) bool {
	if c.Role != trust.BucketKey || reg.entered(r, c) {
		return false
	}
	era := reg.era(r, c.Name)
	return era != (trust.Era{}) && !era.Includes(c.Key) || len(reg.revokedNodes(r)) > 0 // A node's thief can make up keys of any era.
}

// era is a digest of the revocations of a host and of all its keys. None of those can have meant a key whose issuer knew of them.
func (reg Register) era(r kv.Reader, host string) (era trust.Era) {
	known, prefix := map[trust.Fingerprint]bool{}, sweepPrefix(host)
	for c := range reg.Credentials(r, trust.Host, host, "") {
		if reg.revoked(r, c) {
			known[c.Key] = true
		}
	}
	for setting := range settings.Under(r, revokedKeysTopic, prefix, "") {
		known[trust.Fingerprint(setting.Key)] = true
	}
	for rev := range reg.remembered {
		if rev.Topic == revokedKeysTopic && strings.HasPrefix(string(rev.Key), prefix) {
			known[rev.Key] = true
		}
	}
	if len(known) > 0 {
		digest := sha256.Sum256(fmt.Append(nil, slices.Sorted(maps.Keys(known))))
		copy(era[:], digest[:])
		era[0] |= 1 // It is never zero.
	}
	return era
}

// sweepOf names one revocation of all of a host's keys.
func sweepOf(host string) trust.Fingerprint {
	prefix := sweepPrefix(host)
	return trust.Fingerprint(prefix) + trust.FingerprintOf([]byte(rand.Text()))[len(prefix):]
}

func sweepPrefix(host string) string { return string(trust.FingerprintOf([]byte(host))[:20]) }

// hasSeen reports whether the register has any row of a bucket key.
func (reg Register) hasSeen(r kv.Reader, key api.Credential) bool {
	for range reg.rows(r, keyOf(key), "") {
		return key.Role == trust.BucketKey
	}
	return false
}
