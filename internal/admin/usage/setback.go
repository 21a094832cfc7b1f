package usage

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// resending tells what a backup has sent a second time because the site had lost it. That comes in other uploads
// than at first, and the book keeps no names. But the backup ends with receipts for fewer chunks than it has brought.
type resending struct {
	// Brought counts its chunks: all until a commit finds some missing, and from then on those that the site lacks.
	Brought uint64
	// Refundable is what it had added when a commit last found some missing.
	Refundable uint64 `cbor:"Doubted"`
	// Chunks and Added are what it has added since the first such commit.
	Chunks, Added uint64
}

func (r *resending) note(u *Upload) {
	if r.Refundable == 0 {
		r.Brought += u.Chunks
		return
	}
	r.Brought, r.Chunks, r.Added = r.Brought+u.NewChunks, r.Chunks+u.NewChunks, r.Added+u.Added
}

// refund takes back what an attempt that has receipts for so many chunks has paid twice.
func (a *attempt) refund(receipted uint64) {
	r := a.Resending
	if r.Refundable == 0 {
		return
	}
	twice := min(r.Chunks, r.Brought-min(r.Brought, receipted))
	bytes := min(uint64(float64(r.Added)*(float64(twice)/float64(max(r.Chunks, 1)))), r.Refundable, a.Added)
	a.Added, a.sent, a.uploads.repeated = a.Added-bytes, a.sent-min(a.sent, bytes), a.uploads.repeated+bytes
	a.Resending = resending{Brought: r.Brought - twice}
}

// allowResend lets a backup send again what the site may have lost of it. Its next commit shows how much that was.
func (l *book) allowResend(ctx context.Context, b *Backup) (*rpc.Empty, error) {
	return nil, l.judge(ctx, *b, func(_ kv.Reader, own *attempt, _ account, _ *api.Quota) error {
		own.Resending.Refundable = own.Added
		return nil
	})
}

// withdraw takes back the consent to one try of a commit. An attempt of which no other try has it is unsettled again.
func (l *book) withdraw(ctx context.Context, e *Ending) (*rpc.Empty, error) {
	if _, err := l.Group.Barrier(ctx); err != nil { // The commit may have been made although it failed.
		return nil, err
	}
	return nil, l.judge(ctx, e.Backup, func(_ kv.Reader, own *attempt, _ account, _ *api.Quota) error {
		if slices.Contains(own.Tries, e.Try) {
			own.Tries = slices.DeleteFunc(slices.Clone(own.Tries), func(try record.Key) bool { return try == e.Try })
			own.Settled, own.Withdrawn = len(own.Tries) > 0, true
		}
		return nil
	})
}

// letThrough notes that a try of the attempt's commit goes on to the gate.
func (a *attempt) letThrough(try record.Key) {
	a.uploads.recent, a.Settled = nil, true
	if !a.Saved && !slices.Contains(a.Tries, try) {
		a.Tries = append(slices.Clip(a.Tries), try)
	}
}
