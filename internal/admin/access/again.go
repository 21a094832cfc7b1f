package access

import (
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

// After an attack, one token lets the revoked hosts enrol again. That opens their backups to its holder, so it names
// each host with the keys that it had. A name that has had another key since is closed to it, so it works once for each.
// If it is used for one name at two sites that are apart, the two claims contest each other as any enrolments do.
const (
	againTopic = "access/1/enrols-again" // token's key/host -> the host's keys
	// maxAgain keeps a token's issue to one short entry of the log.
	maxAgain = 2000
)

func againKey(token trust.Fingerprint, host string) string { return string(token) + "/" + host }

// hostKeys returns the keys that have had a name, and the empty one if an administrator has backed up under it.
func (reg Register) hostKeys(r kv.Reader, host string) (keys []trust.Fingerprint) {
	if reg.used(r, host) {
		keys = append(keys, "")
	}
	for c := range reg.Credentials(r, trust.Host, host, "") {
		keys = append(keys, c.Key)
	}
	return keys
}

// revokedHosts returns the hosts that match a pattern and whose credentials are all revoked, unless they were retired.
func (reg Register) revokedHosts(r kv.Reader, pattern string) (hosts []string, _ error) {
	if formats.BetweenSites(r) < 6 {
		return nil, rpc.Errorf(rpc.Conflict, "a token can enrol hosts again only once every node of every site is upgraded: use `meshvault host add`")
	}
	valid, retired := map[string]bool{}, retention.Retired(r, reg.Enrolment)
	for c := range reg.Credentials(r, trust.Host, "", "") {
		if _, gone := retired[c.Name]; !gone && glob.Match(pattern, c.Name) {
			hosts, valid[c.Name] = append(hosts, c.Name), valid[c.Name] || !reg.revoked(r, c)
		}
	}
	switch hosts = slices.DeleteFunc(slices.Compact(hosts), func(host string) bool { return valid[host] }); {
	case len(hosts) == 0:
		return nil, rpc.Errorf(rpc.NotFound, "no revoked host matches %q: see `meshvault host list`", pattern)
	case len(hosts) > maxAgain:
		return nil, rpc.Errorf(rpc.Invalid, "%d revoked hosts match %q, and one token lists at most %d: use narrower patterns", len(hosts), pattern, maxAgain)
	}
	return hosts, nil
}

// listAgain lets a token enrol some hosts again. It leaves out one that has been given a new credential meanwhile.
func (reg Register) listAgain(tx kv.Tx, token trust.Fingerprint, hosts []string) error {
	for _, host := range hosts {
		if slices.ContainsFunc(slices.Collect(reg.Credentials(tx, trust.Host, host, "")), func(c api.Credential) bool { return !reg.revoked(tx, c) }) {
			continue
		}
		if err := settings.Set(reg.Catalog.Log, tx, againTopic, againKey(token, host), kv.Encode(reg.hostKeys(tx, host))); err != nil {
			return err
		}
	}
	return nil
}

// listedFor returns the hosts that a token lists.
func listedFor(r kv.Reader, token trust.Fingerprint) (hosts []string) {
	for setting := range settings.Under(r, againTopic, againKey(token, ""), "") {
		hosts = append(hosts, strings.TrimPrefix(setting.Key, againKey(token, "")))
	}
	return hosts
}

// formerKeys returns the keys that a name had when c's token listed it. Their claims do not contest c, even at a site that has yet to hear of c.
func formerKeys(r kv.Reader, c api.Credential) (had []trust.Fingerprint, listed bool) {
	listing, listed := settings.Get(r, againTopic, againKey(c.Token, c.Name))
	listed = listed && kv.Unmarshal(listing.Value, &had) == nil
	return had, listed
}

// claimAgain is claim for a name that c's token lists.
func (reg Register) claimAgain(tx kv.Tx, c api.Credential) error {
	had, listed := formerKeys(tx, c)
	if !listed {
		return rpc.Errorf(rpc.Denied, "this token does not list host %s, as far as site %s has heard", c.Name, reg.Catalog.Site)
	}
	if slices.ContainsFunc(reg.hostKeys(tx, c.Name), func(key trust.Fingerprint) bool { return !slices.Contains(had, key) }) {
		return rpc.Errorf(rpc.Denied, "the name %[1]s has been used since this token was made, and it works once for each; an administrator can run: meshvault host add %[1]s", c.Name)
	}
	if kv.Format(tx) >= 7 && retention.IsRetired(tx, reg.Enrolment, c.Name) {
		return rpc.Errorf(rpc.Denied, "host %[1]s is retired; an administrator can run: meshvault host add %[1]s", c.Name)
	}
	return reg.addClaim(tx, c.Name, claim{Key: c.Key, Knew: reg.enrolments(tx, c.Name)})
}
