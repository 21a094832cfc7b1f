package tree

import (
	"cmp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// Setup is one life of a bucket itself. Each write that creates, configures or removes the bucket replaces them all.
// So there are several only if sites did that apart.
type Setup struct {
	Born record.Dot `cbor:"1,keyasint"`
	// Created is in Unix seconds.
	Created    int64             `cbor:"2,keyasint"`
	Removed    bool              `cbor:"3,keyasint,omitempty"`
	Versioning bucket.Versioning `cbor:"4,keyasint,omitempty"`
	Locking    bool              `cbor:"5,keyasint,omitempty"`
	// Mode, Days and Years are the default retention.
	Mode  bucket.Mode `cbor:"6,keyasint,omitempty"`
	Days  int         `cbor:"7,keyasint,omitempty"`
	Years int         `cbor:"8,keyasint,omitempty"`
}

func setupOf(born record.Dot, info bucket.Info, removed bool) []Setup {
	d := info.Default
	return []Setup{{born, info.Created.Unix(), removed, info.Versioning, info.Locking, d.Mode, d.Days, d.Years}}
}

// Exists reports whether clients see the bucket. A version that was written apart from its removal brings it back.
func (s State) Exists() bool {
	return s.Totals.Versions > 0 || len(s.liveSetups()) > 0
}

func (s State) liveSetups() []Setup {
	return slices.DeleteFunc(slices.Clone(s.Setups), func(u Setup) bool { return u.Removed })
}

// Info returns the bucket's Created and Settings. Of settings that were made apart, those count that keep more.
// A bucket also has the settings that its versions imply, though it was made again without them at another site.
// Those of a removed bucket count only if no other has taken its name.
func (s State) Info() bucket.Info {
	if live := s.liveSetups(); len(live) > 0 {
		s.Setups = live
	}
	return s.InfoOfAllSetups()
}

// InfoOfAllSetups is Info as a site's log applies it before format 5. It always counts the removed setups.
func (s State) InfoOfAllSetups() (info bucket.Info) {
	info.Locking = s.Totals.Locked > 0
	if s.Totals.Named > 0 {
		info.Versioning = bucket.Suspended
	}
	for i, u := range s.Setups {
		if created := time.Unix(u.Created, 0).UTC(); i == 0 || created.Before(info.Created) {
			info.Created = created
		}
		if info.Versioning != bucket.Enabled {
			info.Versioning = cmp.Or(u.Versioning, info.Versioning)
		}
		info.Locking = info.Locking || u.Locking
		if u.Days+365*u.Years > info.Default.Days+365*info.Default.Years {
			info.Default = bucket.DefaultRetention{Mode: u.Mode, Days: u.Days, Years: u.Years}
		}
	}
	if info.Locking {
		info.Versioning = bucket.Enabled
	}
	return info
}

// setupsAfter returns the Setups of s after some writes.
func (s State) setupsAfter(writes []Write) []Setup {
	setups, info := s.Setups, s.Info()
	// What only the versions imply must not end with the last of them.
	if stated := (State{Setups: setups}); stated.Exists() != s.Exists() || stated.Info() != info {
		setups = setupOf(writes[0].Number, info, false)
	}
	for _, w := range writes {
		if !w.Create.IsZero() {
			info = bucket.Info{Created: w.Create}
		}
		if w.Settings != nil {
			info.Settings = *w.Settings
		}
		if !w.Create.IsZero() || w.Settings != nil || w.RemoveBucket {
			setups = setupOf(w.Number, info, w.RemoveBucket)
		}
	}
	return setups
}
