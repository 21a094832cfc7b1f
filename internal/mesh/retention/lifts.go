package retention

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// To lift a limit is to remove it, shorten it or point it elsewhere. That takes the recovery kit if the limit holds back one of
// the kit's, but a site can check only those that it has heard of. So a lift without the kit leaves a note of the old limit.
// A limit of the kit that was set apart from the note, and that the old limit would hold back, is stalled: it is never reached
// in the datasets of both, until the kit sets it again.

// liftTopic holds the reach of each limit that was lifted without the kit.
const liftTopic = "retention/1/lifted"

// reach is what a policy's or a retirement's limit covers.
type reach struct {
	// Policy has only a name, the patterns and the limit. It is nil for the retirement of Host.
	Policy *api.Policy `json:"policy,omitempty"`
	Host   string      `json:"host,omitempty"`
}

func reachOf(p api.Policy) reach {
	return reach{Policy: &api.Policy{Name: p.Name, Hosts: p.Hosts, ExceptHosts: p.ExceptHosts, Datasets: p.Datasets, DeleteAfterSeconds: p.DeleteAfterSeconds}}
}

func (c reach) covers(name catalog.DatasetName) bool {
	if c.Policy == nil {
		return c.Host == name.Host
	}
	return c.Policy.Covers(name.Host, name.Dataset)
}

func (c reach) label() string {
	if c.Policy == nil {
		return "the retirement of host " + c.Host
	}
	return "policy " + c.Policy.Name
}

// mayHoldBack reports whether a limit can end later than one of another setting, where both cover a dataset.
// A retirement's counts from another time than a policy's, so either of those can.
func (c reach) mayHoldBack(other reach) bool {
	if c.Policy == nil || other.Policy == nil {
		return c.Policy != other.Policy
	}
	return c.Policy.Name != other.Policy.Name && c.Policy.DeleteAfterSeconds >= other.Policy.DeleteAfterSeconds
}

// setReach is a reach, and the change that has set or lifted it.
type setReach struct {
	reach
	settings.Change
}

func storedLifts(r kv.Reader) (all []setReach) {
	for _, c := range slices.Concat(settings.LastChanges(r, liftTopic)...) {
		if one := (setReach{Change: c}); json.Unmarshal(c.Value, &one.reach) == nil {
			all = append(all, one)
		}
	}
	return all
}

func kitPolicies(r kv.Reader) (all []setReach) {
	for _, c := range slices.Concat(settings.LastChanges(r, policyTopic)...) {
		if p := (api.Policy{}); json.Unmarshal(c.Value, &p) == nil && p.WithKit {
			all = append(all, setReach{reachOf(p), c})
		}
	}
	return all
}

func kitRetirements(r kv.Reader) (all []setReach) {
	for _, v := range settings.Assigned(r, retirementTopic) {
		for _, c := range v.Changes {
			if rt := (retirement{}); kv.Unmarshal(c.Value, &rt) == nil && rt.WithKit {
				all = append(all, setReach{reach{Host: v.Name}, c})
			}
		}
	}
	return all
}

// positionsOf returns the least vector that has some changes, or nil.
func positionsOf(changes ...[]setReach) (heard record.Vector) {
	for _, c := range slices.Concat(changes...) {
		if heard == nil {
			heard = record.Vector{}
		}
		heard[c.At.Log] = max(heard[c.At.Log], c.At.Seq)
	}
	return heard
}

// liftOfPolicy returns the limits of a policy that its next value lifts. That is nil for a removal.
func liftOfPolicy(r kv.Reader, name string, next *api.Policy) (lifted []reach) {
	for _, value := range settings.ValuesOf(r, policyTopic, name) {
		var old api.Policy
		if json.Unmarshal(value, &old) != nil || old.DeleteAfterSeconds == 0 {
			continue
		}
		if next == nil || next.DeleteAfterSeconds < old.DeleteAfterSeconds ||
			!slices.Equal(next.Hosts, old.Hosts) || !slices.Equal(next.ExceptHosts, old.ExceptHosts) || !slices.Equal(next.Datasets, old.Datasets) {
			lifted = append(lifted, reachOf(old))
		}
	}
	return lifted
}

// notesOf returns the assignments that note a try's lifts. They must follow its changes in one entry of the site's log. A limit of the
// kit that has heard of a note has then heard of the lift, and the note puts in doubt what a site expired between the two.
func notesOf(r kv.Reader, try settings.Try, lifted []reach) (notes []settings.Assignment) {
	if len(lifted) == 0 {
		return nil
	}
	heard := positionsOf(kitPolicies(r), kitRetirements(r))
	for i, one := range lifted {
		value, _ := json.Marshal(one) // It has only strings and a number.
		notes = append(notes, settings.Assignment{
			Topic: liftTopic, Name: fmt.Sprintf("%s/%d", try.Key, i), Value: value, Label: "the lift of " + one.label(),
			Try: settings.Try{Key: try.Key}, Heard: heard, Retains: i == len(lifted)-1,
		})
	}
	return notes
}

// stall is a limit of the kit, and one that was lifted apart from it.
type stall struct{ kit, lifted reach }

func (s stall) covers(name catalog.DatasetName) bool {
	return s.kit.covers(name) && s.lifted.covers(name)
}

func storedStalls(r kv.Reader) (all []stall) {
	lifts := storedLifts(r)
	if len(lifts) == 0 {
		return nil
	}
	policies, retirements := kitPolicies(r), kitRetirements(r)
	for _, lifted := range lifts {
		kits := policies
		if lifted.Policy != nil {
			kits = slices.Concat(policies, retirements)
		}
		for _, kit := range kits {
			if kit.ApartFrom(lifted.Change) && lifted.mayHoldBack(kit.reach) {
				all = append(all, stall{kit.reach, lifted.reach})
			}
		}
	}
	return all
}

// Stalled returns the labels of the kit's limits that are stalled in some dataset.
func Stalled(c *catalog.Catalog, r kv.Reader) (labels []string) {
	for _, s := range storedStalls(r) {
		host := max(s.kit.Host, s.lifted.Host) // One of them at most is a retirement.
		for name := range c.Snapshots.Datasets(r, catalog.DatasetName{Host: host}) {
			if host != "" && name.Host != host {
				break
			}
			if s.covers(name) {
				labels = append(labels, s.kit.label())
				break
			}
		}
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}
