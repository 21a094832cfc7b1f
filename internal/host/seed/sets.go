package seed

import (
	"cmp"
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
)

// setsOf returns the sets that some disks belong to, with those disks as Taken. One without a label belongs to none.
func setsOf(dirs []string) (sets []api.SeedSet) {
	for _, dir := range dirs {
		l, err := readLabel(dir)
		if err != nil {
			continue
		}
		name := cmp.Or(l.Set, l.Seed)
		i := slices.IndexFunc(sets, func(s api.SeedSet) bool { return s.Name == name })
		if i < 0 {
			i, sets = len(sets), append(sets, api.SeedSet{Name: name, Disks: l.Disks})
		}
		if !slices.Contains(sets[i].Taken, l.Disk) {
			sets[i].Taken = append(sets[i].Taken, l.Disk)
		}
	}
	return sets
}

// Destinations returns the sites for which some disks were written. One without a label has none.
func Destinations(dirs []string) (sites []string) {
	for _, dir := range dirs {
		if l, err := readLabel(dir); err == nil && !slices.Contains(sites, l.For) {
			sites = append(sites, l.For)
		}
	}
	return sites
}

// announce tells the site of the sets of which more disks are to come. One
// that is all here can be taken in again, should this import be stopped.
func announce(ctx context.Context, site *client.Site, dirs []string) error {
	open := slices.DeleteFunc(setsOf(dirs), api.SeedSet.Complete)
	for i := range open {
		open[i].Taken = nil
	}
	return note(ctx, site, open)
}

func note(ctx context.Context, site *client.Site, sets []api.SeedSet) error {
	for _, set := range sets {
		if _, err := client.Call(ctx, site, api.NoteSeeding, &set); err != nil {
			return err
		}
	}
	return nil
}
