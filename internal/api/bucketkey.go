package api

import (
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

// IssueBucketKey makes an S3 key for a host's buckets. Credentials lists it and Revoke ends it, under the role trust.BucketKey.
var IssueBucketKey = rpc.Method[BucketKeyRequest, BucketKeyResponse]{
	Path: "/v1/access/bucket-key", Allow: rpc.Admins | rpc.Hosts, MaxBytes: smallMessage,
	Effect: rpc.ChangesSite, ServedBy: rpc.Members, Audit: rpc.HandlerEntry,
}

// BucketKeyRequest asks for a key. Repeating it with the same nonce gives the same key.
type BucketKeyRequest struct {
	Host  string
	Nonce trust.AccessKeyNonce `cbor:"Nonce" json:"-"`
}

// BucketKeyResponse is a key, and the sites at which it can be used.
type BucketKeyResponse struct {
	AccessKey trust.AccessKey
	SecretKey string
	Sites     []SiteNodes
}
