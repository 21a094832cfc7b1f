//go:build linux

package buckets

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/test/harness"
)

// filesIn returns the contents of the files below a folder, by path.
func filesIn(t *testing.T, dir string) map[string]string {
	t.Helper()
	files := map[string]string{}
	harness.Check(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			var data []byte
			data, err = os.ReadFile(filepath.Join(dir, path))
			files[path] = string(data)
		}
		return err
	}))
	return files
}

func TestAnArchiveGivesObjectsBackUnderTheirKeys(t *testing.T) {
	t.Parallel()
	w, host := shared(t), newHost()
	site, archive, target := w.Sites[0], t.TempDir(), t.TempDir()
	c := newKey(t, site, host).at(t, site.Nodes[0])
	harness.Check(t, failure(c.CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: new("repo"), ObjectLockEnabledForBucket: new(true)})))
	c.put("repo", "backup.info", []byte("replaced"))
	c.put("repo", "deleted", []byte("deleted"))
	c.remove("repo", "deleted")
	long := strings.Repeat("some-folder/", 80)
	for _, end := range []string{"long 1", "long 2"} {
		c.put("repo", long+end, []byte(end))
		c.remove("repo", long+end)
	}
	c.put("repo", "folder/", nil)
	want := map[string]string{}
	for key, path := range map[string]string{
		"backup.info": "backup.info", "archive/db/0001": "archive/db/0001", "archive/db.old": "archive/db.old", "archive/db-2/ü #": "archive/db-2/ü #",
		"backup.info/below": ".meshvault-keys/backup%2Einfo%2Fbelow", "../up": ".meshvault-keys/%2E%2E%2Fup", "a//b": ".meshvault-keys/a%2F%2Fb",
		"full/": ".meshvault-keys/full%2F", ".meshvault-keys/full%2F": ".meshvault-keys/%2Emeshvault-keys%2Ffull%252F",
	} {
		want[path] = string(noise(key, 600_000))
		c.put("repo", key, []byte(want[path]))
	}
	points := pointsAt(t, site, host, "repo", "--make")
	point, from := points[len(points)-1].ID.Short(), []string{"--from", archive, "--kit", w.Kit}
	harness.Exits(t, 0, site, nil, "export", point, "--to", archive)
	says := func(args ...string) string {
		return string(harness.Exits(t, 0, site, nil, append(args, from...)...).Stdout)
	}

	says("restore", point, "--target", target, "--verify")
	if got := filesIn(t, target); !maps.Equal(got, want) {
		t.Errorf("the restore has written %q", slices.Sorted(maps.Keys(got)))
	}
	harness.Check(t, failure(os.ReadDir(filepath.Join(target, "folder"))))
	if !strings.Contains(says("snapshots"), point) || says("dump", point+":/archive/db/0001") != want["archive/db/0001"] {
		t.Error("the archive does not list the point, or dumps other bytes")
	}
	target = t.TempDir()
	says("restore", point+":/.meshvault-versions", "--target", target)
	all := slices.Collect(maps.Values(filesIn(t, target)))
	for _, old := range []string{"replaced", "deleted", "long 1", "long 2"} {
		if !slices.Contains(all, old) {
			t.Errorf("the older version %q is out of reach", old)
		}
	}
}
