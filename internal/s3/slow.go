package s3

import (
	"cmp"
	"io"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// applySlow is apply for a change that names old bytes, which the store may take minutes to check.
// Like Amazon, it meanwhile begins the answer and sends spaces, so that the client waits. An error then breaks the connection.
func (r *request) applySlow(change bucket.Change) (bucket.Edit, error) {
	done := make(chan struct{})
	var filling sync.WaitGroup
	defer filling.Wait()
	defer close(done)
	filling.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(r.keepAlive):
			}
			if r.beginXML() != nil {
				return
			}
			if _, err := io.WriteString(r.conn, " "); err != nil || r.conn.control.Flush() != nil {
				return
			}
		}
	})
	return r.apply(change)
}

// planID chooses the ID of a change's version beforehand, since a slow answer has to name it before the change is made.
func (r *request) planID(change bucket.Change) string {
	// It is for the change itself to fail.
	id, _ := read(r, func(s bucket.State) (string, error) { return bucket.PlanID(s, change) })
	return id
}

// addSlow is applySlow for a change that makes a version. The answer names that version, or fails.
func (r *request) addSlow(change bucket.Change, plannedID string) (*bucket.Version, error) {
	r.set("x-amz-version-id", plannedID)
	edit, err := r.applySlow(change)
	if err != nil {
		return nil, err
	}
	v := cmp.Or(edit.Add, edit.Repeated)
	if r.conn.started && v.PublicID() != cmp.Or(plannedID, bucket.NullID) {
		return nil, s3err.Overloaded.Withf("The key or its bucket changed during the request. Try again.")
	}
	r.conn.onSuccess.Del("x-amz-version-id")
	r.setNewVersion(v)
	return v, nil
}
