package access

import (
	"fmt"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

// credentialsTopic has up to three kinds of row for a credential. Each is an api.Credential,
// and none replaces another kind, so a renewal cannot undo what the issue recorded.
//
//	role/name/key               its entry, written where it was issued
//	role/name/key/signer        the last certificate that this node has signed for it
//	role/name/key/signer/time   one that it showed at a site that lacked the entry
const credentialsTopic = "access/1/credentials"

func prefixOf(role trust.Role, name string) string {
	switch {
	case role == "":
		return ""
	case name == "":
		return string(role) + "/"
	}
	return string(role) + "/" + name + "/"
}

func keyOf(c api.Credential) string          { return prefixOf(c.Role, c.Name) + string(c.Key) }
func certificateKey(c api.Credential) string { return keyOf(c) + "/" + string(c.Issuer) }
func shownKey(c api.Credential) string       { return fmt.Sprint(certificateKey(c), "/", c.Issued.Unix()) }
func byIssue(a, b api.Credential) int        { return a.Issued.Compare(b.Issued) }

// rows yields the rows whose keys start with prefix and sort after the given one.
func (reg Register) rows(r kv.Reader, prefix, after string) iter.Seq2[string, api.Credential] {
	return func(yield func(string, api.Credential) bool) {
		for setting := range settings.Under(r, credentialsTopic, prefix, after) {
			var c api.Credential
			if kv.Unmarshal(setting.Value, &c) == nil && !yield(setting.Key, c) {
				return
			}
		}
	}
}

// history is the rows of one credential.
type history struct {
	entry        *api.Credential
	certificates []api.Credential
}

// record returns the credential as it was issued, with the signer and the expiry of its last certificate.
func (h history) record() api.Credential {
	if len(h.certificates) == 0 || h.entry != nil && h.entry.Role == trust.BucketKey {
		return *h.entry
	}
	c, last := slices.MinFunc(h.certificates, byIssue), slices.MaxFunc(h.certificates, byIssue)
	if h.entry != nil {
		c = *h.entry
	}
	c.Issuer, c.Expires = last.Issuer, last.Expires
	return c
}

// Credentials yields the records of a role and name, in order, after the one
// with the given cursor. An empty role, name or cursor matches all.
func (reg Register) Credentials(r kv.Reader, role trust.Role, name, cursor string) iter.Seq[api.Credential] {
	if cursor != "" {
		cursor += "0" // It sorts after the slash of that credential's other rows.
	}
	return func(yield func(api.Credential) bool) {
		var h history
		var of string
		for key, c := range reg.rows(r, prefixOf(role, name), cursor) {
			if keyOf(c) != of {
				if of != "" && !yield(h.record()) {
					return
				}
				h, of = history{}, keyOf(c)
			}
			if key == of {
				h.entry = &c
			} else {
				h.certificates = append(h.certificates, c)
			}
		}
		if of != "" {
			yield(h.record())
		}
	}
}

// lookup returns the entry that has the same role, name and key as c.
func (reg Register) lookup(r kv.Reader, c api.Credential) (api.Credential, bool) {
	var found api.Credential
	setting, ok := settings.Get(r, credentialsTopic, keyOf(c))
	return found, ok && kv.Unmarshal(setting.Value, &found) == nil
}

func (reg Register) entered(r kv.Reader, c api.Credential) bool {
	_, ok := settings.Get(r, credentialsTopic, keyOf(c))
	return ok
}

func (reg Register) store(tx kv.Tx, key string, c api.Credential) error {
	return settings.Set(reg.Catalog.Log, tx, credentialsTopic, key, kv.Encode(c))
}

// storeCertificate records c as later than every certificate of its credential that the site knows.
func (reg Register) storeCertificate(tx kv.Tx, c api.Credential) error {
	for _, earlier := range reg.rows(tx, keyOf(c)+"/", "") {
		if !c.Issued.After(earlier.Issued) {
			c.Issued = earlier.Issued.Add(1)
		}
	}
	return reg.store(tx, certificateKey(c), c)
}

// accountsFor reports whether the register has the entry of a host, or else a certificate of it by the same node.
func (reg Register) accountsFor(r kv.Reader, shown api.Credential) bool {
	return reg.entered(r, shown) || slices.Contains(reg.vouchers(r, shown), shown.Issuer)
}

func (reg Register) storeShown(tx kv.Tx, shown api.Credential) error {
	if reg.accountsFor(tx, shown) {
		return nil
	}
	return reg.store(tx, shownKey(shown), shown)
}

// vouchers returns the nodes that have signed a host of whose issue the register knows nothing.
// It has only their word for that host, which the thief of any of them may have made up.
func (reg Register) vouchers(r kv.Reader, c api.Credential) (nodes []trust.Fingerprint) {
	if c.Role != trust.Host || reg.entered(r, c) {
		return nil
	}
	for _, certificate := range reg.rows(r, keyOf(c)+"/", "") {
		nodes = append(nodes, certificate.Issuer)
	}
	return nodes
}

// credentialOf returns what a certificate says.
func credentialOf(id trust.Identity) api.Credential {
	return api.Credential{Role: id.Role, Name: id.Name, Key: id.Key, Site: id.Site, Issuer: id.Issuer, Issued: id.Issued, Expires: id.Expires, Token: id.Token}
}

// recordOf returns the record of a verified certificate, and whether the register has
// its entry. The certificate is what counts, since the register may not have arrived yet.
func (reg Register) recordOf(r kv.Reader, shown api.Credential) (api.Credential, bool) {
	c, entered := reg.lookup(r, shown)
	if !entered {
		return shown, false
	}
	c.Issuer, c.Expires = shown.Issuer, shown.Expires
	return c, true
}
