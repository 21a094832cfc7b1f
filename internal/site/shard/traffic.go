package shard

import "sync"

// Reads counts reads of shards, and the bytes from the first to the last that each wanted.
type Reads struct{ Count, Bytes uint64 }

func (r *Reads) add(from, to uint32) {
	if from < to {
		r.Count++
		r.Bytes += uint64(to - from)
	}
}

// Traffic is the reads that a node has been asked for. Metadata is manifest nodes and trailers, which flash can hold.
type Traffic struct{ Data, Metadata Reads }

type trafficMeter struct {
	mu               sync.Mutex
	requests, upkeep Traffic
}

func (m *trafficMeter) count(w Want, found *entry, background bool) {
	if found == nil || len(w.Ranges) == 0 {
		return
	}
	border := found.Size
	if part := found.header(w.Name).metadataPart(); part.Length > 0 {
		border = part.Offset
	}
	from, to := w.Ranges[0].Offset, w.Ranges[len(w.Ranges)-1].End()
	m.mu.Lock()
	defer m.mu.Unlock()
	traffic := &m.requests
	if background {
		traffic = &m.upkeep
	}
	traffic.Data.add(from, min(to, border))
	traffic.Metadata.add(max(from, border), to)
}

// Traffic returns the reads that someone waited for, and the others. It leaves out checks for rot.
func (s *Store) Traffic() (requests, upkeep Traffic) {
	s.reader.traffic.mu.Lock()
	defer s.reader.traffic.mu.Unlock()
	return s.reader.traffic.requests, s.reader.traffic.upkeep
}
