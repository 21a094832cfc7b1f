package upload

import (
	"testing"

	"meshvault/internal/api"
	"meshvault/internal/rpc"
)

func TestOnlyUploadsThatMustBeExpandedStartSlowly(t *testing.T) {
	for _, c := range []struct{ encoded, replies, fit int64 }{
		{batchSize, 0, maxInFlight / batchSize},
		{batchSize / 2, 0, firstUploads},
		{batchSize / 2, 5, firstUploads + 5},
		{batchSize / 2, 1000, maxInFlight / minWeight},
	} {
		b := batch{plain: batchSize, UploadRequest: api.UploadRequest{Bulk: rpc.Bulk{Parts: [][]byte{make([]byte, c.encoded)}}}}
		if fit := maxInFlight / b.weight(c.replies); fit != c.fit {
			t.Errorf("%d uploads of %d bytes fit after %d replies, want %d", fit, c.encoded, c.replies, c.fit)
		}
	}
}
