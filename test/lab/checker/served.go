package checker

// Served is that a disk which is being served answers every read. Only some drills have disks, so Promises leaves it out.
const Served Promise = "served"

// Requests that concern disks.
const (
	// Serve runs a server, until the drill breaks that off.
	Serve Kind = "serve"
	// ReadDisk reads the whole disk from a server that is ready.
	ReadDisk Kind = "read-disk"
)

// checkServed takes no outage for an excuse, since reads wait, and no expiry after the server was ready. checkContents judges the bytes.
func (j *judge) checkServed() {
	for _, e := range j.byKind[ReadDisk] {
		s := j.snapshots[e.ID]
		if e.End == Forever || e.Abandoned || s == nil || len(s.begun(Forget, e.Start-1)) > 0 || len(j.faults(anywhere, e, SiteWiped, Retired)) > 0 {
			continue
		}
		j.expect(Served, e.OK(), e, "reading the disk of %s at %q failed: %s", e.ID, e.Site, e.Error)
	}
}
