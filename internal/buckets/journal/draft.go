package journal

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/lockclock"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

var (
	errFull           = s3err.Overloaded.Withf("The bucket is taking writes faster than the site can seal them.")
	errTooManyUploads = s3err.Overloaded.Withf("The bucket has %d unfinished uploads and parts. Complete or abort some.", maxUploadRows)
)

// Draft is an entry of the site's log in the making. Its View shows each edit as soon as it is made.
type Draft struct {
	*View
	// NoRoom, if set, says why the site stores nothing. A full journal then takes deletes, and gives other writes this answer.
	NoRoom error

	now     time.Time
	full    bool
	entry   entry
	encrypt encryption
	// These are nil until ChangedSince needs them.
	lastPages map[string]uint64
	points    []tree.State
	// These belong to the request that is being decided.
	outcome outcome
	writes  []tree.Write
	tally   Tally
}

// Draft begins an entry on a view, which it takes over.
func (v *View) Draft(now lockclock.Reading) *Draft {
	e := entry{Bucket: v.id, Revision: v.Revision, Log: v.log(v.reader), Running: now.Running}
	return &Draft{View: v, now: now.Clock, full: v.Fullness(v.reader) >= 1, entry: e, encrypt: v.journal.encrypt(v.reader)}
}

// NextWrite returns the bucket.Stamp.Write of the next edit.
func (d *Draft) NextWrite() string { return fmt.Sprintf("%016x%x", uint64(d.entry.Log), d.Numbered+1) }

// Create makes the bucket, which must not exist.
func (d *Draft) Create(settings bucket.Settings) error {
	if d.full {
		return cmp.Or(d.NoRoom, errFull)
	}
	d.Numbered++
	created := d.now.UTC().Truncate(time.Second)
	d.setUp(Setup{Exists: true, Created: created, Settings: settings})
	d.write(tree.Write{Create: created, Settings: &settings})
	return nil
}

// Show gives the name of a bucket that does not exist to a restore point, or with nil takes it back.
func (d *Draft) Show(shown *Shown) {
	s := Setup{Created: d.now.UTC().Truncate(time.Second), Shown: shown}
	if shown != nil {
		if s.Settings = shown.State.Info().Settings; shown.WithRemoved {
			s.Settings.Versioning = bucket.Enabled
		}
	}
	d.setUp(s)
}

func (d *Draft) setUp(s Setup) { d.Setup, d.outcome.Setup = s, &s }

func (d *Draft) write(w tree.Write) {
	w.Number = record.Dot{Log: d.entry.Log, Seq: d.Numbered}
	d.writes = append(d.writes, codeWrite(d.encrypt, w))
	overwrite(&d.versions, w)
}

// Make makes an edit, whole or not at all. content has the bytes that it adds.
func (d *Draft) Make(edit bucket.Edit, content manifest.Content) (err error) {
	w := tree.Write{Settings: edit.Settings, RemoveBucket: edit.RemoveBucket, Add: edit.Add, Relock: edit.Relock, Content: content}
	if edit.Remove != nil {
		w.Remove = &bucket.Version{Key: edit.Remove.Key, ID: edit.Remove.ID}
	}
	if formats.BetweenSites(d.reader) >= 5 {
		w.Relocked = edit.Relocked
	} else if w.Add != nil {
		w.Add.Began = time.Time{}
	}
	if d.Shown != nil {
		return d.changeLocks(w)
	}
	isWrite := w.Settings != nil || w.RemoveBucket || w.Remove != nil || w.Add != nil || w.Relock != nil
	deletes := w.RemoveBucket || w.Add == nil && w.Remove != nil || w.Add != nil && w.Add.DeleteMarker
	switch {
	case deletes && d.NoRoom != nil && sizeOfAll(d.reader) < maxWithDeletes:
	case isWrite && d.full && !d.removesLost(w):
		return cmp.Or(d.NoRoom, errFull)
	case (edit.Begin != nil || edit.AddPart != nil) && d.UploadRows >= maxUploadRows:
		return errTooManyUploads
	case w.Relock != nil:
		if w.Content, err = d.ContentOf(w.Relock); err != nil {
			return err
		}
	}
	d.Numbered++
	if isWrite {
		d.write(w)
	}
	d.tally.count(edit.Remove, -1)
	d.tally.count(edit.Add, 1)
	d.editUploads(edit, content)
	if edit.Settings != nil {
		d.setUp(Setup{Exists: true, Created: d.Created, Settings: *edit.Settings})
	}
	if edit.RemoveBucket {
		d.setUp(Setup{})
	}
	return nil
}

func (t *Tally) count(v *bucket.Version, sign int64) {
	if v != nil && !v.DeleteMarker {
		t.add(Tally{Objects: 1, Bytes: v.Size}, sign)
	}
}

func (d *Draft) editUploads(edit bucket.Edit, content manifest.Content) {
	var e uploadEdit
	switch {
	case edit.Begin != nil:
		e.Begin = new(codeUpload(d.encrypt, *edit.Begin))
		d.uploads.set(uploadPlace(*edit.Begin), edit.Begin)
	case edit.AddPart != nil:
		e.AddPart = &Part{*edit.AddPart, content}
		d.parts.set(partPlace(*e.AddPart), e.AddPart)
	case edit.End != nil:
		stored, found := d.uploadRow(uploadPlace(*edit.End))
		if !found { // This draft has begun it.
			stored = codeUpload(d.encrypt, *edit.End)
		}
		e.End = new(uploadPlace(stored))
		d.uploads.remove(uploadPlace(*edit.End))
	case edit.RemoveBucket:
		e.EndAll = true
		d.uploads = layer[bucket.Upload]{}
		for at := range d.uploadPlaces {
			d.uploads.remove(at)
		}
	default:
		return
	}
	d.outcome.Uploads = append(d.outcome.Uploads, e)
}

// EndRequest says that the edits since the last call are those of one request. The claim must cover all their bytes.
// The answer is kept with the ticket.
func (d *Draft) EndRequest(ticket Ticket, claim gate.Claim, answer []byte) {
	o := d.outcome
	o.Ticket, o.Claim, o.Numbered = ticket, claim, d.Numbered
	if kv.Format(d.reader) >= 5 {
		o.Answer = []byte(d.encrypt.text(string(answer)))
	}
	if len(d.writes) > 0 {
		o.Page = &page{Writes: kv.Encode(d.writes), Tally: d.tally, Time: d.now}
		o.Page.Tally.Size = int64(len(o.Page.Writes))
	}
	d.entry.Outcomes = append(d.entry.Outcomes, o)
	d.outcome, d.writes, d.tally = outcome{}, nil, Tally{}
}

// Propose commits the requests that have ended. It no longer needs the view's reader.
func (d *Draft) Propose(ctx context.Context) (*Progress, error) {
	progress, err := d.journal.write().Propose(ctx, d.journal.group, &d.entry)
	if err == nil && progress.FirstAnswer != nil {
		progress.FirstAnswer = []byte(d.journal.decrypt.text(string(progress.FirstAnswer)))
	}
	return progress, err
}
