package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Calls about a bucket's restore points. A host may make the first two for its own buckets.
var (
	BucketPoints = rpc.Method[BucketPointsRequest, BucketPointsResponse]{
		Path: "/v1/buckets/points", Allow: rpc.Operators | rpc.Hosts, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
	}
	// OpenBucketPoint shows a restore point as a read-only bucket, at the site that answers.
	OpenBucketPoint = rpc.Method[OpenBucketPointRequest, OpenedBucketPoint]{
		Path: "/v1/buckets/open", Allow: rpc.Admins | rpc.Hosts, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.RetiredSites, Audit: rpc.DescribedEntry,
	}
	// MakeBucketPoint makes a restore point of what the site shows now.
	MakeBucketPoint = rpc.Method[NamedBucket, rpc.Empty]{
		Path: "/v1/buckets/make-point", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesBackups, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry,
	}
	// RevertBucket makes a bucket show what one of its restore points does.
	RevertBucket = rpc.Method[RevertBucketRequest, RevertedBucket]{
		Path: "/v1/buckets/revert", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	// AcceptBucketLoss lets a bucket go on without the parts of its list of keys that no site has.
	AcceptBucketLoss = rpc.Method[NamedBucket, BucketLoss]{
		Path: "/v1/buckets/accept-loss", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	// DismissClashes leaves the restore points of a bucket's clashes to the retention policies, and returns them.
	DismissClashes = rpc.Method[NamedBucket, IDs]{
		Path: "/v1/buckets/dismiss", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	ShareBucket = rpc.Method[ShareBucketRequest, rpc.Empty]{
		Path: "/v1/buckets/share", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
)

// NamedBucket names one bucket.
type NamedBucket struct {
	Host string `json:"host"`
	Name string `json:"name"`
}

// BucketPointsRequest asks for a page of the restore points that a site lists, oldest first.
type BucketPointsRequest struct {
	Bucket NamedBucket
	// After is the Next of the page before.
	After []byte
}

// BucketPointsResponse is a page of restore points. Next is empty in the last.
type BucketPointsResponse struct {
	Points []BucketPoint
	Next   []byte
}

// BucketPoint is a restore point.
type BucketPoint struct {
	ID record.ID `json:"id"`
	// Time and Origin say when and at which site the bucket reached that state.
	Time   time.Time `json:"time"`
	Origin string    `json:"origin"`
	// Clash marks one side of a clash that has not been dismissed.
	Clash   bool  `json:"clash"`
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
	// Removed counts the overwritten and deleted versions that it also has.
	Removed int64 `json:"removed"`
	// Damaged means that no site has all of it. Its other objects can still be read.
	Damaged bool `json:"damaged,omitempty" cbor:"damaged,omitzero"`
}

// OpenBucketPointRequest names a restore point by the first digits of its ID.
type OpenBucketPointRequest struct {
	Point string `json:"point"`
	As    string `json:"as"`
	// Removed also shows its overwritten and deleted versions.
	Removed bool `json:"removed"`
	// Before, unless it is zero, implies Removed, and leaves out the versions that were written since.
	Before time.Time `json:"before,omitzero"`
}

// OpenedBucketPoint says where a restore point is shown.
type OpenedBucketPoint struct {
	ID   record.ID `json:"id"`
	Host string    `json:"host"`
	Name string    `json:"name"`
	Site string    `json:"site"`
}

// RevertBucketRequest names a restore point by the first digits of its ID.
type RevertBucketRequest struct {
	Point string `json:"point"`
}

// RevertedBucket says what RevertBucket has done.
type RevertedBucket struct {
	ID     record.ID   `json:"id"`
	Bucket NamedBucket `json:"bucket"`
	// Changed counts the keys that were written or deleted.
	Changed uint64 `json:"changed"`
	// Unheard are the sites that did not answer, and so may have writes that were not reverted.
	Unheard []string `json:"unheard,omitempty" cbor:"unheard,omitzero"`
}

// ShareBucketRequest says whether several sites write a bucket as a matter of course, so that its clashes are not reported.
type ShareBucketRequest struct {
	Bucket NamedBucket `json:"bucket"`
	Shared bool        `json:"shared"`
}

// BucketLoss counts a bucket's objects around AcceptBucketLoss.
type BucketLoss struct {
	ObjectsBefore int64 `json:"objects_before"`
	Objects       int64 `json:"objects"`
}
