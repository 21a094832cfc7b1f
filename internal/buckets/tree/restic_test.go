package tree_test

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/buckets/tree/treetest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

func TestABackupThatAppearsUnderResticsLockIsAClash(t *testing.T) {
	type changes = []bucket.Change
	key := func(folder, digit string) string { return folder + "/" + strings.Repeat(digit, 64) }
	put := func(folder, digit string) bucket.Change { return bucket.Put{Key: key(folder, digit)} }
	lock, backup := changes{put("repo/locks", "1")}, changes{put("repo/data/22", "2"), put("repo/snapshots", "2")}
	for name, c := range map[string]struct {
		before, ours, theirs changes
		clash                bool
	}{
		"a backup":                      {nil, lock, backup, true},
		"a backup that is under way":    {nil, lock, changes{put("repo/locks", "2")}, true},
		"only data":                     {nil, lock, backup[:1], false},
		"another repository":            {nil, changes{put("other/locks", "1")}, backup, false},
		"a lock that is gone":           {nil, append(lock, bucket.Delete{Key: key("repo/locks", "1")}), backup, false},
		"a lock that both knew":         {lock, changes{put("repo/data/11", "1")}, backup, false},
		"a backup under the site's own": {nil, append(lock, backup...), changes{put("repo/data/11", "1")}, false},
	} {
		for _, settings := range []bucket.Settings{{}, {Versioning: bucket.Enabled}} {
			n := treetest.NewNodes()
			a, b, s := twoSites(n, settings)
			s = a.change(t, n, s, c.before...)
			base, theirs := a.change(t, n, s, bucket.Put{Key: "k"}), b.change(t, n, s, c.theirs...)
			ours := a.change(t, n, base, c.ours...)
			_, here := n.Merge(ours, theirs)
			_, there := n.Merge(theirs, ours)
			begun, _ := n.Merge(base, theirs)
			_, meanwhile, err := tree.MergeSince(t.Context(), n, base, begun, ours)
			if err != nil || here != c.clash || there != c.clash || meanwhile != c.clash {
				t.Errorf("%s, %+v: a clash here: %t, there: %t, during a merge: %t, %v", name, settings, here, there, meanwhile, err)
			}
		}
	}
}
