package invariant

import (
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/test/lab/checker"
)

// uploads has the chunks that a backup has sent, and got receipts for, while its pin has been open without a break.
type uploads struct{ names []chunk.Name }

// noteUploaders follows the pins. The loss of a pack may have taken any upload's chunks, so all start anew.
func (s *site) noteUploaders(kind string) {
	open := map[record.Key]*uploads{}
	for _, p := range s.pins {
		if open[p.Key] = s.uploads[p.Key]; open[p.Key] == nil || kind == packtable.Declare.Kind {
			open[p.Key] = &uploads{}
		}
	}
	s.uploads = open
}

// Uploading is told that an upload begins. It returns what must be told of its receipt.
func (w *Watcher) Uploading(index int, key record.Key) (receipt func([]chunk.Name)) {
	s := w.sites[index]
	u := s.uploads[key]
	return func(names []chunk.Name) {
		if u == nil || u != s.uploads[key] {
			return
		}
		u.names = append(u.names, names...)
		for _, name := range names {
			if len(s.holders[name]) == 0 {
				w.lostUpload(s, name)
			}
		}
	}
}

// judgeUploads demands that a site keeps what a running backup has sent, since a stream can't be sent again.
func (w *Watcher) judgeUploads(s *site, gone map[chunk.Name]consensus.Position) {
	for _, u := range s.uploads {
		for _, name := range u.names {
			if _, lost := gone[name]; lost {
				w.lostUpload(s, name)
			}
		}
	}
}

func (w *Watcher) lostUpload(s *site, name chunk.Name) {
	if !w.Filled { // A full site collects past the pins.
		w.Violate(checker.Kept, "%s has dropped its last copy of chunk %.16s, for which a running backup has a receipt", s.name(), name)
	}
}
