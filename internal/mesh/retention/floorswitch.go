package retention

import (
	"cmp"
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// floorTopic holds a floorSwitch under each pattern of hosts that `policy floor` was given.
const floorTopic = "policy-floor"

// floorSwitch is one use of `policy floor`.
type floorSwitch struct {
	Hosts string
	Off   bool
	// Seq exceeds that of every switch that the site had heard of.
	Seq uint64
}

// rank orders the switches. Of two with one Seq, the one that turns the floor on is the later.
func (s floorSwitch) rank() uint64 {
	if s.Off {
		return 2 * s.Seq
	}
	return 2*s.Seq + 1
}

// storedFloor returns the switches in force. If one pattern was turned both on and off at sites that were apart, it is on.
func storedFloor(r kv.Reader) api.Floor {
	switches, on := settings.InForce[floorSwitch](r, floorTopic), map[string]bool{}
	for _, s := range switches {
		on[s.Hosts] = on[s.Hosts] || !s.Off
	}
	slices.SortStableFunc(switches, func(a, b floorSwitch) int { return cmp.Compare(a.rank(), b.rank()) })
	floor := api.Floor{{Hosts: "*", On: true}}
	for _, s := range switches {
		if s.Off && on[s.Hosts] {
			continue
		}
		floor = slices.DeleteFunc(floor, func(earlier api.FloorRule) bool { return s.Hosts == "*" || earlier.Hosts == s.Hosts })
		if s.Off || len(floor) != 1 || !floor[0].On { // Otherwise it is on for all already.
			floor = append(floor, api.FloorRule{Hosts: s.Hosts, On: !s.Off})
		}
	}
	return floor
}

func floorIsOn(floor api.Floor, host string) bool {
	for _, rule := range slices.Backward(floor) {
		if glob.Match(rule.Hosts, host) {
			return rule.On
		}
	}
	return true
}

func (t *Retention) turnFloorOn(ctx context.Context, req *api.FloorRequest) (*rpc.Empty, error) {
	return &rpc.Empty{}, t.switchFloor(ctx, floorSwitch{Hosts: req.Hosts})
}

func (t *Retention) turnFloorOff(ctx context.Context, req *api.FloorRequest) (*rpc.Empty, error) {
	return &rpc.Empty{}, t.switchFloor(ctx, floorSwitch{Hosts: req.Hosts, Off: true})
}

func (t *Retention) switchFloor(ctx context.Context, s floorSwitch) error {
	if err := glob.Check(s.Hosts); err != nil {
		return rpc.Errorf(rpc.Invalid, "%w", err)
	}
	err := t.config.Group.Read(ctx, func(r kv.Reader) error {
		for _, earlier := range settings.InForce[floorSwitch](r, floorTopic) {
			s.Seq = max(s.Seq, earlier.Seq+1)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return t.config.Gossip.Assign(ctx, settings.Assignment{
		Topic: floorTopic, Name: s.Hosts, Value: kv.Encode(s), Label: "the floor for " + s.Hosts, Retains: true,
	})
}
