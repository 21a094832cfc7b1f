package access

import (
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

var (
	hostRoles         = []trust.Role{trust.Host, trust.BucketKey}
	hostChanges       = settings.Changes(hostOf, credentialsTopic)
	revocationChanges = settings.AnyChange(revokedTopic)
)

// hostOf reads a key of credentialsTopic.
func hostOf(key string) (string, bool) {
	role, rest, _ := strings.Cut(key, "/")
	name, _, _ := strings.Cut(rest, "/")
	return name, name != "" && slices.Contains(hostRoles, trust.Role(role))
}

// Enrolled follows which hosts have credentials. The zero value is ready. It is not safe for concurrent use.
type Enrolled struct {
	hosts       follow.Table[string, bool]
	revocations follow.Mark
}

// Hosts returns those that have had a credential: false if each of those has been revoked by itself. The next call changes the map.
func (e *Enrolled) Hosts(reg Register, r kv.Reader) map[string]bool {
	revoked := revocationChanges.Moved(r, &e.revocations)
	e.hosts.Update(r, 0, follow.Source[string, bool]{
		Topic: hostChanges,
		All:   settings.Subjects(r, credentialsTopic, hostOf),
		Read: func(host string) (active, known bool) {
			for _, role := range hostRoles {
				for c := range reg.Credentials(r, role, host, "") {
					active, known = active || !reg.ended(r, c), true
				}
			}
			return active, known
		},
		Stale: func(string, bool) bool { return revoked },
	})
	return e.hosts.Values
}

// ended is RevokedItself, which for a bucket key that a host has asked for also follows from the host's credential.
func (reg Register) ended(r kv.Reader, c api.Credential) bool {
	if reg.RevokedItself(r, c) || c.Role != trust.BucketKey {
		return reg.RevokedItself(r, c)
	}
	host, asked := reg.asker(r, c)
	return asked && reg.RevokedItself(r, host)
}

// HostRevoked reports whether a host has had a credential or a bucket key, and the State of each is revoked.
func (reg Register) HostRevoked(r kv.Reader, host string) (revoked bool) {
	for _, role := range hostRoles {
		for c := range reg.Credentials(r, role, host, "") {
			if revoked = reg.State(r, c, c.Expires) == api.CredentialRevoked; !revoked {
				return false
			}
		}
	}
	return revoked
}

// ClaimClock returns the Lamport clock of a host's last enrolment, or zero.
func ClaimClock(r kv.Reader, host string) uint64 { return settings.LastClock(r, claimsTopic, host+"/") }

// Enrolment is a retention.Register.
func (reg Register) Enrolment(r kv.Reader, host string) retention.Enrolment {
	e := retention.Enrolment{ByAdmin: reg.used(r, host), BucketKeys: map[trust.Fingerprint]retention.BucketKey{}}
	for _, role := range hostRoles {
		for c := range reg.Credentials(r, role, host, "") {
			e.Keys, e.Valid = append(e.Keys, c.Key), e.Valid || !reg.ended(r, c)
			e.Sites = append(e.Sites, c.Site)
			if role == trust.BucketKey {
				_, asked := reg.asker(r, c)
				e.BucketKeys[c.Key] = retention.BucketKey{Given: !asked, Revoked: reg.revoked(r, c)}
			}
		}
	}
	if e.ByAdmin {
		e.Newest = reg.newestOf(r, host)
	}
	return e
}

func (reg Register) newestOf(r kv.Reader, host string) (newest []record.Snapshot) {
	for name := range reg.Catalog.Snapshots.Datasets(r, catalog.DatasetName{Host: host}) {
		if name.Host != host {
			break
		} else if name.OfBucket() {
			continue
		}
		for e := range reg.Catalog.Snapshots.Dataset(r, host, name.Dataset) {
			newest = append(newest, e.Snapshot)
			break
		}
	}
	return newest
}
