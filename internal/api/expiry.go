package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls that expire and keep snapshots. They take whole IDs, which Identify
// finds, so that a repeated call cannot come to mean another snapshot.
var (
	Identify = rpc.Method[IdentifyRequest, IDs]{
		Path: "/v1/expiry/identify", Allow: rpc.Operators,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
	Forget = rpc.Method[IDs, rpc.Empty]{
		Path: "/v1/expiry/forget", Allow: rpc.Admins,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	Undelete = rpc.Method[IDs, Kept]{
		Path: "/v1/expiry/undelete", Allow: rpc.Admins,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	Hold = rpc.Method[IDs, Kept]{
		Path: "/v1/expiry/hold", Allow: rpc.Admins,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	Unhold = rpc.Method[IDs, Unheld]{
		Path: "/v1/expiry/unhold", Allow: rpc.Admins,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	Trash = rpc.Method[SnapshotsRequest, TrashResponse]{
		Path: "/v1/expiry/trash", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
	}
)

// PreviewForget says what Forget would do, and is refused if that would be.
var PreviewForget = rpc.Method[IDs, ForgetPreview]{
	Path: "/v1/expiry/preview", Allow: rpc.Operators,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
}

// ForgetPreview is what Forget would do.
type ForgetPreview struct {
	// Snapshots would go to the trash. Those that are there already are left out.
	Snapshots []Brief `json:"snapshots"`
	// Emptied are the datasets, as host/dataset, that would have no snapshot left.
	Emptied []string `json:"emptied_datasets"`
}

// EmptyTrash ends one site's trash period for some expired snapshots. That period
// is the defence against a stolen administrator's profile, so the call takes a
// credential of the site's own nodes, which only the recovery kit can make.
var EmptyTrash = rpc.Method[IDs, EmptyTrashResponse]{
	Path: "/v1/expiry/empty", Allow: rpc.SiteNodes,
	Effect: rpc.ChangesSite, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
}

// EmptyTrashResponse says which of the snapshots the site has not released, and why.
type EmptyTrashResponse struct {
	Kept []Trashed
}

// MaxIDs bounds the snapshots that one call names.
const MaxIDs = 10_000

// IDs names snapshots.
type IDs struct {
	IDs []record.ID `json:"ids"`
	// Lives, unless empty, are their commits, undeletes and holds as Identify found them, or from format 7 on the last of those in each log.
	// Forget and Unhold are refused if there is a later one,
	// and EmptyTrash keeps that snapshot.
	Lives []record.Dot `json:"-" cbor:"Lives,omitempty"`
	// Reason says why they are held, and which holds Unhold removes.
	Reason string `json:"reason,omitempty" cbor:"Reason,omitzero" format:"6"`
}

// Kept says how far an undelete or a hold, which has taken effect at the site, can be relied on.
type Kept struct {
	// Alone says that no other site is known to have heard of it.
	Alone bool
	// Lost are the snapshots that came out of the trash, and that no member has the whole of.
	Lost []record.ID
	// Coming are the same, if a site's old machines or a retired site that is running have them. They are not among Lost.
	Coming []record.ID
	// Released are some snapshots of hosts that are now on hold, which every site had released, and which this one lacks.
	Released []record.ID `cbor:",omitzero"`
}

// Unheld names the snapshots on which the site knew of no hold for the reason.
type Unheld struct {
	NotHeld []record.ID
	// StillHeld have holds for other reasons, which are HeldFor.
	StillHeld []record.ID `cbor:",omitzero"`
	HeldFor   []string    `cbor:",omitzero"`
}

// IdentifyRequest holds IDs or unique prefixes of snapshots in any state:
// listed, still on their way, or in the trash.
type IdentifyRequest struct {
	Prefixes []string
}

// Brief is enough of a snapshot to recognise it by.
type Brief struct {
	ID      record.ID `json:"id"`
	Host    string    `json:"host"`
	Dataset string    `json:"dataset"`
	Origin  string    `json:"origin"`
	Time    time.Time `json:"time"`
	Bytes   uint64    `json:"bytes"`
}

// BriefOf describes a snapshot.
func BriefOf(id record.ID, s *record.Snapshot) Brief {
	return Brief{ID: id, Host: s.Host, Dataset: s.Dataset, Origin: s.Origin, Time: s.Time, Bytes: s.Bytes}
}

// TrashResponse is one page of the trash. Next is empty on the last.
type TrashResponse struct {
	Snapshots []Trashed
	Next      []byte
}

// Trashed is an expired snapshot that has not been freed.
type Trashed struct {
	Brief
	Tags []string `json:"tags"`
	// Released means that this site can no longer undelete it.
	Released bool `json:"released"`
	// LeftSeconds is the rest of this site's trash period.
	LeftSeconds float64 `json:"left_s"`
	// Obstacle is why this site has not released it.
	Obstacle string `json:"obstacle,omitempty"`
	// WaitingFor are the sites that keep it from being freed.
	WaitingFor []string `json:"waiting_for"`
	// Lives are as in IDs.
	Lives []record.Dot `json:"-" cbor:"Lives,omitempty"`
}

// Holdback is what one site keeps from being freed.
type Holdback struct {
	Site      string `json:"site"`
	Snapshots int    `json:"snapshots"`
	// Bytes is their logical size. Much of it may be shared with snapshots that stay.
	Bytes uint64 `json:"bytes"`
}
