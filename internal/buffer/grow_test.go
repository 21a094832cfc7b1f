package buffer

import "testing"

func TestGrowKeepsTheElementsAndCopiesThemSeldom(t *testing.T) {
	var s []byte
	copied := 0
	for i := range 8 << 10 {
		before := cap(s)
		if s = Grow(s, 1<<10); cap(s) != before {
			copied += len(s)
		}
		s = s[:len(s)+1<<10]
		s[i<<10] = byte(i)
	}
	for i := range 8 << 10 {
		if s[i<<10] != byte(i) {
			t.Fatalf("part %d was lost", i)
		}
	}
	if copied > 2*len(s) || cap(s) > 2*len(s)+1<<10 {
		t.Errorf("%d bytes took %d of copying and %d of room", len(s), copied, cap(s))
	}
}
