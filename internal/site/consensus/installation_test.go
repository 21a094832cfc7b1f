package consensus

import "testing"

func TestWhichNodesARebuildLeavesBehind(t *testing.T) {
	const installation, ownLife, otherLife, memberDisk, otherDisk = 7, 1, 2, 10, 20
	founders := []Peer{{"s-1", "a"}, {"s-2", "b"}, {"s-3", "c"}}
	founder := Config{Self: founders[0], Founders: founders, Installation: installation}
	added := Config{Self: Peer{"s-9", "z"}, Founders: founders, Installation: installation}
	site, empty := membership{Lineage: ownLife, Members: []Member{{Name: "s-2", ID: memberDisk}}}, membership{}
	for name, c := range map[string]struct {
		self          Config
		members       membership
		other         string
		installation  int64
		lineage, disk uint64
		want          bool
	}{
		"its name has gone to another disk":        {founder, site, "s-2", 0, ownLife, otherDisk, true},
		"its name has gone, and it was emptied":    {founder, site, "s-2", 0, 0, otherDisk, true},
		"its name is for a site that is to form":   {founder, empty, "s-2", 0, otherLife, otherDisk, true},
		"it stays, with the site's data":           {founder, site, "s-2", 0, ownLife, memberDisk, false},
		"it stays, with the old machines' data":    {founder, site, "s-3", 0, otherLife, otherDisk, true},
		"it is not named, and has the site's data": {founder, site, "s-4", 0, ownLife, otherDisk, false},
		"it is not named, and has the old data":    {founder, site, "s-4", 0, otherLife, otherDisk, true},
		"it is not named, and is empty":            {founder, site, "s-4", 0, 0, otherDisk, false},
		"it is not named, and this node is empty":  {founder, empty, "s-4", 0, otherLife, otherDisk, false},
		"it has admitted this node":                {added, empty, "s-2", 0, ownLife, memberDisk, false},
		"it is of the same rebuild":                {founder, site, "s-2", installation, otherLife, otherDisk, false},
		"it is of a later rebuild":                 {founder, site, "s-2", installation + 1, otherLife, otherDisk, false},
	} {
		for _, addr := range []string{"a", "b", "c", "elsewhere"} {
			other := hello{Peer: Peer{c.other, addr}, Installation: c.installation, Disk: c.disk, Lineage: c.lineage, Applied: entryID{Index: c.lineage}}
			if got := c.self.fences(c.members, &other); got != c.want {
				t.Errorf("%s, at %s: fenced: %v", name, addr, got)
			}
		}
	}
}
