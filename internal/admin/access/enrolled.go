package access

import (
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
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
					active, known = active || !reg.RevokedItself(r, c), true
				}
			}
			return active, known
		},
		Stale: func(string, bool) bool { return revoked },
	})
	return e.hosts.Values
}

// Enrolment is a retention.Register.
func (reg Register) Enrolment(r kv.Reader, host string) retention.Enrolment {
	e := retention.Enrolment{ByAdmin: reg.used(r, host)}
	for _, role := range hostRoles {
		for c := range reg.Credentials(r, role, host, "") {
			e.Keys, e.Valid = append(e.Keys, c.Key), e.Valid || !reg.RevokedItself(r, c)
			e.Sites = append(e.Sites, c.Site)
		}
	}
	return e
}
