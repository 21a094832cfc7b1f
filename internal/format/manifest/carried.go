package manifest

// Under returns e as it is inside a directory with the given mark: carried, if the directory is.
func (e *Entry) Under(mark *Carry) *Entry {
	if mark == nil || e.Carried != nil {
		return e
	}
	marked := *e
	marked.Carried = mark
	return &marked
}

// CarryStack passes the marks of directories down during a depth-first walk. The zero value is ready.
type CarryStack struct {
	marks  []*Carry
	depths []int
}

// Enter must see each entry after the directories above it. It returns e Under the nearest of their marks.
func (s *CarryStack) Enter(path *Path, e *Entry) *Entry {
	n := len(s.depths)
	for n > 0 && s.depths[n-1] >= path.Depth() {
		n--
	}
	s.marks, s.depths = s.marks[:n], s.depths[:n]
	if e.Carried != nil {
		s.marks, s.depths = append(s.marks, e.Carried), append(s.depths, path.Depth())
	} else if n > 0 {
		return e.Under(s.marks[n-1])
	}
	return e
}

func (c *Carry) equal(o *Carry) bool { return c == o || c != nil && o != nil && *c == *o }
