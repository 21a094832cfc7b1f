package members_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

func TestOnlyTheLatestIntentRetiresAndNotForEver(t *testing.T) {
	a, _, _ := catalogtest.Found(t)
	first, second := members.Intent{Key: record.Key{1}, Sites: []string{"b"}}, members.Intent{Key: record.Key{2}, Sites: []string{"c"}}
	members.Intend(a.Disk, first)
	members.Intend(a.Disk, second)
	err := a.Mesh.RetireAsIntended(a.Log, a.Disk, first.Key)
	members.DropIntent(a.Disk, first.Key)
	if leaving := members.Leaving(a.Disk); err == nil || !slices.Equal(leaving, second.Sites) {
		t.Errorf("the replaced intent gave %v, and %v are leaving", err, leaving)
	}
	a.Trash.Tick(a.Disk, time.Hour)
	if err := a.Mesh.RetireAsIntended(a.Log, a.Disk, second.Key); err == nil || len(members.Leaving(a.Disk)) > 0 {
		t.Errorf("an hour later the intent gave %v, and %v are leaving", err, members.Leaving(a.Disk))
	}
}
