package bucket

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"regexp"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/s3/checksum"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// MaxKey is the most bytes that a key has.
const MaxKey = 1024

// NullID is what clients call the version that was written while versioning was not enabled.
const NullID = "null"

// Version is an object or a delete marker.
type Version struct {
	Key          string
	ID           string // orders the versions of a key, newest first
	Null         bool   // clients know it as NullID
	DeleteMarker bool
	Modified     time.Time // when the write was confirmed
	Began        time.Time `cbor:",omitzero" format:"5"` // when its upload began, if that was in an earlier second
	Lock         Lock
	UploadID     string // the multipart upload that made it, if any
	Object
}

// Object describes a version's bytes. A copy has the same description.
type Object struct {
	Size     int64
	ETag     string // without quotes
	Checksum checksum.Sum
	Headers  map[string]string // content headers and user metadata, by lowercase name; never modified
	Layout   Layout
}

// PublicID is the ID by which clients know the version.
func (v Version) PublicID() string {
	if v.Null {
		return NullID
	}
	return v.ID
}

// LastModified is the date that clients see. Programs that sync compare it with their file's, so it must be from before they read that.
func (v Version) LastModified() time.Time {
	if v.Began.IsZero() {
		return v.Modified
	}
	return v.Began
}

// CheckKey refuses a key that is empty, too long or not UTF-8. A key is not a path, so dots and slashes are like other characters.
func CheckKey(key string) error {
	switch {
	case len(key) > MaxKey:
		return s3err.KeyTooLong
	case key == "" || !utf8.ValidString(key):
		return s3err.InvalidURI.Withf("A key must be UTF-8 text, and not empty.")
	}
	return nil
}

var versionID = regexp.MustCompile(`^(null|[0-9a-f]{16}[0-9A-Za-z]{0,48})$`)

// CheckVersionID refuses an ID that no version can have.
func CheckVersionID(id string) error {
	if !versionID.MatchString(id) {
		return s3err.InvalidArgument.Withf("The version ID is not valid.")
	}
	return nil
}

// newVersionID returns the inverted rank of a new version, followed by the name of the write.
// The rank is the time of its arrival, so a write that a stall has held up outranks none that another site took meanwhile.
// It is always above the newest version's, so a slow clock cannot hide a write.
func newVersionID(stamp Stamp, newest *Version) (string, error) {
	inverted := ^uint64(max(cmp.Or(stamp.Arrived, stamp.Time).UnixMicro(), 0))
	if newest != nil {
		other, err := strconv.ParseUint(newest.ID[:min(16, len(newest.ID))], 16, 64)
		if err != nil {
			return "", fmt.Errorf("version ID of %q: %w", newest.Key, err)
		}
		inverted = min(inverted, other-1)
	}
	return fmt.Sprintf("%016x%s", inverted, stamp.Write), nil
}

// IDBefore returns the ID of a new version that counts as just older than another.
func IDBefore(newer *Version, stamp Stamp) (string, error) {
	inverted, err := strconv.ParseUint(newer.ID[:min(16, len(newer.ID))], 16, 64)
	if err != nil {
		return "", fmt.Errorf("version ID of %q: %w", newer.Key, err)
	}
	return fmt.Sprintf("%016x%s", inverted+1, stamp.Write), nil
}

// PlanID chooses the public ID of the version that a Put or a CompleteUpload will make. It returns none for a null version.
func PlanID(s State, change Change) (string, error) {
	edit, err := Decide(s, change)
	switch v := cmp.Or(edit.Add, edit.Repeated); {
	case err != nil || v == nil || v.Null:
		return "", err
	case v == edit.Repeated:
		return v.ID, nil
	default:
		var unique [10]byte // It stands for the name of the write, which has none yet.
		rand.Read(unique[:])
		return fmt.Sprintf("%.16s%x", v.ID, unique), nil
	}
}

// find returns the version with a public ID, or the newest if the ID is empty. It returns nil if there is none.
// Only the search for the null version reads more than one record.
func find(s State, key, id string) (*Version, error) {
	from := id
	if id == NullID {
		from = ""
	}
	for v, err := range s.Versions(key, from) {
		switch {
		case err != nil || v.Key != key:
			return nil, err
		case id == "" || v.PublicID() == id:
			return &v, nil
		case id != NullID:
			return nil, nil
		}
	}
	return nil, nil
}

// Lookup returns the object with a public ID, or the current one if the ID is empty.
// If that is a delete marker, it returns the marker with the error.
func Lookup(s State, key, id string) (Version, error) {
	v, err := find(s, key, id)
	switch {
	case err != nil:
		return Version{}, err
	case v == nil && id == "":
		return Version{}, s3err.NoSuchKey
	case v == nil:
		return Version{}, s3err.NoSuchVersion
	case v.DeleteMarker && id == "":
		return *v, s3err.NoSuchKey
	case v.DeleteMarker:
		return *v, s3err.MethodNotAllowed.Withf("The version is a delete marker.")
	}
	return *v, nil
}

// Put writes an object.
type Put struct {
	Key       string
	Object    Object
	Lock      Lock
	Condition WriteCondition
	Data      Span
	// Began is when the request arrived.
	Began time.Time `cbor:",omitzero"`
	// PlannedID is from PlanID.
	PlannedID string `cbor:",omitzero"`
	// Over, if set, is the ID of the key's current version, of which this is a copy. It would undo any write since.
	Over string `cbor:",omitzero"`
}

var errOriginalChanged = s3err.Overloaded.Withf("The object has changed while it was being copied onto itself. Try again.")

func (c Put) decide(s State) (Edit, error) {
	lock, err := newLock(s, c.Lock)
	if err != nil {
		return Edit{}, err
	}
	if c.Over != "" {
		if current, err := find(s, c.Key, ""); err != nil || current == nil || current.ID != c.Over {
			return Edit{}, cmp.Or(err, errOriginalChanged)
		}
	}
	edit, err := push(s, Version{Key: c.Key, ID: c.PlannedID, Object: c.Object, Lock: lock, Began: c.Began}, c.Condition)
	edit.Data = c.Data
	return edit, err
}

// push makes v the current version of its key. If v has an ID, it keeps that unless a newer version has come since.
func push(s State, v Version, condition WriteCondition) (Edit, error) {
	newest, err := find(s, v.Key, "")
	if err != nil {
		return Edit{}, err
	}
	if err := condition.check(newest); err != nil {
		return Edit{}, err
	}
	v.Modified = s.Stamp().Time.UTC().Truncate(time.Second)
	if v.Began = v.Began.UTC().Truncate(time.Second); !v.Began.Before(v.Modified) {
		v.Began = time.Time{}
	}
	v.Lock.Retention = v.Lock.counted(s.Stamp().Time, 0)
	if v.ID == "" || newest != nil && newest.ID <= v.ID {
		if v.ID, err = newVersionID(s.Stamp(), newest); err != nil {
			return Edit{}, err
		}
	}
	var edit Edit
	if v.Null = s.Info().Versioning != Enabled; v.Null {
		replaced, err := find(s, v.Key, NullID)
		if err != nil {
			return Edit{}, err
		}
		if edit, err = remove(s, replaced); err != nil {
			return Edit{}, err
		}
	}
	edit.Add = &v
	return edit, nil
}

// remove makes every edit that removes a version, so none can skip the lock. The version may be nil.
func remove(s State, v *Version) (Edit, error) {
	if v != nil && (v.Lock.LegalHold || v.Lock.inForce(s.Stamp())) {
		return Edit{}, errLocked
	}
	return Edit{Remove: v}, nil
}

// Delete removes a version. Without a VersionID it removes the object, or adds a delete marker if the bucket has ever had versioning.
// Deleting what does not exist succeeds.
type Delete struct {
	Key       string
	VersionID string
	IfMatch   ETags
}

func (c Delete) decide(s State) (Edit, error) {
	v, err := find(s, c.Key, c.VersionID)
	switch {
	case err != nil || v == nil && c.IfMatch != "":
		return Edit{}, err
	case c.IfMatch != "" && (v.DeleteMarker || !c.IfMatch.match(v.ETag)):
		return Edit{}, s3err.PreconditionFailed
	case c.VersionID == "" && s.Info().Versioning != "":
		return push(s, Version{Key: c.Key, DeleteMarker: true}, WriteCondition{})
	}
	return remove(s, v)
}
