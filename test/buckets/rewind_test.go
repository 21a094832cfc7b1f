//go:build linux

package buckets

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// All was written since the last restore point, so only the hidden folder has it.
func TestABucketOpensAsItWasBeforeRansomware(t *testing.T) {
	t.Parallel()
	w, host := shared(t), newHost()
	at := w.atEachSite(t, host)
	c := at[0]
	c.create("repo")
	for _, name := range []string{"base", "log"} {
		c.put("repo", name, []byte("older"))
		c.put("repo", name, []byte(name))
	}
	attack := time.Now().Truncate(time.Second).Add(2 * time.Second)
	time.Sleep(time.Until(attack.Add(time.Second)))
	c.put("repo", "base", []byte("encrypted"))
	c.put("repo", "log", []byte("encrypted"))
	c.remove("repo", "log")
	c.put("repo", "note", []byte("pay"))
	at[1].await("repo", "note", []byte("pay"))

	points := pointsAt(t, w.Sites[1], host, "repo", "--make")
	harness.Exits(t, 0, w.Sites[1], nil, "bucket", "open", points[0].ID.Short(), "--as", "good", "--before", attack.Format(time.RFC3339))
	at[1].awaitNames("good", "base", "log")
	at[1].has("good", "base", []byte("base"))
	at[1].has("good", "log", []byte("log"))
}

func TestADeletedBucketIsFoundByItsRestorePoints(t *testing.T) {
	t.Parallel()
	w, host := shared(t), newHost()
	c := w.atEachSite(t, host)[0]
	for _, name := range []string{"gone", "kept"} {
		c.create(name)
		c.put(name, "base", []byte("base"))
		pointsAt(t, w.Sites[0], host, name, "--make")
	}
	c.remove("gone", "base")
	_, err := c.DeleteBucket(t.Context(), &sdk.DeleteBucketInput{Bucket: new("gone")})
	harness.Check(t, err)
	if deleted := ask[[]struct{ Name string }](t, w.Sites[0], "bucket", "list", "--deleted", "--host", host); len(deleted) != 1 || deleted[0].Name != "gone" {
		t.Errorf("the deleted buckets are %v", deleted)
	}
}

func TestRestorePointsHaveAPolicyThoughNoneIsSet(t *testing.T) {
	t.Parallel()
	site := start(t, mesh.Config{Sites: 1}).Sites[0]
	c := newKey(t, site, "db").at(t, site.Nodes[0])
	c.create("repo")
	c.put("repo", "base", []byte("base"))
	pointsAt(t, site, "db", "repo", "--make")
	if plan := harness.Exits(t, 0, site, nil, "policy", "apply", "--dry-run").Stdout; !bytes.Contains(plan, []byte("the default for buckets: within 7d")) {
		t.Errorf("the plan is %s", plan)
	}
}

func TestMergesOfASharedBucketLeaveNoRestorePoints(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 2, Trash: "168h"})
	at := w.atEachSite(t, "db")
	at[0].create("locks")
	harness.Exits(t, 0, w.Sites[0], nil, "bucket", "share", "locks", "--host", "db")
	at[0].put("locks", "lock", nil)
	at[1].awaitNames("locks", "lock")
	w.net.Partition(0)
	for i, c := range at {
		c.put("locks", "lock", fmt.Append(nil, i))
		c.put("locks", fmt.Sprint(i), nil)
	}
	w.net.Heal()
	for _, c := range at {
		c.awaitNames("locks", "0", "1", "lock")
	}
	points := pointsAt(t, w.Sites[0], "db", "locks", "--make")
	if len(points) != 1 {
		t.Fatalf("only one restore point was asked for: %+v", points)
	}
	harness.Exits(t, 0, w.Sites[0], nil, "bucket", "open", points[0].ID.Short(), "--as", "all", "--removed")
	listed, err := at[0].ListObjectVersions(t.Context(), &sdk.ListObjectVersionsInput{Bucket: new("all"), Prefix: new("lock")})
	harness.Check(t, err)
	if len(listed.Versions) != 3 {
		t.Errorf("it has %d of the three objects that the key had", len(listed.Versions))
	}
}
