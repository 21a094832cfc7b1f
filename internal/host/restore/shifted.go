package restore

import (
	"context"
	"os"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

const (
	// Workers survey a file in sections. A section's first cuts are not the backup's, so the one before goes on for sectionOverlap.
	sectionSize, sectionOverlap = 16 << 20, 1 << 20
	surveyWindow                = 1 << 20
	// An old file of the right size was probably edited in place. It is surveyed once one part in editedShare has turned out to differ.
	editedShare = 64
	// One that is over mostShrunk times the size of the new one would take longer to read than that one to fetch.
	mostShrunk = 16
)

// survey finds the chunks of an old file at any offset, by cutting it as a backup would. See journal/restore-reuse.md.
type survey struct {
	// The item's mu guards differing, which counts the bytes that were not at their own offset, and found until it is set.
	differing uint64
	found     *places
	// next is the start of the first section that no worker has taken.
	next     uint64
	sections sync.WaitGroup
}

// findShifted gives their data to those patches that the old file has at another offset.
func (w *worker) findShifted(ctx context.Context, it *item, old *os.File, lacking []patch) {
	if !it.needsSurvey(lacking) {
		return
	}
	s := it.survey
	for start, ok := it.takeSection(); ok; start, ok = it.takeSection() {
		surveySection(ctx, old, start, min(start+sectionSize+sectionOverlap, it.old.Size), it.old.Size, s.found)
		s.sections.Done()
	}
	s.sections.Wait()
	for i, p := range lacking {
		if at, ok := s.found.get(p.Name); ok {
			lacking[i].data = readChunk(old, at.offset, p)
		}
	}
}

// needsSurvey counts the patches, and reports whether the old file is worth reading once more. If so it.survey is ready.
func (it *item) needsSurvey(lacking []patch) bool {
	if len(lacking) == 0 || min(it.Size, it.old.Size) < 2*chunk.MinCut || it.old.Size/mostShrunk > it.Size {
		return false
	}
	it.mu.Lock()
	defer it.mu.Unlock()
	if it.survey == nil {
		it.survey = new(survey)
	}
	s := it.survey
	// A file that first differs at the end of the old one has only grown. The start of a short one may not have been compared yet.
	if s.found != nil || it.old.Size > 2*workers*batchBytes && lacking[0].Offset+2*chunk.Lookahead >= it.old.Size {
		return s.found != nil
	}
	for _, p := range lacking {
		s.differing += p.Size
	}
	if it.old.Size == it.Size && s.differing < it.Size/editedShare {
		return false
	}
	s.found = newPlaces(it.old.Size / chunk.MinCut * 2)
	s.sections.Add(int((it.old.Size + sectionSize - 1) / sectionSize))
	return true
}

func (it *item) takeSection() (start uint64, ok bool) {
	it.mu.Lock()
	defer it.mu.Unlock()
	start = it.survey.next
	it.survey.next = min(start+sectionSize, it.old.Size)
	return start, start < it.old.Size
}

// surveySection notes the chunks between two offsets of a file of some size. What can't be read has none.
func surveySection(ctx context.Context, f *os.File, at, end, size uint64, found *places) {
	buf := make([]byte, min(surveyWindow, size))
	for ctx.Err() == nil {
		if at = uint64(dirfs.NextData(f, int64(at))); at >= end {
			return
		}
		window := buf[:min(uint64(len(buf)), size-at)]
		if _, err := f.ReadAt(window, int64(at)); err != nil {
			return
		}
		chunks, _ := chunk.Split(window, at+uint64(len(window)) == size)
		for _, data := range chunks {
			found.put(chunk.Sum(data), place{offset: at})
			at += uint64(len(data))
		}
	}
}

func (s *survey) close() {
	if s != nil && s.found != nil {
		s.found.close()
	}
}

// readChunk returns a patch's data if f has it at that offset, and else nil.
func readChunk(f *os.File, offset uint64, p patch) []byte {
	if f == nil {
		return nil
	}
	data := make([]byte, p.Size)
	if _, err := f.ReadAt(data, int64(offset)); err != nil || chunk.Sum(data) != p.Name {
		return nil
	}
	return data
}
