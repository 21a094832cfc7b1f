//go:build linux

package compat

import (
	"fmt"
	"os"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// listing describes every object, or the failure to list them.
func (b *bucket) listing() (all string) {
	out, err := b.ListObjectsV2(b.t.Context(), &sdk.ListObjectsV2Input{Bucket: b.name})
	if err != nil {
		return fmt.Sprintf("%p: %v", b, err)
	}
	for _, o := range out.Contents {
		all += fmt.Sprintln(*o.Key, *o.ETag, *o.Size, *o.LastModified)
	}
	return all
}

// A merge of release 0.6 writes again what the side with the later index shows, and this release's does not.
func TestWhileTheLastReleaseIsUpgradedSitesAgreeAfterAClash(t *testing.T) {
	old := os.Getenv("MESHVAULT_PREVIOUS")
	if old == "" {
		t.Skip("set MESHVAULT_PREVIOUS to a build of the last release")
	}
	self, err := os.Executable()
	harness.Check(t, err)
	m := harness.Start(t, mesh.Config{Program: old, Sites: 2})
	stop := func(site int) {
		for _, n := range m.Sites[site].Nodes {
			n.Stop()
		}
	}
	start := func(site int) {
		for _, n := range m.Sites[site].Nodes {
			n.Program = []string{self, old}[site]
			harness.Check(t, n.Start())
		}
	}
	stop(0)
	start(0)
	harness.Check(t, m.WaitHealthy(t.Context()))
	at := []*bucket{newClient(t, "db", "repo", m.Sites[0].Nodes...), newClient(t, "db", "repo", m.Sites[1].Nodes...)}
	put := func(site int, key, data string) {
		harness.Eventually(t, "a put", func() bool {
			_, err := at[site].save(t.Context(), key, []byte(data))
			return err == nil
		})
	}
	agree := func(keys ...string) {
		harness.Eventually(t, "the sites to agree", func() bool {
			listed := at[0].listing()
			return listed == at[1].listing() && strings.Contains(listed, keys[0]+" ") && strings.Contains(listed, keys[1]+" ")
		})
	}
	_, err = at[0].CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: at[0].name})
	harness.Check(t, err)
	for loser := range at {
		winner, data, ends := 1-loser, fmt.Sprint("data-", loser), []string{fmt.Sprint("lost-", loser), fmt.Sprint("won-", loser)}
		put(loser, data, data)
		put(loser, "index", data)
		agree(data, "index")
		stop(winner)
		_, err = at[loser].DeleteObject(t.Context(), &sdk.DeleteObjectInput{Bucket: at[loser].name, Key: &data})
		harness.Check(t, err)
		put(loser, "index", ends[0])
		put(loser, ends[0], "")
		stop(loser)
		start(winner)
		put(winner, "index", ends[1])
		put(winner, ends[1], "")
		start(loser)
		agree(ends...)
		if index, err := at[loser].read(t.Context(), "index"); err != nil || string(index) != ends[1] {
			t.Errorf("the index is %q: %v", index, err)
		}
	}
}
