package checker

import (
	"slices"
	"strings"
	"time"
)

// Served is that a disk which is being served answers every read. Only some drills have disks, so Promises leaves it out.
const Served Promise = "served"

// Requests that concern disks.
const (
	// Serve runs a server, until the drill breaks that off.
	Serve Kind = "serve"
	// ReadDisk reads the whole disk from a server that is ready.
	ReadDisk Kind = "read-disk"
)

// serverLease is how long a site counts a silent server as heard.
const serverLease = 30 * time.Second

// checkServed takes no outage of a site for an excuse, since reads wait, and no expiry after the server was ready. checkContents judges the bytes.
func (j *judge) checkServed() {
	for _, e := range j.byKind[ReadDisk] {
		s := j.snapshots[e.ID]
		if e.End == Forever || e.Abandoned || s == nil || len(s.begun(Forget, e.Start-1)) > 0 || len(j.faults(anywhere, e, SiteWiped, Retired)) > 0 {
			continue
		}
		if !e.OK() && j.sleptThroughTrash(e, s) {
			continue
		}
		j.expect(Served, e.OK(), e, "reading the disk of %s at %q failed: %s", e.ID, e.Site, e.Error)
	}
}

// sleptThroughTrash reports whether a read's own server was paused for its lease and a whole trash period, and its snapshot was forgotten.
// No site can tell that from a server that was killed, whose snapshot must go.
func (f *facts) sleptThroughTrash(read *Event, s *snapshot) bool {
	return f.Trash != nil && slices.ContainsFunc(f.faults(anywhere, read, Stalled), func(pause *Event) bool {
		return strings.Contains(pause.Target, "image serve "+read.ID) && pause.For >= serverLease+*f.Trash && len(s.begun(Forget, pause.Start+pause.For-*f.Trash)) > 0
	})
}
