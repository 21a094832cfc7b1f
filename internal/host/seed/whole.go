package seed

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
)

// wholeSuffix ends the name of a wholeNote's file. Each site that exports has one on each disk. An import does not need it.
const wholeSuffix = ".whole"

// wholeNote names the snapshots that a finished export has put on a set of disks.
type wholeNote struct {
	// Seed, Set, Disk and Disks are those of the disk's label at that export.
	Seed, Set   string
	Disk, Disks int
	// All is the export's. Without it the disks lack what the receiver was said to have.
	All bool
	IDs []record.ID
}

// noteWhole records what an export that has ended well has written.
func (e *Export) noteWhole(writers []*writer) error {
	if e.lostSome.Load() { // Any snapshot may have counted on the chunks of the one that has gone.
		return nil
	}
	for _, w := range writers {
		l := w.label
		note, err := cbor.Marshal(wholeNote{Seed: l.Seed, Set: l.Set, Disk: l.Disk, Disks: l.Disks, All: e.All, IDs: e.planned})
		if err == nil {
			err = config.WriteFile(filepath.Join(w.dir, hex.EncodeToString([]byte(e.From.Name))+wholeSuffix), note)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// StillOmitted narrows what a site can't export to what no earlier export has put on the disks. all is as in api.SeedOmittedRequest.
func StillOmitted(omitted *api.Omitted, dirs []string, all bool) *api.Omitted {
	if len(omitted.Each) == 0 {
		return omitted
	}
	whole, rest := wholeOn(dirs, all), &api.Omitted{}
	for _, s := range omitted.Each {
		if !whole[s.ID] {
			rest.Snapshots++
			rest.Sites = slices.Compact(slices.Sorted(slices.Values(append(rest.Sites, s.Sites...))))
		}
	}
	return rest
}

// wholeOn returns the snapshots of the exports whose disks are all among dirs. A note that can't be read counts for nothing.
func wholeOn(dirs []string, all bool) map[record.ID]bool {
	decoding, _ := cbor.DecOptions{MaxArrayElements: 1 << 30}.DecMode() // The options are valid.
	whole, present := map[record.ID]bool{}, map[string]map[int]bool{}
	for _, dir := range dirs {
		l, _ := readLabel(dir)
		files, _ := os.ReadDir(dir)
		for _, file := range files {
			if filepath.Ext(file.Name()) != wholeSuffix {
				continue
			}
			var note wholeNote
			if data, err := os.ReadFile(filepath.Join(dir, file.Name())); err != nil || decoding.Unmarshal(data, &note) != nil {
				continue
			}
			if note.Seed != l.Seed || all && !note.All {
				continue
			}
			if present[note.Set] == nil {
				present[note.Set] = map[int]bool{}
			}
			if present[note.Set][note.Disk] = true; len(present[note.Set]) == note.Disks {
				for _, id := range note.IDs {
					whole[id] = true
				}
			}
		}
	}
	return whole
}
