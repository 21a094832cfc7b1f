// Package bucket has S3's rules for buckets, versions, locks, uploads and listings, and the interface to a store of buckets.
//
// The rules do no I/O and read no clock. A [Change] looks at a [State] and returns an [Edit] or a refusal.
// A [Store] keeps ordered lists and bytes, and carries out edits. It needs no S3 logic of its own.
//
// # What a store must guarantee
//
//   - Calls are linearizable. A State does not change while it is in use, and includes every change confirmed before the call.
//   - A change is decided and its edit made in one atomic step. Conditions and locks rest on this alone.
//   - Apply returns a result only once the edit and its bytes are durable. After an error, each change was made whole or not at all, and at most once.
//   - Staged bytes are invisible until an edit names them. The store never commits them by itself: they have not been checked when Stage returns.
//   - A [Content] stays readable until it is released, even if its version is removed. An edit's bytes outlive the Content that they came from.
//   - A Content from any bucket may be written to another bucket of the same owner. That is how objects are copied.
//   - A read fails rather than give wrong bytes, and a list yields an error rather than end early.
//     A bucket that the site cannot serve yet is s3err.Rebuilding, and never missing or empty.
//   - Records come back exactly as they were stored. A key has at most one null version, also after a merge.
//   - A removed version leaves every State at once, and stays in the trash for the trash period. No edit can shorten that.
//   - Uploads are aborted once they are [UploadLifetime] old.
//   - The memory that a call takes does not grow with the size of an object or a bucket.
//
// A store answers s3err.Full when new bytes have no room, but still deletes. It answers s3err.Overloaded when a call should be tried later.
// Clients see any error from package s3err as it is, and any other as InternalError.
//
// s3test.Run tests a store for all that a client can see while nothing fails. Durability, expiry and the trash need tests of their own.
package bucket

import (
	"context"
	"io"
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// ID identifies a bucket. Each owner has its own names, so no request can name another owner's bucket.
type ID struct{ Owner, Name string }

// Store keeps buckets. A call for a bucket that does not exist fails with s3err.NoSuchBucket.
type Store interface {
	// Buckets lists an owner's buckets by name.
	Buckets(ctx context.Context, owner string) ([]Info, error)
	// Create makes an empty bucket, if CheckCreate allows that.
	Create(ctx context.Context, id ID, settings Settings) error
	// Read calls read once, and returns its error. The call is short, and never waits for a client.
	Read(ctx context.Context, id ID, read func(View) error) error
	// Stage stores the size bytes of data without showing them. The place is a hint for finding similar data.
	// It does not use data after it returns.
	Stage(ctx context.Context, id ID, at Place, size int64, data io.Reader) (Content, error)
	// Apply passes each change to Decide in turn, and makes its edit. It returns a result for each: a refusal does not stop the rest.
	Apply(ctx context.Context, id ID, changes ...Change) ([]Result, error)
}

// Expecter is a Store that orders changes by the arrival of their requests.
type Expecter interface {
	// Expect returns the context for a request that may change a bucket. Call arrived once the client has sent all of it.
	// Otherwise the request counts as arriving with its change.
	// The key is that of the object which it changes, or empty. The caller ends ctx when the request has ended.
	// The store may end the returned context early, with the client's answer as its cause.
	Expect(ctx context.Context, id ID, key string) (_ context.Context, arrived func(Delay))
}

// Delay says that a request may have been held up on its way. The zero value is that of one which came in good time.
type Delay struct {
	// Left is the earliest time at which its client may have given it up unheard.
	Left time.Time
	// Sure is the least time for which it has been on its way.
	Sure time.Duration
	// InBody says that its header came in good time.
	InBody bool
}

// State is a bucket at one moment. Each list is in ascending order of the method's arguments, comparing strings by their bytes,
// and starts at the first item that is not before them. The arguments need not be valid keys or IDs.
type State interface {
	Info() Info
	Stamp() Stamp
	// Versions goes on to the end of the bucket. IDs are made so that the newest version of a key is first.
	Versions(key, id string) iter.Seq2[Version, error]
	// Uploads goes on to the end of the bucket.
	Uploads(key, id string) iter.Seq2[Upload, error]
	// Upload returns one of them, or nil. Unlike Uploads, it is quick however many there are.
	Upload(key, id string) *Upload
	// Parts lists the parts of one upload.
	Parts(uploadID string, number int) iter.Seq2[Part, error]
}

// View is a State whose objects can be read.
type View interface {
	State
	// Open gives the bytes of a version that this view lists. The Content outlives the view.
	Open(Version) (Content, error)
}

// Stamp says when a state is read or changed. Replicas that decide a change on equal states with equal stamps make equal edits.
type Stamp struct {
	Time time.Time
	// Arrived is when the change's request arrived, if that is known.
	Arrived time.Time
	// LockLeft is what this site has yet to run of the Retention.Length of the version that was read last.
	LockLeft time.Duration
	// Write names the change uniquely among all sites and for all time, in at most 48 letters and digits. A View may leave it empty.
	Write string
}

// Place says where staged bytes are meant to go. Part is zero for a whole object.
type Place struct {
	Key  string
	Part int
}

// Content is a hold on stored bytes.
type Content interface {
	// WriteRange writes exactly size bytes, starting at offset. The range is within the content.
	WriteRange(ctx context.Context, w io.Writer, offset, size int64) error
	// Release ends the hold. It is called once.
	Release()
}

// Span is a range of a Content. The rules pass it from a change to its edit, and never read it.
type Span struct {
	Content      Content
	Offset, Size int64
}

// Change is a request to change a bucket: Put, Delete, BeginUpload, PutPart, CompleteUpload, AbortUpload, SetRetention,
// SetLegalHold, EnableLocking, SetVersioning or RemoveBucket. Each is plain data, apart from the Content in Put and PutPart.
type Change interface {
	decide(State) (Edit, error)
}

// Edit is what a store must do for a change. It does all that is set, in the order of the fields.
type Edit struct {
	Settings     *Settings // replace the bucket's settings
	RemoveBucket bool      // remove the bucket, with its uploads

	Remove *Version // remove this version
	Add    *Version // add this version, with the bytes of Data or Join unless it is a delete marker
	Relock *Version // replace the record of this version, whose lock has changed
	// Relocked is the part of that lock which the change has set.
	Relocked LockPart `cbor:",omitzero"`

	Begin   *Upload // add this upload
	AddPart *Part   // add or replace this part, with the bytes of Data
	End     *Upload // remove this upload and all its parts

	Data Span
	Join []Part // the parts whose bytes make up Add

	// Repeated is the version that an earlier attempt at the same change made. The store does nothing with it.
	Repeated *Version
}

// Result is the edit that was made for a change, or the reason why none was.
type Result struct {
	Edit Edit
	Err  error
}

// ErrReadOnly refuses a change to a restore point.
var ErrReadOnly = s3err.AccessDenied.Withf("The bucket is read-only.")

// Decide returns the edit that a change makes to a state. An error is a refusal from package s3err, or came from the state.
func Decide(s State, c Change) (Edit, error) {
	if s.Info().ReadOnly {
		return decideReadOnly(s, c)
	}
	return c.decide(s)
}

// first returns a list's first item, or nil.
func first[T any](list iter.Seq2[T, error]) (*T, error) {
	for item, err := range list {
		if err != nil {
			return nil, err
		}
		return &item, nil
	}
	return nil, nil
}

// Hashed is data for Stage that would hash its bytes as they are read, which takes longer than reading them.
type Hashed interface {
	// DelegateHash may be called before the first read. Stage must then write all that it reads to the result, in order, before it returns.
	DelegateHash() io.Writer
}
