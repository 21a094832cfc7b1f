package s3load

import (
	"math"
	"testing"

	"github.com/anishathalye/porcupine"
)

func TestModelJudgesHistories(t *testing.T) {
	type op = porcupine.Operation
	put := func(key int, etag, ifMatch string, status int) op {
		return op{Input: input{"PUT", key, etag, ifMatch}, Output: output{status: status}}
	}
	list := func(saw contents) op { return op{Input: input{verb: "LIST"}, Output: output{200, saw}} }
	for name, test := range map[string]struct {
		ops   []op
		legal bool
	}{
		"a lost write":                 {[]op{put(0, "a", "", 200), list(contents{})}, false},
		"a stale read":                 {[]op{put(0, "a", "", 200), put(0, "b", "", 200), {Input: input{verb: "GET"}, Output: output{200, contents{"a"}}}}, false},
		"two winners":                  {[]op{put(0, "a", "none", 200), put(0, "b", "none", 200)}, false},
		"a false refusal":              {[]op{put(0, "a", "", 200), put(0, "b", "a", 412)}, false},
		"an unanswered write, twice":   {[]op{put(0, "a", "", 0), list(contents{"a"}), put(0, "b", "", 200), list(contents{"a"})}, false},
		"an unanswered write, late":    {[]op{put(0, "a", "", 0), put(0, "b", "", 200), list(contents{"a"})}, true},
		"an unanswered write, dropped": {[]op{put(0, "a", "", 0), put(1, "b", "a", 404), list(contents{})}, true},
	} {
		for i := range test.ops {
			o := &test.ops[i]
			if o.Call, o.Return = int64(2*i), int64(2*i+1); o.Output == (output{}) {
				o.Return = math.MaxInt64
			}
		}
		if got := porcupine.CheckOperations(model, test.ops); got != test.legal {
			t.Errorf("%s: legal is %v", name, got)
		}
	}
}
