package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

// The calls that grant and end access. Each takes effect at the site that is
// asked, at once, and at the others when the catalog reaches them.
var (
	// Issue is for administrators, and for tokens, which may ask only for a host
	// that the site has never heard of, or that they list as revoked.
	Issue = rpc.Method[IssueRequest, IssueResponse]{
		Path: "/v1/access/issue", Allow: rpc.Admins | rpc.Tokens, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.Members, Audit: rpc.JointEntry,
	}
	// EnterNode registers a node that the recovery kit has made, so that it can be revoked before it has run.
	EnterNode = rpc.Method[EnterNodeRequest, rpc.Empty]{
		Path: "/v1/access/node", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry, Rescues: true,
	}
	// Extend renews the calling host's own credential, for the same key.
	Extend = rpc.Method[ExtendRequest, IssueResponse]{
		Path: "/v1/access/extend", Allow: rpc.Hosts, MaxBytes: smallMessage,
		Effect: rpc.Adds, ServedBy: rpc.RetiredSites, Audit: rpc.HandlerEntry,
	}
	Revoke = rpc.Method[RevokeRequest, RevokeResponse]{
		Path: "/v1/access/revoke", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.Members, Audit: rpc.JointEntry,
	}
	Credentials = rpc.Method[CredentialsRequest, CredentialsResponse]{
		Path: "/v1/access/list", Allow: rpc.Operators, MaxBytes: smallMessage, Reserve: 1 << 20,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
	Audit = rpc.Method[AuditRequest, AuditResponse]{
		Path: "/v1/audit/list", Allow: rpc.Operators, MaxBytes: smallMessage, Reserve: 2 << 20,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
)

// A host renews its credential once it is HostRenewal old, so one that backs up
// even twice a year never sees it expire.
const (
	HostLifetime = 365 * 24 * time.Hour
	HostRenewal  = 30 * 24 * time.Hour
)

// AgainLifetime is the longest that a token lasts which enrols hosts again, and so opens their backups.
const AgainLifetime = 24 * time.Hour

// IssueRequest asks for a credential. Repeating it with the same key is harmless.
type IssueRequest struct {
	Role trust.Role
	Name string
	// Scope is as in trust.Identity.
	Scope string
	// Again asks for a token that enrols, once each, the revoked hosts that Scope matches now, and no others.
	Again bool `json:",omitempty" cbor:",omitzero"`
	// Lifetime is ignored for a host.
	Lifetime  time.Duration
	PublicKey []byte `cbor:"PublicKey" json:"-"`
	// Now is the caller's time. A node whose clock is far behind it issues nothing.
	Now time.Time `cbor:"Now" json:"-"`
}

// EnterNodeRequest shows a node's certificates.
type EnterNodeRequest struct {
	Name  string
	Chain trust.Chain `cbor:"Chain" json:"-"`
}

// ExtendRequest repeats the key of the connection, which the site checks.
type ExtendRequest struct {
	PublicKey []byte
}

// IssueResponse is a credential, and the sites at which it can be used.
type IssueResponse struct {
	Chain trust.Chain
	Sites []SiteNodes
	// Others counts the holder's other credentials that are still valid.
	Others int
	// Hosts are those that a token may enrol again.
	Hosts []string `cbor:",omitzero"`
}

// SiteNodes says where a site can be reached.
type SiteNodes struct {
	Name  string
	Nodes []string
	// Retired says that the site has left the mesh. It is then named without nodes.
	Retired bool `cbor:",omitempty"`
}

// Credential is the mesh's record of a credential.
type Credential struct {
	Role trust.Role        `json:"role"`
	Name string            `json:"name"`
	Key  trust.Fingerprint `json:"key"`
	// Site issued it first, and Issuer is the node's authority that signed it last.
	Site    string            `json:"site"`
	Issuer  trust.Fingerprint `json:"issuer,omitempty"`
	Issued  time.Time         `json:"issued"`
	Expires time.Time         `json:"expires"`
	Scope   string            `json:"scope,omitempty"`
	// Token is the key of the token that enrolled this host, if one did.
	Token trust.Fingerprint `json:"token,omitempty"`
	// IssuedBy is who asked for it, unless the recovery kit made it. It is looked up when the record is read.
	IssuedBy *Issuer `json:"issued_by,omitempty"`
	// First means that the issuing site knew of no other credential by this name. It counts only for a host that has made no claim on its name.
	First bool `json:"-" cbor:"First"`
	// State is worked out when the record is read.
	State CredentialState `json:"state"`
}

// Issuer is the administrator or token that had a credential issued.
type Issuer struct {
	Who string            `json:"who"`
	Key trust.Fingerprint `json:"key"`
	// Signer is the authority that had signed the issuer's own credential, if that is known.
	Signer trust.Fingerprint `json:"signer,omitempty"`
}

// CredentialState says whether a credential is accepted, or why not.
type CredentialState string

// The states of a credential.
const (
	CredentialValid   CredentialState = "valid"
	CredentialExpired CredentialState = "expired"
	CredentialRevoked CredentialState = "revoked"
	// CredentialContested is that of a host that a token enrolled while, at a
	// site that was cut off, another key or an administrator's backup was given the same name.
	CredentialContested CredentialState = "contested"
)

// RevokeRequest ends, for good, the credential with Key, or else every one that
// the site knows by Role and Name. Revoking a node also ends all that it signed,
// and revoking an administrator the operators and tokens that they issued, directly or not.
type RevokeRequest struct {
	Role trust.Role        `json:",omitempty"`
	Name string            `json:",omitempty"`
	Key  trust.Fingerprint `json:",omitempty"`
	// Enrolled also revokes the hosts that an administrator or token has enrolled, directly or not.
	Enrolled bool `json:",omitempty"`
	// Only keeps all that the holder has issued.
	Only bool `json:",omitempty"`
	// Notice, if the request revokes its node, is kept for the hosts.
	Notice *trust.Notice `json:"-" cbor:",omitzero"`
}

// RevokeResponse lists what is now revoked.
type RevokeResponse struct {
	Revoked []Credential
	// Kept counts the valid credentials that they have issued and that stay so.
	Kept int
	// Noticed says that the request's Notice is kept.
	Noticed bool `cbor:",omitzero"`
}

// CredentialsRequest asks for a page of credentials, by role and name.
type CredentialsRequest struct {
	// Role narrows the list unless it is empty, and with it, Name.
	Role trust.Role
	Name string
	// After is empty, or the Next of the page before.
	After string
}

// CredentialsResponse is one page. Next is empty on the last.
type CredentialsResponse struct {
	Credentials []Credential
	Next        string
}

// AuditEntry is one line of the audit log.
type AuditEntry struct {
	// Time is by the clock of Site, where it happened.
	Time time.Time `json:"time"`
	Site string    `json:"site"`
	// Who is the caller's role and name, and Key its credential.
	Who    string            `json:"who"`
	Key    trust.Fingerprint `json:"key"`
	Action string            `json:"action"`
	Detail string            `json:"detail"`
	// SealedPath is the file that was downloaded, or the terms of a search, as the log stores it. A reader who may see it gets it in Detail.
	SealedPath []byte `json:"-" cbor:"SealedPath,omitempty"`
	// Command is what the caller says that a read was for, such as restore or find.
	Command string `json:"command,omitempty"`
	// Error is set on an entry that says that an attempt failed.
	Error string `json:"error,omitempty"`
}

// AuditRequest asks for a page of the audit log, newest first.
type AuditRequest struct {
	// Hosts chooses the log of what hosts and tokens did, which is kept apart so
	// that they can't crowd out what operators did.
	Hosts bool
	// Log, unless empty, chooses one of the other logs that are kept apart.
	Log AuditLog `cbor:",omitzero"`
	// After is empty, or the Next of the page before.
	After []byte
}

// AuditLog is the catalog's topic for one kind of entry.
type AuditLog string

// The logs of calls that were not allowed, and of what policies have expired.
const (
	RefusalsLog AuditLog = "audit/1/refused"
	PoliciesLog AuditLog = "audit/1/policies"
)

// AuditResponse is one page. Next is empty on the last.
type AuditResponse struct {
	Entries []AuditEntry
	Next    []byte
}
