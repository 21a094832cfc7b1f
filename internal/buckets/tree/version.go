package tree

import (
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/checksum"
)

// Strings are stored as bytes, since a header's value or a digest need not be UTF-8.
var (
	encoding = must(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, String: cbor.StringToByteString}.EncMode())
	decoding = must(cbor.DecOptions{ByteStringToString: cbor.ByteStringToStringAllowed}.DecMode())
)

func encode(v any) []byte { return must(encoding.Marshal(v)) }

// must is for calls that fail only if this package's own types or options are wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Item is a version, and where its bytes are.
type Item struct {
	bucket.Version
	Content manifest.Content
	// Lives names the writes that set its lock, if that has a length.
	Lives []record.Dot
}

// version is an entry of a key list. Its exported fields are the entry's Object.
type version struct {
	Lives        []life `cbor:"1,keyasint"`
	DeleteMarker bool   `cbor:"2,keyasint,omitempty"`
	// Outranked marks a null version of a key that has a newer one, which was written apart.
	// It is hidden unless it is locked, and comes back if a merge shows that only the newer one was removed.
	Outranked     bool               `cbor:"3,keyasint,omitempty"`
	ETag          string             `cbor:"4,keyasint,omitempty"`
	Algorithm     checksum.Algorithm `cbor:"5,keyasint,omitempty"`
	Digest        string             `cbor:"6,keyasint,omitempty"`
	ChecksumParts int                `cbor:"7,keyasint,omitempty"`
	Headers       map[string]string  `cbor:"8,keyasint,omitempty"`
	UploadID      string             `cbor:"9,keyasint,omitempty"`
	Parts         int                `cbor:"10,keyasint,omitempty"`
	// Runs has a count and a size for each.
	Runs [][2]int64 `cbor:"11,keyasint,omitempty"`
	// Took is how many seconds before the entry's time its upload began.
	Took int64 `cbor:"12,keyasint,omitzero" format:"5"`

	key, id  string
	modified time.Time
	content  manifest.Content
}

// life is one reason to keep a version: the write that made it, that gave it a lock, or that moved it to the hidden folder.
type life struct {
	Born      record.Dot    `cbor:"1,keyasint"`
	Null      bool          `cbor:"2,keyasint,omitempty"`
	Mode      bucket.Mode   `cbor:"3,keyasint,omitempty"`
	Seconds   int64         `cbor:"4,keyasint,omitempty"`
	Nanos     int64         `cbor:"5,keyasint,omitempty"`
	LegalHold bool          `cbor:"6,keyasint,omitempty"`
	Length    time.Duration `cbor:"8,keyasint,omitempty"`
	// ForLock marks a life that began only for a legal hold or a retention, and ends with that.
	ForLock bool `cbor:"9,keyasint,omitzero" format:"5"`
}

func (l life) born() record.Dot { return l.Born }

func livesOf(born record.Dot, null bool, lock bucket.Lock) []life {
	l := life{Born: born, Null: null, Mode: lock.Mode, LegalHold: lock.LegalHold, Length: lock.Length}
	if lock.Mode != "" {
		l.Seconds, l.Nanos = lock.Until.Unix(), int64(lock.Until.Nanosecond())
	}
	return []life{l}
}

func newVersion(born record.Dot, from *bucket.Version, content manifest.Content) *version {
	v := &version{
		Lives: livesOf(born, from.Null, from.Lock), DeleteMarker: from.DeleteMarker, ETag: from.ETag,
		Algorithm: from.Checksum.Algorithm, Digest: from.Checksum.Digest, ChecksumParts: from.Checksum.Parts,
		Headers: from.Headers, UploadID: from.UploadID, Parts: from.Layout.Parts,
		key: from.Key, id: from.ID, modified: from.Modified, content: content,
	}
	v.Took = from.Modified.Unix() - from.LastModified().Unix()
	for _, run := range from.Layout.Runs {
		v.Runs = append(v.Runs, [2]int64{int64(run.Count), run.Size})
	}
	return v
}

func decodeVersion(e *manifest.Entry) (*version, error) {
	if e == nil {
		return nil, nil
	}
	key, id, ok := manifest.ParseKeyName(e.Name)
	v := &version{key: key, id: id, modified: e.ModTime.Time().UTC(), content: e.Content}
	if err := decoding.Unmarshal([]byte(e.Object), v); err != nil || !ok || len(v.Lives) == 0 {
		return nil, fmt.Errorf("%w: entry %q is no version of an object", manifest.ErrInvalid, e.Name)
	}
	return v, nil
}

// entry returns nil for a nil version.
func (v *version) entry() *manifest.Entry {
	if v == nil {
		return nil
	}
	return &manifest.Entry{
		Name: v.name(), Type: manifest.File, Mode: 0o600, ModTime: manifest.TimeOf(v.modified), Object: string(encode(v)), Content: v.content,
	}
}

func (v *version) name() string { return manifest.KeyName(v.key, v.id) }

// lives returns none for a nil version.
func (v *version) lives() []life {
	if v == nil {
		return nil
	}
	return v.Lives
}

// with returns a copy of v that has other lives, and is not outranked.
func (v *version) with(lives []life) *version {
	next := *v
	next.Lives, next.Outranked = lives, false
	return &next
}

// lock returns the strictest of the locks of the lives.
func (v *version) lock() (lock bucket.Lock) {
	for _, l := range v.Lives {
		lock.LegalHold = lock.LegalHold || l.LegalHold
		if l.Mode == "" {
			continue
		}
		if until := time.Unix(l.Seconds, l.Nanos).UTC(); until.After(lock.Until) {
			lock.Until = until
		}
		lock.Length = max(lock.Length, l.Length)
		if lock.Mode != bucket.Compliance {
			lock.Mode = l.Mode
		}
	}
	return lock
}

func (v *version) locked() bool { return v.lock() != bucket.Lock{} }
func (v *version) hidden() bool { return v.Outranked && !v.locked() }
func (v *version) null() bool   { return v.bornNull() && !v.Outranked }

func (v *version) bornNull() bool {
	return !slices.ContainsFunc(v.Lives, func(l life) bool { return !l.Null })
}

func (v *version) item() Item {
	object := bucket.Object{
		Size: int64(v.content.Size), ETag: v.ETag, Headers: v.Headers, Layout: bucket.Layout{Parts: v.Parts},
		Checksum: checksum.Sum{Algorithm: v.Algorithm, Digest: v.Digest, Parts: v.ChecksumParts},
	}
	for _, run := range v.Runs {
		object.Layout.Runs = append(object.Layout.Runs, bucket.Run{Count: int(run[0]), Size: run[1]})
	}
	var lives []record.Dot
	for _, l := range v.Lives {
		if l.Length > 0 {
			lives = append(lives, l.Born)
		}
	}
	var began time.Time
	if v.Took > 0 {
		began = time.Unix(v.modified.Unix()-v.Took, 0).UTC()
	}
	return Item{Content: v.content, Lives: lives, Version: bucket.Version{
		Key: v.key, ID: v.id, Null: v.null(), DeleteMarker: v.DeleteMarker, Modified: v.modified, Began: began, Lock: v.lock(), UploadID: v.UploadID, Object: object,
	}}
}
