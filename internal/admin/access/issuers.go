package access

import (
	"regexp"
	"strings"

	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	// issuersTopic goes by the key alone, whatever role and name its holder shows.
	issuersTopic = "access/1/issuers" // key -> api.Issuer

	// These name the revoked keys whose issue is revoked with them. A site that was cut off
	// may know of credentials that the revoking one did not, so they are rules and not lists.
	revokedOperatorsTopic = "access/1/revoked-operators-of"
	revokedHostsTopic     = "access/1/revoked-hosts-of"
)

// inheritedTopic returns the topic in which an issuer's key revokes the credentials of a role.
func inheritedTopic(role trust.Role) string {
	if backsUp(role) {
		return revokedHostsTopic
	}
	return revokedOperatorsTopic
}

func (reg Register) issuerOf(r kv.Reader, key trust.Fingerprint) (issuer api.Issuer, known bool) {
	setting, ok := settings.Get(r, issuersTopic, string(key))
	return issuer, ok && kv.Unmarshal(setting.Value, &issuer) == nil
}

// revokedWithIssuer reports whether c was revoked together with its issuer, or with one of theirs.
func (reg Register) revokedWithIssuer(r kv.Reader, c api.Credential) bool {
	// Sites that are apart can record a circle of issuers.
	for key, seen := c.Key, map[trust.Fingerprint]bool{}; !seen[key]; {
		issuer, known := reg.issuerOf(r, key)
		if !known {
			return false
		}
		if reg.has(r, inheritedTopic(c.Role), issuer.Key) || reg.has(r, inheritedTopic(c.Role), issuer.Signer) {
			return true
		}
		seen[key], key = true, issuer.Key
	}
	return false
}

// unaccountedAdmins returns the administrators of a site who issued credentials before the register recorded who had signed
// an issuer, and of whose own issue it knows nothing. The thief of any of that site's nodes may have made them up.
func (reg Register) unaccountedAdmins(r kv.Reader, site string) (found []api.Credential) {
	known := map[trust.Fingerprint]bool{}
	for c := range reg.Credentials(r, trust.Admin, "", "") {
		known[c.Key] = true
	}
	for _, issuer := range settings.Decoded[api.Issuer](r, issuersTopic) {
		if issuer.Signer == "" && !known[issuer.Key] && strings.HasSuffix(issuer.Who, " of "+site) {
			known[issuer.Key] = true
			found = append(found, api.Credential{Role: trust.Admin, Key: issuer.Key, Site: site})
		}
	}
	return found
}

// issuers finds out who issued each credential. For those from before the register
// recorded that, it reads the audit log, once.
type issuers struct {
	Register
	state   kv.Reader
	audited map[trust.Fingerprint]api.Issuer
}

var keyInDetail = regexp.MustCompile(`, key ([0-9a-f]{32}), until `)

// of returns nil for a credential that came from the recovery kit, or whose issuer is forgotten.
func (is *issuers) of(c api.Credential) *api.Issuer {
	if issuer, known := is.issuerOf(is.state, c.Key); known {
		return &issuer
	}
	switch {
	case c.Token != "":
		return &api.Issuer{Who: string(trust.Token), Key: c.Token}
	case c.Role == trust.Node || c.Site == "":
		return nil
	case is.audited == nil:
		is.audited = map[trust.Fingerprint]api.Issuer{}
		for entry := range audit.OfOperators(is.state) {
			if match := keyInDetail.FindStringSubmatch(entry.Detail); match != nil && entry.Action == issueAction && entry.Error == "" {
				is.audited[trust.Fingerprint(match[1])] = api.Issuer{Who: entry.Who, Key: entry.Key}
			}
		}
	}
	if issuer, known := is.audited[c.Key]; known {
		return &issuer
	}
	return nil
}

// descendants returns what the holders of roots have issued, and what the holders of that have, and so on.
func (is *issuers) descendants(roots []api.Credential) []api.Credential {
	issued := map[trust.Fingerprint][]api.Credential{}
	for c := range is.Credentials(is.state, "", "", "") {
		if c.IssuedBy = is.of(c); c.IssuedBy != nil {
			issued[c.IssuedBy.Key] = append(issued[c.IssuedBy.Key], c)
		}
	}
	seen := map[trust.Fingerprint]bool{}
	for _, root := range roots {
		seen[root.Key] = true
	}
	var found []api.Credential
	for generation := roots; len(generation) > 0; {
		before := len(found)
		for _, parent := range generation {
			for _, c := range issued[parent.Key] {
				if !seen[c.Key] {
					seen[c.Key] = true
					found = append(found, c)
				}
			}
		}
		generation = found[before:]
	}
	return found
}
