package checker

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// bucketHistory reads steps such as "put a x; list-objects b x y". Each has a kind, a site and objects, and fails if
// its kind ends in "!". An object's key is its first letter, and "@" gives its version. "wipe" rolls a site back, and "rest" lasts to the end.
func bucketHistory(steps string) History {
	h := History{Header: Header{Sites: []string{"a", "b"}}}
	for i, step := range strings.Split(steps, ";") {
		words := append(strings.Fields(step), "")
		kind, failed := strings.CutSuffix(words[0], "!")
		e := Event{Seq: i + 1, Kind: Kind(kind), Site: words[1], Bucket: "repo", Start: time.Duration(2*i + 1), End: time.Duration(2*i + 2)}
		for _, name := range words[2:max(2, len(words)-1)] {
			tag, version, _ := strings.Cut(name, "@")
			e.Objects = append(e.Objects, Object{Key: name[:1], ETag: tag, Version: version})
		}
		if failed {
			e.Exit = 1
		}
		switch e.Kind {
		case "wipe":
			e.Kind, e.Effect = Fault, SiteWiped
		case Rest:
			e.End = time.Hour
		case "replace":
			e.Kind, e.Replaces, e.Object = Put, true, e.Objects[0]
		case Put, Delete, Lock, Get:
			e.Object, e.Digest = e.Objects[0], e.Objects[len(e.Objects)-1].ETag
		default:
		}
		h.Events = append(h.Events, e)
	}
	return h
}

func TestBucketPromises(t *testing.T) {
	const (
		both  = "put a x; list-objects b x; "
		apart = both + "delete a x; put b y; list-objects a; list-objects b x y; rest; list-objects a y; list-objects b y; open-point a x y; "
	)
	for _, c := range []struct {
		breaks             Promise
		past, right, wrong string
	}{
		{BucketSaved, "put a x; ", "list-objects a x", "list-objects a"},
		{BucketSaved, "put! a x; list-objects b x; ", "list-objects a", "list-objects b"},
		{BucketSaved, "put a x; ", "wipe a; list-objects a", "wipe b; list-objects a"},
		{BucketSaved, "put a x; ", "delete! a x; list-objects a x", "delete a x; list-objects a x"},
		{BucketSaved, "replace a x1; replace a x2; ", "list-objects a x2", "list-objects a x1"},
		{BucketPrefix, "put a d; put a i; ", "list-objects b d", "list-objects b i"},
		{BucketPrefix, both + "delete a x; put a y; ", "list-objects b y", "list-objects b x y"},
		{BucketPrefix, both + "put a y; delete a x; ", "list-objects b x", "list-objects b"},
		{BucketPrefix, both + "put b y; wipe a; ", "list-objects a x y", "list-objects a y"},
		{BucketPrefix, both + "put b x2; ", "list-objects a x2 x", "list-objects a x x2"},
		{BucketSaved, both + "delete a x; replace a i1; replace b i2; ", "list-objects a i2", "list-objects a x i2"},
		{BucketSaved, both + "replace b i1; replace a i2; delete a x; ", "list-objects a i1", "list-objects a x i1"},
		{BucketSame, "put a x; ", "list-objects b x", "list-objects b y"},
		{BucketSame, "put a x; ", "get a x", "get a x other"},
		{BucketSame, "put a x; rest; list-objects a x; ", "list-objects b; list-objects b x", "list-objects b"},
		{BucketSame, "rest; list-objects a; ", "list-objects b", "list-objects! b"},
		{BucketSame, "put a x@1; list-objects a x@1; ", "list-objects b x@1", "list-objects b x@2"},
		{BucketRewind, "rest; list-objects a; list-objects b; ", "open-point b", "open-point! b"},
		{BucketApart, apart, "open-clash a x y", "open-clash b x y"},
		{BucketRewind, "put a x; delete a x; rest; list-objects a; list-objects b; ", "open-point b x", "open-point b"},
		{BucketLocked, both + "lock a x; ", "delete b x; delete! a x", "delete a x"},
		{BucketLocked, both + "delete a x; lock b x; put b y; ", "list-objects a x y", "list-objects a y"},
		{BucketKept, both, "delete! a x; get! b x", "get! b x"},
	} {
		if got := Judge(bucketHistory(c.past + c.right)).Violations; len(got) > 0 {
			t.Errorf("%s%s: %v", c.past, c.right, got)
		}
		got := Judge(bucketHistory(c.past + c.wrong)).Violations
		if len(got) == 0 || slices.ContainsFunc(got, func(v Violation) bool { return v.Promise != c.breaks }) {
			t.Errorf("%s%s must break %s alone: %v", c.past, c.wrong, c.breaks, got)
		}
	}
}
