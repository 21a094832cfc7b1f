package pack

import "slices"

// Ambiguity is a stretch of a pack whose bytes may be any of several versions, or none.
type Ambiguity struct {
	Offset int
	// Versions are of one length, and have the likeliest first.
	Versions [][]byte
	// Agreed says that two sources gave the first, which is then almost surely right.
	Agreed bool
}

func (d Ambiguity) end() int { return d.Offset + len(d.Versions[0]) }

// Settle puts into buf, frame by frame, the versions with which the frame opens. The ambiguities
// ascend and do not overlap. A frame for which it finds none is left as a hole, for Salvage.
func (c *Cipher) Settle(buf []byte, ambiguities []Ambiguity) {
	s := settler{Cipher: c, buf: buf}
	for _, d := range ambiguities {
		s.take(d, 0)
	}
	for s.offset < len(buf) && len(ambiguities) > 0 {
		if ambiguities[0].end() <= s.offset {
			ambiguities = ambiguities[1:]
			continue
		}
		s.length = 0
		s.settle(ambiguities)
		s.offset += s.length
		for found := s.length > 0; !found && s.offset < len(buf); {
			s.offset++
			found = s.startsFrame(ambiguities)
		}
	}
}

// settler works on the frame at offset.
type settler struct {
	*Cipher
	scratch   scratch
	buf, room []byte
	// length is the frame's, once some version has shown its header.
	offset, length int
}

// take puts a version in place. What lies before the frame is settled, and stays.
func (s *settler) take(d Ambiguity, version int) {
	from := max(d.Offset, s.offset)
	copy(s.buf[from:], d.Versions[version][from-d.Offset:])
}

// startsFrame reports whether there is a header at offset, as the bytes are or by another version of one ambiguity.
func (s *settler) startsFrame(ambiguities []Ambiguity) bool {
	if _, ok := s.header(&s.scratch, s.buf[s.offset:], s.offset); ok {
		return true
	}
	i, _ := slices.BinarySearchFunc(ambiguities, s.offset+1, func(d Ambiguity, at int) int { return d.end() - at })
	if i == len(ambiguities) || ambiguities[i].Offset > s.offset {
		return false
	}
	return slices.ContainsFunc(ambiguities[i].Versions[1:], func(version []byte) bool {
		var head [headerSize]byte
		copy(head[:], s.buf[s.offset:])
		copy(head[:], version[s.offset-ambiguities[i].Offset:])
		_, ok := s.unmask(&s.scratch, head[:], s.offset, len(s.buf)-s.offset)
		return ok
	})
}

// settle tries each version of the ambiguities that lie in the header, and reports whether the frame opens.
func (s *settler) settle(ambiguities []Ambiguity) bool {
	if len(ambiguities) > 0 && ambiguities[0].Offset < s.offset+headerSize {
		for version := range ambiguities[0].Versions {
			if s.take(ambiguities[0], version); s.settle(ambiguities[1:]) {
				return true
			}
		}
		s.take(ambiguities[0], 0)
		return false
	}
	length, ok := s.header(&s.scratch, s.buf[s.offset:], s.offset)
	if !ok {
		return false
	}
	s.length = length
	if beyond := slices.IndexFunc(ambiguities, func(d Ambiguity) bool { return d.Offset >= s.offset+length }); beyond >= 0 {
		ambiguities = ambiguities[:beyond]
	}
	disputed := slices.DeleteFunc(slices.Clone(ambiguities), func(d Ambiguity) bool { return d.Agreed })
	return s.opens() || s.solve(disputed) || len(disputed) < len(ambiguities) && s.solve(ambiguities)
}

func (s *settler) opens() bool {
	contents, length := s.next(&s.scratch, s.room, s.buf, s.offset)
	if length > 0 {
		s.room = contents
	}
	return length > 0
}
