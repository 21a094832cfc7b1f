package api

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// ListBuckets describes the buckets that the site shows, by host and name. A host sees only its own.
var ListBuckets = rpc.Method[BucketsRequest, BucketsResponse]{
	Path: "/v1/buckets/list", Allow: rpc.Operators | rpc.Hosts, MaxBytes: smallMessage, Reserve: 4 << 20,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
}

// BucketsRequest asks for a page of one host's buckets, or of all.
type BucketsRequest struct {
	Host string
	// After is empty, or the Next of the page before.
	After string `cbor:",omitzero"`
	// Deleted asks instead for the deleted buckets that still have restore points.
	Deleted bool `cbor:",omitzero"`
}

// BucketsResponse is one page. Next is empty on the last.
type BucketsResponse struct {
	Buckets []Bucket
	Next    string
}

// Bucket is a bucket as one site shows it.
type Bucket struct {
	Host string `json:"host"`
	Name string `json:"name"`
	BucketFigures
	// Changed is about when it last changed.
	Changed time.Time `json:"changed,omitzero"`
	// ReadOnly means that it is a restore point which was opened at this site.
	ReadOnly bool `json:"read_only,omitempty"`
	// KeptAt, if this site does not show the bucket, are the sites that serve it.
	KeptAt []string `json:"kept_at,omitempty" cbor:"kept_at,omitzero"`
	// Lost says of such a bucket that no member has it.
	Lost bool `json:"lost,omitempty" cbor:"lost,omitzero"`
	// Awaited has, for each of its newest seals whose writes the site lacks, the members that list it. Only the report uses it.
	Awaited [][]string `json:"-" cbor:"-"`
	// MissingAt is the site's own name if it has none of the objects, or lacks data of those that it shows. Only the report uses it.
	MissingAt string `json:"-" cbor:"-"`
}

// BucketFigures describe one bucket, or several together.
type BucketFigures struct {
	// Objects and Bytes include old versions.
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
	Clashes int   `json:"clashes"`
	Behind  Lags  `json:"behind"`
}

// BucketTotals sums up a site's buckets. Behind has the worst for each site.
type BucketTotals struct {
	Count int `json:"count"`
	// Listed counts their seals and restore points, and Expired those that have yet to be freed.
	Listed  int64 `json:"listed_snapshots"`
	Expired int64 `json:"expired_snapshots"`
	BucketFigures
}

// Lags has, for each other site, the age in seconds of the oldest write that this site shows and that one does not, or zero.
type Lags map[string]float64

// String names the sites that are behind, as in "santos 2m5s".
func (l Lags) String() string {
	var behind []string
	for _, site := range slices.Sorted(maps.Keys(l)) {
		if l[site] > 0 {
			behind = append(behind, fmt.Sprint(site, " ", time.Duration(max(l[site], 1))*time.Second))
		}
	}
	return strings.Join(behind, ", ")
}
