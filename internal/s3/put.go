package s3

import "github.com/meshvault/meshvault/internal/s3/bucket"

// cheapBody is the size up to which staging a body that is on its way costs no more than a read of the bucket.
const cheapBody = 64 << 10

func putObject(r *request) error {
	put, err := r.newPut()
	if err != nil {
		return err
	}
	body, err := r.openBody("")
	if err != nil {
		return err
	}
	// This trial only saves staging a body that would be refused. The decision that counts is made with the edit.
	if body.size > cheapBody || put.Condition != (bucket.WriteCondition{}) || r.headerIs("Expect", "100-continue") {
		if _, err := read(r, func(s bucket.State) (bucket.Edit, error) { return bucket.Decide(s, put) }); err != nil {
			return err
		}
	}
	if put.Data, err = r.stage(body, 0); err != nil {
		return err
	}
	defer put.Data.Content.Release()
	put.Object.Size, put.Object.ETag, put.Object.Checksum = body.size, body.etag(), body.checksum()
	edit, err := r.apply(put)
	if err != nil {
		return err
	}
	r.setNewVersion(edit.Add)
	r.set("ETag", quoted(edit.Add.ETag))
	r.setChecksum(edit.Add.Checksum)
	return nil
}

// newPut reads what the headers say of a new object.
func (r *request) newPut() (put bucket.Put, err error) {
	put.Key, put.Condition, put.Began = r.key, r.writeCondition(), r.arrived
	if put.Object.Headers, err = r.storedHeaders(); err != nil {
		return put, err
	}
	put.Lock, err = r.lockHeaders()
	return put, err
}
