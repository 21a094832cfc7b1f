package access

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

// A token enrols only a name that its site has never heard of. So every other use of that name either
// knew of the enrolment, and was an administrator's choice, or was made apart from it, and contests it.
// Each use leaves a claim that says which. Claims are only ever added, so their order does not matter.
const (
	claimsTopic = "access/1/claims" // name/digest -> claim
	// overruledTopic has the keys that were revoked by someone who could see that an enrolment had their name.
	overruledTopic = "access/1/revoked-in-favour-of" // revoked key/enrolled key
)

// claim is one use of a host's name.
type claim struct {
	// Key was given the name. It is empty for an administrator's backup under that name.
	Key trust.Fingerprint `cbor:",omitempty"`
	// Knew has the enrolments of the name that the site had heard of.
	Knew []trust.Fingerprint `cbor:",omitempty"`
	// Forgot is the time, if the site had lost its catalog, and so may have known of any enrolment until then.
	Forgot time.Time `cbor:",omitzero"`
}

func (cl claim) allows(enrolled api.Credential) bool {
	return cl.Key == enrolled.Key || slices.Contains(cl.Knew, enrolled.Key) || !cl.Forgot.IsZero() && !enrolled.Issued.After(cl.Forgot)
}

func (reg Register) claims(r kv.Reader, name string) (all []claim) {
	for setting := range settings.Under(r, claimsTopic, name+"/", "") {
		var cl claim
		if kv.Unmarshal(setting.Value, &cl) == nil {
			all = append(all, cl)
		}
	}
	return all
}

// enrolments returns the keys to which tokens have given a name.
func (reg Register) enrolments(r kv.Reader, name string) (keys []trust.Fingerprint) {
	for c := range reg.Credentials(r, trust.Host, name, "") {
		if c.Token != "" {
			keys = append(keys, c.Key)
		}
	}
	return keys
}

// claim records that c takes its name. It keeps a token from taking over a host.
func (reg Register) claim(tx kv.Tx, c api.Credential) error {
	cl := claim{Key: c.Key, Knew: reg.enrolments(tx, c.Name)}
	if c.Token != "" {
		if err := reg.checkUnused(tx, c.Name); err != nil {
			return err
		}
	} else if b := rebuild.StatusOf(reg.Catalog.Mesh, tx); b.Stage == rebuild.Replaying || b.Stage == rebuild.Syncing && b.Returned {
		cl.Forgot = c.Issued
	}
	return reg.addClaim(tx, c.Name, cl)
}

func (reg Register) addClaim(tx kv.Tx, name string, cl claim) error {
	value := kv.Encode(cl)
	digest := sha256.Sum256(value)
	return settings.Set(reg.Catalog.Log, tx, claimsTopic, fmt.Sprintf("%s/%x", name, digest[:16]), value)
}

// checkUnused refuses a name that has ever had a credential, even a revoked one, or a snapshot.
func (reg Register) checkUnused(r kv.Reader, name string) error {
	if rebuild.IsReplaying(r) {
		return rebuild.StatusOf(reg.Catalog.Mesh, r).Refusal()
	}
	if !isEmpty(reg.Credentials(r, trust.Host, name, "")) || !isEmpty(reg.Catalog.Snapshots.Dataset(r, name, "")) || len(reg.claims(r, name)) > 0 {
		return errNameUsed(name)
	}
	return nil
}

func errNameUsed(name string) error {
	return rpc.Errorf(rpc.Denied, "there is a host called %[1]s already, and a token enrols only new ones; an administrator can run: meshvault host add %[1]s", name)
}

func isEmpty[T any](seq func(func(T) bool)) bool {
	for range seq {
		return false
	}
	return true
}

// using is an administrator's backup under a host's name.
type using struct {
	Name string
	Time time.Time
}

// used reports whether an administrator's backup has claimed a name. A later one would know all that it did.
func (reg Register) used(r kv.Reader, name string) bool {
	return slices.ContainsFunc(reg.claims(r, name), func(cl claim) bool { return cl.Key == "" })
}

func (reg Register) use() consensus.Command[using, rpc.Empty] {
	return consensus.Change("access.use", func(tx kv.Tx, req *using) error {
		if reg.used(tx, req.Name) {
			return nil
		}
		return reg.claim(tx, api.Credential{Name: req.Name, Issued: req.Time})
	})
}

// ClaimName must precede the commit of a snapshot, so that every site that has the snapshot knows who has used its host's name.
// A retirement goes by that, to tell a later machine's backups from those of the one that it has retired.
func (s *Service) ClaimName(ctx context.Context, host string) error {
	if caller := rpc.Caller(ctx); caller.Role == trust.Host { // Its credential has made the claim, but perhaps at a site that is cut off.
		return s.show(ctx, credentialOf(caller))
	}
	claimed := false
	s.group.Look(func(r kv.Reader) { claimed = s.register.used(r, host) })
	if claimed {
		return nil
	}
	_, err := s.register.use().Propose(ctx, s.group, &using{host, time.Now().UTC()})
	return err
}

// show records a host's certificate, if the register has no row for its key.
func (s *Service) show(ctx context.Context, c api.Credential) (err error) {
	known := false
	s.group.Look(func(r kv.Reader) {
		for range s.register.rows(r, keyOf(c), "") {
			known = true
			break
		}
	})
	if !known {
		_, err = s.register.see().Propose(ctx, s.group, &c)
	}
	return err
}

// rival returns a claim that contests c: a token gave c a name that another site, not knowing of that, has used too.
// Until an administrator has chosen between them, nobody can say that c is the real host.
func (reg Register) rival(r kv.Reader, c api.Credential) (_ claim, contested bool) {
	if c.Token == "" {
		return claim{}, false
	}
	claims := reg.claims(r, c.Name)
	hasClaim := func(key trust.Fingerprint) bool {
		return slices.ContainsFunc(claims, func(cl claim) bool { return cl.Key == key })
	}
	contests := func(cl claim) bool {
		if cl.allows(c) || reg.has(r, overruledTopic, cl.Key+"/"+c.Key) {
			return false
		}
		former, _ := formerKeys(r, c)
		return !slices.Contains(former, cl.Key)
	}
	if i := slices.IndexFunc(claims, contests); i >= 0 {
		return claims[i], true
	}
	// Credentials from before there were claims knew of no enrolment that has one. Among themselves they go by First.
	older := reg.entered(r, c) && !hasClaim(c.Key)
	for other := range reg.Credentials(r, c.Role, c.Name, "") {
		cl := claim{Key: other.Key}
		if !hasClaim(other.Key) && reg.entered(r, other) && contests(cl) && (!older || other.First && !reg.revoked(r, other)) {
			return cl, true
		}
	}
	return claim{}, false
}

// overruled returns the keys of overruledTopic that a revocation of c has yet to set. One that is made
// without knowing of an enrolment says nothing of it, and leaves c's snapshots out of its reach.
func (reg Register) overruled(r kv.Reader, c api.Credential) (pairs []trust.Fingerprint) {
	if c.Role != trust.Host {
		return nil
	}
	for _, enrolled := range reg.enrolments(r, c.Name) {
		if pair := c.Key + "/" + enrolled; enrolled != c.Key && !reg.has(r, overruledTopic, pair) {
			pairs = append(pairs, pair)
		}
	}
	return pairs
}
