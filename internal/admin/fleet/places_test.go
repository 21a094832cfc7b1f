package fleet

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
)

func TestHostsWithMostToSendGoFirst(t *testing.T) {
	hosts := []string{"large", "new", "small", "vast"}
	mostFirst(hosts, map[string]uint64{"large": 100, "small": 0, "vast": 1000})
	if got := fmt.Sprint(hosts); got != "[new vast large small]" {
		t.Error(got)
	}
}

func TestAHostHasOnlyAFewWaitingPolls(t *testing.T) {
	var b board
	b.init()
	var polls []*parked
	for i := range 3 * maxPolls {
		p, _ := b.park("web", &api.PollRequest{Instance: [16]byte{byte(i)}})
		polls = append(polls, p)
	}
	for i, p := range polls {
		if waits := i >= 2*maxPolls; p.replaced == waits {
			t.Errorf("poll %d is replaced: %v", i, p.replaced)
		}
	}
}
