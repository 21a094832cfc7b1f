package retention

import (
	"cmp"
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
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
	// Knew, if it turns the floor off, has the records of the switches in force that turn it on. It is nil before format 5.
	Knew *[]record.Dot `cbor:",omitzero" format:"5"`

	at record.Dot
}

// overrides reports whether a switch that turns the floor off was made in the knowledge of one that turns it on.
func (s floorSwitch) overrides(on floorSwitch) bool {
	return s.Seq > on.Seq && (s.Knew == nil || slices.Contains(*s.Knew, on.at))
}

func storedSwitches(r kv.Reader) (switches []floorSwitch) {
	for _, versions := range settings.Assigned(r, floorTopic) {
		for _, change := range versions.Changes {
			if s := (floorSwitch{at: change.At}); kv.Unmarshal(change.Value, &s) == nil {
				switches = append(switches, s)
			}
		}
	}
	return switches
}

// storedFloor returns the switches in force. One that turns the floor on comes after all that turned it off without knowing of it.
func storedFloor(r kv.Reader) api.Floor {
	switches, on, rank := storedSwitches(r), map[string]bool{}, map[record.Dot]uint64{}
	for _, s := range switches {
		if rank[s.at] = 2 * s.Seq; s.Off {
			continue
		}
		for _, off := range switches {
			if off.Off && !off.overrides(s) {
				rank[s.at] = max(rank[s.at], 2*off.Seq)
			}
		}
		on[s.Hosts] = true
		rank[s.at]++
	}
	slices.SortStableFunc(switches, func(a, b floorSwitch) int { return cmp.Compare(rank[a.at], rank[b.at]) })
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

// mayOverlap reports whether a host may match both patterns.
func mayOverlap(a, b string) bool {
	return glob.HasMeta(a) && glob.HasMeta(b) || glob.Match(a, b) || glob.Match(b, a)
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
		knew, seen := []record.Dot{}, gossip.TryOf(ctx).Seen
		for _, earlier := range storedSwitches(r) {
			if seen != 0 && ledger.Arrival(r, earlier.at) > seen && mayOverlap(s.Hosts, earlier.Hosts) { // Assign looks only at this pattern.
				return rpc.Errorf(rpc.Overtaken, "the floor has been changed since this command began")
			}
			if s.Seq = max(s.Seq, earlier.Seq+1); !earlier.Off {
				knew = append(knew, earlier.at)
			}
		}
		if s.Off && formats.BetweenSites(r) >= 5 {
			s.Knew = &knew
		} else if !s.Off { // A switch without Knew goes by Seq alone, and no count of switches reaches the date.
			s.Seq = max(s.Seq, uint64(max(clock.Now().UnixMilli(), 0)))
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
