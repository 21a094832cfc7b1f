package trust

import (
	"strings"

	"github.com/meshvault/meshvault/internal/glob"
)

// scopedPrefix comes before the role in the certificate of an operator with a scope.
// A release that knows no scopes refuses that as an unknown role, where it would ignore one more field.
const scopedPrefix = "scoped-"

// Listed is the Scope of a token that enrols only the revoked hosts that the register lists for it. As a pattern it matches no name.
const Listed = "/revoked"

// MayHaveScope reports whether an operator of the role can be confined to some hosts.
func (r Role) MayHaveScope() bool { return r == Viewer || r == Restorer }

// Scoped reports whether the holder is an operator who is confined to some hosts.
func (id Identity) Scoped() bool { return id.Scope != "" && id.Role.MayHaveScope() }

// Sees reports whether the holder may learn anything of a host. Every call and page that shows hosts goes by it.
func (id Identity) Sees(host string) bool {
	switch {
	case id.Role == Host:
		return host == id.Name
	case id.Scoped():
		return id.InScope(host)
	}
	return true
}

// InScope reports whether one of the patterns of Scope matches a host.
func (id Identity) InScope(host string) bool {
	for pattern := range strings.FieldsSeq(id.Scope) {
		if glob.Match(pattern, host) {
			return true
		}
	}
	return false
}

// unit returns the role as a certificate has it.
func (id Identity) unit() string {
	if id.Scoped() {
		return scopedPrefix + string(id.Role)
	}
	return string(id.Role)
}
