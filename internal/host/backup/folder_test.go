package backup

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// No local file system gives such an entry, but one over a network may.
func TestAFolderIsPartialIfItsTreeRefusesAnEntry(t *testing.T) {
	var events []Event
	b := &Backup{}
	b.Notify = func(e Event) { events = append(events, e) }
	f := &folder{pass: &pass{Backup: b, counts: new(Counts), ctx: t.Context()}, path: manifest.NewPath("/d")}
	builder := manifest.NewDirBuilder(nil, func(manifest.Node) error { return nil })
	link := &saved{Entry: manifest.Entry{Name: "a", Type: manifest.Symlink, Target: "b"}}
	f.add(builder, link)
	if f.partial.Load() || len(events) > 0 {
		t.Fatalf("a sound entry was refused: %+v", events)
	}
	link.Name, link.Target = "c", ""
	f.add(builder, link)
	if !f.partial.Load() || len(events) != 1 || events[0].Kind != Omitted {
		t.Errorf("partial is %v, after %+v; a restore with --delete would remove the entry", f.partial.Load(), events)
	}
}
