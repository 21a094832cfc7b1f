package backup

import (
	"strings"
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

func TestAWaitingEntryHoldsNoLongTarget(t *testing.T) {
	link := manifest.Entry{Name: "a", Type: manifest.Symlink, Target: strings.Repeat("x", 4000)}
	old, fresh := link, saved{Entry: link}
	lighten(&old)
	spill := bulkSpill{tempFile: tempFile{dir: t.TempDir()}}
	defer spill.close()
	spill.store(&fresh)
	if old.Bulk() > 0 || fresh.Bulk() > 0 {
		t.Errorf("the old entry holds %d bytes, and the new one %d", old.Bulk(), fresh.Bulk())
	}
	if err := spill.load(&fresh); err != nil || fresh.Target != link.Target {
		t.Errorf("%d bytes of the target came back, %v", len(fresh.Target), err)
	}
}
