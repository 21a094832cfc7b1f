package s3

import (
	"errors"
	"net/http"
	"strings"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

func (r *request) info() (bucket.Info, error) {
	return read(r, func(s bucket.State) (bucket.Info, error) { return s.Info(), nil })
}

func listBuckets(r *request) error {
	limit, err := r.number("max-buckets", bucket.MaxBuckets, bucket.MaxBuckets)
	if err != nil || limit == 0 {
		return s3err.InvalidArgument.Withf("max-buckets must be a positive number.")
	}
	owned, err := r.store.Buckets(r.ctx, r.bucket.Owner)
	if err != nil {
		return err
	}
	type entry struct{ Name, CreationDate string }
	answer := struct {
		Owner             *xmlOwner
		Buckets           struct{ Bucket []entry }
		Prefix            text   `xml:",omitempty"`
		ContinuationToken string `xml:",omitempty"`
	}{Owner: r.owner(), Prefix: text(r.query.Get("prefix"))}
	var entries []entry
	for _, b := range owned {
		if b.Name <= r.query.Get("continuation-token") || !strings.HasPrefix(b.Name, r.query.Get("prefix")) {
			continue
		}
		if len(entries) == limit {
			answer.ContinuationToken = entries[limit-1].Name
			break
		}
		entries = append(entries, entry{b.Name, xmlTime(b.Created)})
	}
	answer.Buckets.Bucket = entries
	return r.sendXML("ListAllMyBucketsResult", answer)
}

func createBucket(r *request) error {
	var document struct{ LocationConstraint string }
	s := smallSchema("CreateBucketConfiguration", "LocationConstraint")
	s.optional = true
	if err := r.readXML(s, &document); err != nil {
		return err
	}
	// Clients repeat the region that they were set up with.
	if place := document.LocationConstraint; place != "" && place != Region && place != r.region {
		return s3err.InvalidLocationConstraint
	}
	var settings bucket.Settings
	if r.headerIs("x-amz-bucket-object-lock-enabled", "true") {
		settings = bucket.Settings{Versioning: bucket.Enabled, Locking: true}
	}
	r.set("Location", "/"+r.bucket.Name)
	err := r.store.Create(r.ctx, r.bucket, settings)
	if errors.Is(err, s3err.BucketAlreadyOwnedByYou) {
		// In this region S3 lets an owner create a bucket again. That must not promise a lock or writes that the bucket does not give.
		if info, err := r.info(); err != nil || !info.ReadOnly && (info.Locking || !settings.Locking) {
			return err
		}
	}
	return err
}

func headBucket(r *request) error {
	r.set("x-amz-bucket-region", Region)
	_, err := r.info()
	return err
}

func deleteBucket(r *request) error {
	r.conn.status = http.StatusNoContent
	_, err := r.apply(bucket.RemoveBucket{})
	return err
}

func getBucketLocation(r *request) error {
	if _, err := r.info(); err != nil {
		return err
	}
	return r.sendXML("LocationConstraint", "") // This is how S3 spells us-east-1.
}

type xmlVersioning struct {
	Status    bucket.Versioning `xml:",omitempty"`
	MfaDelete string            `xml:",omitempty"`
}

func getBucketVersioning(r *request) error {
	info, err := r.info()
	if err != nil {
		return err
	}
	return r.sendXML("VersioningConfiguration", xmlVersioning{Status: info.Versioning})
}

func putBucketVersioning(r *request) error {
	var document xmlVersioning
	switch err := r.readXML(smallSchema("VersioningConfiguration", "Status MfaDelete"), &document); {
	case err != nil:
		return err
	case document.MfaDelete != "" && document.MfaDelete != "Disabled":
		return s3err.NotImplemented.Withf("MFA delete is not supported.")
	case document.Status != bucket.Enabled && document.Status != bucket.Suspended:
		return s3err.MalformedXML
	}
	_, err := r.apply(bucket.SetVersioning{Versioning: document.Status})
	return err
}
