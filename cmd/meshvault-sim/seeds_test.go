package main

import (
	"slices"
	"testing"
)

func TestSeedsAreNumbersAndRanges(t *testing.T) {
	seeds, err := parseSeeds("7,1-3,100-")
	if err != nil {
		t.Fatal(err)
	}
	var first []uint64
	for seed := range seeds {
		first = append(first, seed)
		if len(first) == 6 {
			break
		}
	}
	if !slices.Equal(first, []uint64{7, 1, 2, 3, 100, 101}) {
		t.Errorf("got %v", first)
	}
	for _, bad := range []string{"", "-", "-3", "3-1", "1,,2", "x", "1-2-3", "99999999999999999999"} {
		if _, err := parseSeeds(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
