package main

import (
	"context"
	"encoding/json"
	"time"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/workload"
	"github.com/meshvault/meshvault/test/sim/realnight"
)

// fleet is the night.Fleet of the first program. No virtual time passes while that works.
type fleet struct {
	in      *json.Decoder
	out     *json.Encoder
	tonight realnight.Tonight
	// pause is the time between nights in which the nodes can take note of changes to their disks.
	pause time.Duration
}

func (f *fleet) Hosts() ([]workload.Host, int) { return f.tonight.Hosts, f.tonight.Parallel }

func (f *fleet) Next(_ context.Context, weigh bool) (demand.Demand, error) {
	time.Sleep(f.pause)
	if err := f.out.Encode(realnight.Request{Weigh: weigh}); err != nil {
		return demand.Demand{}, err
	}
	f.tonight = realnight.Tonight{}
	err := f.in.Decode(&f.tonight)
	return f.tonight.Needed, err
}
