package checker

// Archived is that an archive gives back all that was exported to it. Only some drills keep one, so Promises leaves it out.
const Archived Promise = "archived"

// Requests that concern the drill's one archive.
const (
	Archive Kind = "archive" // Exports a snapshot.
	// ReadArchive restores a snapshot whose export has succeeded, or with no ID checks the whole archive.
	ReadArchive Kind = "read-archive"
)

// checkArchive knows no excuse, since no site has a part in reading an archive. checkContents judges the trees.
func (j *judge) checkArchive() {
	for _, e := range j.byKind[ReadArchive] {
		if e.End != Forever && !e.Abandoned {
			j.expect(Archived, e.OK(), e, "reading %q from the archive ended with code %d: %q", e.ID, e.Exit, e.Error)
		}
	}
}
