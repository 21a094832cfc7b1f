package latest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
)

// ErrAmbiguous is wrapped by the error for a request that could mean several hosts, datasets or machines.
var ErrAmbiguous = errors.New("the latest snapshot could be that of")

// CheckOne fails if a request could mean any of the other histories as well as the chosen one. The error names the choices.
func CheckOne(req *api.LatestRequest, chosen api.History, others []api.History) error {
	choices := slices.DeleteFunc(slices.Clone(others), func(other api.History) bool { return !req.Ambiguous(chosen, other) })
	if len(choices) == 0 {
		return nil
	}
	choices = append(choices, chosen)
	slices.SortFunc(choices, func(a, b api.History) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Dataset, b.Dataset), cmp.Compare(a.Machine, b.Machine))
	})
	choices = slices.Compact(choices)
	var names []string
	for _, h := range choices {
		if name := h.Host + "/" + h.Dataset; len(names) == api.MaxRivals {
			names = append(names, "and others")
			break
		} else if h.Machine != 0 {
			names = append(names, fmt.Sprintf("%s on machine %s", name, h.Machine))
		} else {
			names = append(names, name)
		}
	}
	kind, flag := "machines", "--machine"
	if slices.ContainsFunc(choices, func(h api.History) bool { return h.Host != chosen.Host }) {
		kind, flag = "hosts", "--host"
	} else if slices.ContainsFunc(choices, func(h api.History) bool { return h.Dataset != chosen.Dataset }) {
		kind, flag = "datasets", "--dataset"
	}
	return fmt.Errorf("%w several %s: %s; name one with %s, or a snapshot by its ID", ErrAmbiguous, kind, strings.Join(names, ", "), flag)
}

// checkRivals is CheckOne of all histories that any site has named.
func (all replies) checkRivals(req *api.LatestRequest) error {
	best, newest := all.newest()
	if newest == nil && best == nil {
		return nil
	} else if newest == nil {
		newest = best.Listed
	}
	chosen := newest.History()
	var others []api.History
	for _, r := range all.relevant() {
		others = append(others, r.Rivals...)
		for _, info := range []*api.SnapshotInfo{r.Listed, r.Pending} {
			if info != nil && !all.expired(info.ID) {
				others = append(others, info.History())
			}
		}
	}
	// The site that has the newest snapshot may not yet know that the dataset is cloned.
	if slices.ContainsFunc(others, func(h api.History) bool {
		return h.Machine != 0 && h.Host == chosen.Host && h.Dataset == chosen.Dataset
	}) {
		chosen.Machine = newest.Snapshot.Machine
	}
	return CheckOne(req, chosen, others)
}
