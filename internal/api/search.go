package api

import (
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Search has a node look for files by name. It reads only where each snapshot differs from the one before it in the request.
var Search = rpc.Method[SearchRequest, SearchResponse]{
	Path: "/v1/snapshots/search", Allow: rpc.Admins | rpc.Restorers,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.SearchEntry, Scoped: true,
}

// MaxSearched bounds the snapshots of one Search.
const MaxSearched = 1000

// SearchRequest has the patterns of `find`.
type SearchRequest struct {
	Patterns   [][]byte
	IgnoreCase bool
	// Snapshots may be in the trash.
	Snapshots []record.ID
}

// SearchResponse has a result for each of the first snapshots: for at least one, and for all unless it is full.
type SearchResponse struct {
	Results []Searched
}

// Searched is what one snapshot has.
type Searched struct {
	Matches []Found `cbor:",omitzero"`
	// Problem, unless empty, says why the node has not searched it. With a Root, the caller may still read it itself.
	Problem string     `cbor:",omitzero"`
	Root    chunk.Name `cbor:",omitzero"`
	// Partial means that its backup could not read everything.
	Partial bool `cbor:",omitzero"`
}

// Found is what `find` shows of an entry. Its texts are bytes, as file names are.
type Found struct {
	Path                              []byte
	Type                              manifest.Type
	Mode, UID, GID                    uint32
	Size                              uint64
	Seconds                           int64
	Nanoseconds                       uint32
	User, Group, Target, Via, Omitted []byte `cbor:",omitzero"`
	Changed, Displaced, Carried       bool   `cbor:",omitzero"`
	// LastRead, in seconds and nanoseconds, and WhyCarried go with Carried.
	LastRead   [2]int64 `cbor:",omitzero"`
	WhyCarried []byte   `cbor:",omitzero"`
}

// FoundOf describes the entry at a path.
func FoundOf(path string, e *manifest.Entry) Found {
	raw := func(s string) []byte { return append([]byte(nil), s...) }
	f := Found{
		Path: raw(path), Type: e.Type, Mode: e.Mode, UID: e.UID, GID: e.GID, Size: e.Size, Seconds: e.ModTime.Sec, Nanoseconds: e.ModTime.Nsec,
		User: raw(e.User), Group: raw(e.Group), Target: raw(e.Target), Via: raw(e.Via), Omitted: raw(e.Omitted), Changed: e.Changed, Displaced: e.Displaced,
	}
	if c := e.Carried; c != nil {
		f.Carried, f.LastRead, f.WhyCarried = true, [2]int64{c.LastRead.Sec, int64(c.LastRead.Nsec)}, raw(c.Why)
	}
	return f
}

// Entry returns the entry, without its name, content and attributes.
func (f *Found) Entry() *manifest.Entry {
	e := &manifest.Entry{
		Type: min(f.Type, manifest.Socket), Mode: f.Mode, UID: f.UID, GID: f.GID, ModTime: manifest.Time{Sec: f.Seconds, Nsec: f.Nanoseconds},
		User: string(f.User), Group: string(f.Group), Target: string(f.Target), Via: string(f.Via), Omitted: string(f.Omitted), Changed: f.Changed, Displaced: f.Displaced,
	}
	if e.Size = f.Size; f.Carried {
		e.Carried = &manifest.Carry{LastRead: manifest.Time{Sec: f.LastRead[0], Nsec: uint32(f.LastRead[1])}, Why: string(f.WhyCarried)}
	}
	return e
}

// Bytes returns about how much room it takes in a reply.
func (f *Found) Bytes() int {
	return 128 + len(f.Path) + len(f.User) + len(f.Group) + len(f.Target) + len(f.Via) + len(f.Omitted) + len(f.WhyCarried)
}
