package s3

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

const maxDeletes = 1000

var deleteSchema = schema{root: "Delete", names: "Quiet Object Object/Key Object/VersionId Object/ETag", elements: 2 + 4*maxDeletes, bytes: 7 << 20}

// markerID returns the ID of the delete marker that a delete has added or removed, if any.
func markerID(edit bucket.Edit) string {
	if v := cmp.Or(edit.Add, edit.Remove); v != nil && v.DeleteMarker {
		return v.PublicID()
	}
	return ""
}

func deleteObject(r *request) error {
	edit, err := r.apply(bucket.Delete{Key: r.key, VersionID: r.versionID, IfMatch: bucket.ETags(r.header.Get("if-match"))})
	if err != nil {
		return err
	}
	marker := markerID(edit)
	if marker != "" {
		r.set("x-amz-delete-marker", "true")
	}
	r.set("x-amz-version-id", cmp.Or(r.versionID, marker))
	r.conn.status = http.StatusNoContent
	return nil
}

func deleteObjects(r *request) error {
	var document struct {
		Quiet  bool
		Object []struct {
			Key       string
			VersionID string `xml:"VersionId"`
			ETag      bucket.ETags
		}
	}
	if err := r.readXML(deleteSchema, &document); err != nil {
		return err
	}
	if len(document.Object) == 0 || len(document.Object) > maxDeletes {
		return s3err.MalformedXML.Withf("A request deletes from 1 to %d objects.", maxDeletes)
	}
	changes := make([]bucket.Change, len(document.Object))
	for i, o := range document.Object {
		if err := cmp.Or(bucket.CheckKey(o.Key), bucket.CheckVersionID(cmp.Or(o.VersionID, bucket.NullID))); err != nil {
			return err
		}
		changes[i] = bucket.Delete{Key: o.Key, VersionID: o.VersionID, IfMatch: o.ETag}
	}
	results, err := r.store.Apply(r.ctx, r.bucket, changes...)
	if err != nil {
		return err
	}
	type outcome struct {
		Key           text
		VersionID     string `xml:"VersionId,omitempty"`
		DeleteMarker  bool   `xml:",omitempty"`
		MarkerID      string `xml:"DeleteMarkerVersionId,omitempty"`
		Code, Message string `xml:",omitempty"`
	}
	var answer struct{ Deleted, Error []outcome }
	for i, result := range results {
		o := outcome{Key: text(document.Object[i].Key), VersionID: document.Object[i].VersionID}
		switch refusal, refused := errors.AsType[*s3err.Error](result.Err); {
		case refused && refusal.Status < http.StatusInternalServerError:
			o.Code, o.Message = refusal.Code, refusal.Message
			answer.Error = append(answer.Error, o)
		case result.Err != nil: // Clients retry only if the whole request fails.
			return result.Err
		case !document.Quiet:
			o.MarkerID = markerID(result.Edit)
			o.DeleteMarker = o.MarkerID != ""
			answer.Deleted = append(answer.Deleted, o)
		}
	}
	return r.sendXML("DeleteResult", answer)
}
