package rpc

import "errors"

// Rules are what a Method says of itself to the checks that every call of a host or an operator passes.
// The fields are Method's. Only a method that nodes alone call may leave Effect, ServedBy and Audit unset.
type Rules struct {
	Allow    Access
	Effect   Effect
	ServedBy ServedBy
	Audit    Audit

	Scoped, AdmitsAlone, Rescues bool
}

// Effect says what a call changes, and how far that reaches.
type Effect uint8

// The effects, from the least to the widest.
const (
	// Reads changes nothing.
	Reads Effect = iota + 1
	// Adds leaves something that undoes no other call, such as a pin, so it may take effect late.
	Adds
	// ChangesSite changes only the site that serves it, or that site's credentials.
	ChangesSite
	// ChangesBackups changes snapshots, buckets or their retention at every site, which any site's administrator may do.
	ChangesBackups
	// ChangesMesh changes anything else beyond the site, and so takes the mesh's administrator or the recovery kit.
	ChangesMesh
)

// ServedBy says which nodes serve a call.
type ServedBy uint8

// Each includes those before it.
const (
	// Members are the present machines of a site that does not know of its own retirement.
	Members ServedBy = iota + 1
	// RetiredSites also serve what reads data, keeps it or hands it over.
	RetiredSites
	// OldMachines of a rebuilt site also serve what is about themselves, and what reads a snapshot by its ID.
	OldMachines
)

// Audit says what the audit log gets of a call.
type Audit uint8

// The kinds of entry.
const (
	NoEntry Audit = iota + 1
	// RequestEntry has the whole request, and is written before the handler runs.
	RequestEntry
	// LateEntry is a RequestEntry of a call that has to succeed before the site can write anything.
	LateEntry
	// JointEntry is written by the handler, in one step with its change. An administrator's failed call gets a RequestEntry.
	JointEntry
	// HandlerEntry is left to the handler altogether.
	HandlerEntry
	// DescribedEntry is what the request says of itself, as an api.Audited.
	DescribedEntry
	// ReadEntry names the snapshot of which the reply has a part.
	ReadEntry
	// SearchEntry stands for all calls of one search.
	SearchEntry
	// NamesEntry is a ReadEntry for each snapshot whose damaged files the reply names.
	NamesEntry
)

// Rules returns what the method says of itself.
func (m Method[Req, Resp]) Rules() Rules {
	return Rules{
		Allow: m.Allow, Effect: m.Effect, ServedBy: m.ServedBy, Audit: m.Audit,
		Scoped: m.Scoped, AdmitsAlone: m.AdmitsAlone, Rescues: m.Rescues,
	}
}

// AmongNodes reports whether the call is part of the nodes' own work, and not one that the recovery kit makes as a node.
func (r Rules) AmongNodes() bool { return r == Rules{Allow: r.Allow & (SiteNodes | MeshNodes)} }

// Check says why the rules are incomplete, or give more than a caller's role does.
func (r Rules) Check() error {
	switch {
	case r.Effect == 0 || r.ServedBy == 0 || r.Audit == 0:
		return errors.New("it must state its Effect, ServedBy and Audit")
	case r.Effect == ChangesMesh && r.Allow&^(MeshAdmins|SiteNodes) != 0:
		return errors.New("only the mesh's administrators and the recovery kit may change the mesh")
	case r.Effect == ChangesMesh && r.ServedBy != Members:
		return errors.New("only members may change the mesh")
	case r.Effect >= ChangesSite && (r.Allow&(Viewers|Restorers) != 0 || r.Scoped):
		return errors.New("viewers and restorers may change nothing")
	case r.Effect >= ChangesSite && r.Audit == NoEntry:
		return errors.New("a change needs an entry in the audit log")
	}
	return nil
}
