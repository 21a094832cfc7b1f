//go:build linux

package buckets

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func failure[T any](_ T, err error) error { return err }

// way is a kind of request, for the bucket repo and its object log.
type way struct {
	name string
	try  func(c client) error
}

var waysIn = []way{
	{"ListBuckets", func(c client) error { return failure(c.ListBuckets(c.t.Context(), nil)) }},
	{"ListObjects", func(c client) error {
		return failure(c.ListObjectsV2(c.t.Context(), &sdk.ListObjectsV2Input{Bucket: new("repo")}))
	}},
	{"GetObject", func(c client) error { return failure(c.tryGet("repo", "log")) }},
	{"PutObject", func(c client) error { return c.tryPut("repo", "log", []byte("junk")) }},
	{"PutObject with a condition", func(c client) error {
		return failure(c.PutObject(c.t.Context(), &sdk.PutObjectInput{Bucket: new("repo"), Key: new("last"), IfNoneMatch: new("*")}))
	}},
	{"CopyObject", func(c client) error {
		return failure(c.CopyObject(c.t.Context(), &sdk.CopyObjectInput{Bucket: new("repo"), Key: new("copy"), CopySource: new("repo/log")}))
	}},
	{"CreateMultipartUpload", func(c client) error {
		return failure(c.CreateMultipartUpload(c.t.Context(), &sdk.CreateMultipartUploadInput{Bucket: new("repo"), Key: new("log")}))
	}},
	{"DeleteObject", func(c client) error {
		return failure(c.DeleteObject(c.t.Context(), &sdk.DeleteObjectInput{Bucket: new("repo"), Key: new("log")}))
	}},
	{"CreateBucket", func(c client) error {
		return failure(c.CreateBucket(c.t.Context(), &sdk.CreateBucketInput{Bucket: new("repo")}))
	}},
}

// forgotten returns a key of the same host of whose issue no site knows, as if its site had been lost.
func (k key) forgotten(t *testing.T, w world, host string, nonce byte) key {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(w.Kit, "nodes", w.Sites[0].Nodes[0].Name, "credentials.pem"))
	harness.Check(t, err)
	credentials, err := trust.ParseNode(text)
	harness.Check(t, err)
	accessKey := trust.NewAccessKey(host, trust.AccessKeyNonce{nonce})
	k.AccessKey, k.SecretKey, k.Key = string(accessKey), credentials.SecretKey(accessKey), string(accessKey.Fingerprint())
	return k
}

func TestEveryRuleOfAdmissionHoldsOnEveryWayIn(t *testing.T) {
	t.Parallel()
	revoke := func(role string, forgotten bool) func(*testing.T, world, *key) {
		return func(t *testing.T, w world, k *key) {
			if forgotten {
				*k = k.forgotten(t, w, "db", 0)
			}
			harness.Exits(t, 0, w.Sites[0], nil, "credential", "revoke", role, "db")
		}
	}
	for name, rule := range map[string]struct {
		sites int
		// bring makes the rule apply to the key at the first node of the first site.
		bring        func(*testing.T, world, *key)
		code, reason string
		// serves names the ways that stay open.
		serves []string
	}{
		"a revoked key":                     {1, revoke("bucket-key", false), "InvalidAccessKeyId", "is revoked", nil},
		"a forgotten key of a revoked host": {1, revoke("host", true), "ServiceUnavailable", "a revocation may cover", nil},
		"a retired site": {2, func(t *testing.T, w world, _ *key) {
			harness.Exits(t, 0, w.Sites[1], nil, "site", "retire", w.Sites[0].Name, "--force")
		}, "ServiceUnavailable", "is retired", []string{"ListBuckets", "ListObjects", "GetObject"}},
		"old machines":                       {2, replaceMachines, "ServiceUnavailable", "old machines", nil},
		"a rolled-back site":                 {2, rollBack, "ServiceUnavailable", "was rolled back, and is fetching", nil},
		"a rebuilt site that misses a third": {3, rebuildWithoutThird, "ServiceUnavailable", "rebuilding", nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, mesh.Config{Sites: rule.sites, Trash: "168h"})
			k, node := newKey(t, w.Sites[0], "db"), w.Sites[0].Nodes[0]
			k.at(t, node).create("repo")
			k.at(t, node).put("repo", "log", []byte("old"))
			k.at(t, w.Sites[rule.sites-1].Nodes[0]).await("repo", "log", []byte("old"))
			rule.bring(t, w, &k)
			c := k.at(t, node, once)
			obeys := func(err error) bool {
				return s3test.Code(err) == rule.code && strings.Contains(err.Error(), rule.reason)
			}
			harness.Eventually(t, "the first refusal", func() bool {
				if slices.Contains(rule.serves, "GetObject") {
					return obeys(failure(c.DeleteObject(t.Context(), &sdk.DeleteObjectInput{Bucket: new("repo"), Key: new("none")})))
				}
				return obeys(failure(c.tryGet("repo", "log")))
			})
			for _, way := range waysIn {
				err, served := way.try(c), slices.Contains(rule.serves, way.name)
				if served && err != nil || !served && !obeys(err) {
					t.Errorf("%s got %v", way.name, err)
				}
			}
		})
	}
}

// replaceMachines rebuilds the first site at other addresses, and starts its old machines again.
func replaceMachines(t *testing.T, w world, _ *key) {
	site := w.Sites[0]
	harness.Kill(site.Nodes...)
	old, err := site.Twin(site.Place, filepath.Join(t.TempDir(), "kit"))
	harness.Check(t, err)
	args := []string{"kit", "rebuild-site", site.Name, "--kit", w.Kit}
	for i, node := range site.Nodes {
		host, _, _ := strings.Cut(node.Address, ":")
		site.Nodes[i] = site.NewNode(i+1, fmt.Sprint(host, ":", 7601+i))
		site.Nodes[i].DataDir += ".new"
		args = append(args, site.Nodes[i].Address)
	}
	harness.Exits(t, 0, site, nil, args...)
	harness.Heal(t, site)
	t.Cleanup(func() { harness.Kill(old.Nodes...) })
	for _, node := range old.Nodes {
		harness.Check(t, node.Start())
	}
}

// rebuildWithoutThird has the first site confirm a setting and an object that only the third gets, and rebuilds the first from the second.
func rebuildWithoutThird(t *testing.T, w world, k *key) {
	site, c := w.Sites[0], k.at(t, w.Sites[0].Nodes[0])
	k.at(t, w.Sites[1].Nodes[0]).await("repo", "log", []byte("old"))
	w.net.Partition(1)
	harness.Check(t, failure(c.PutBucketVersioning(t.Context(), &sdk.PutBucketVersioningInput{
		Bucket: new("repo"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})))
	c.put("repo", "last", []byte("last"))
	k.at(t, w.Sites[2].Nodes[0]).await("repo", "last", []byte("last"))
	harness.Kill(slices.Concat(site.Nodes, w.Sites[2].Nodes)...)
	w.net.Heal()
	for _, node := range site.Nodes {
		harness.Check(t, node.Wipe(t.Context()))
	}
	for _, node := range site.Nodes {
		harness.Check(t, node.Start())
	}
	harness.Eventually(t, "the bucket's old state", func() bool {
		return strings.Contains(string(harness.Run(t, site, nil, "bucket", "list").Stdout), "repo")
	})
}

func TestARebuiltSiteSkipsNoSettingThatOnlyAnAbsentSiteHas(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 3, Trash: "168h"})
	k := newKey(t, w.Sites[0], "db")
	c := k.at(t, w.Sites[0].Nodes[0], once)
	c.create("repo")
	c.put("repo", "log", []byte("old"))
	rebuildWithoutThird(t, w, &k)
	for range 20 {
		if err := c.tryPut("repo", "log", []byte("early")); s3test.Code(err) != "ServiceUnavailable" {
			t.Fatalf("an upload got %v", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	for _, node := range w.Sites[2].Nodes {
		harness.Check(t, node.Start())
	}
	harness.Eventually(t, "the object that only the third site had", func() bool {
		_, err := c.tryGet("repo", "last")
		if s3test.Code(err) == "NoSuchKey" {
			t.Fatal("the site denies an object that it has confirmed")
		}
		return err == nil
	})
	c.put("repo", "log", []byte("new"))
	listed, err := c.ListObjectVersions(t.Context(), &sdk.ListObjectVersionsInput{Bucket: new("repo"), Prefix: new("log")})
	harness.Check(t, err)
	if len(listed.Versions) != 2 {
		t.Errorf("the key has %d of its 2 versions", len(listed.Versions))
	}
}

// rollBack has the first site confirm a large object, and puts it back on older disks, behind a link that is too slow to fetch that.
func rollBack(t *testing.T, w world, k *key) {
	site, data := w.Sites[0], noise("log", 32<<20)
	harness.Kill(site.Nodes...)
	for _, node := range site.Nodes {
		harness.Check(t, exec.CommandContext(t.Context(), "cp", "-a", node.DataDir, node.DataDir+".old").Run())
	}
	harness.Heal(t, site)
	k.at(t, site.Nodes[0]).put("repo", "log", data)
	k.at(t, w.Sites[1].Nodes[0]).await("repo", "log", data)
	harness.Kill(site.Nodes...)
	harness.Check(t, w.net.Change(func(_, _ int, s *links.Shape) { s.Mbit = 1 }))
	for _, node := range site.Nodes {
		harness.Check(t, os.RemoveAll(node.DataDir))
		harness.Check(t, os.Rename(node.DataDir+".old", node.DataDir))
		harness.Check(t, node.Start())
	}
}

func TestAForgottenKeyIsListedOnceUsedAndEndsWithItsHost(t *testing.T) {
	t.Parallel()
	w, host := shared(t), newHost()
	site := w.Sites[0]
	grant(t, site, "host", "add", host)
	used := newKey(t, site, newHost()).forgotten(t, w, host, 0)
	used.meets(t, site, "")
	harness.Eventually(t, "the key in the list", func() bool {
		listed := ask[[]api.Credential](t, site, "credential", "list", "bucket-key", host)
		return len(listed) == 1 && string(listed[0].Key) == used.Key && listed[0].State == api.CredentialValid
	})
	harness.Exits(t, 0, site, nil, "credential", "revoke", "host", host)
	used.meets(t, site, "InvalidAccessKeyId")
}

func TestARevocationEndsOpenRequests(t *testing.T) {
	t.Parallel()
	site, host, large := shared(t).Sites[0], newHost(), noise("large", 48<<20)
	k, node := newKey(t, site, host), site.Nodes[0]
	c := k.at(t, node)
	c.create("logs")
	c.put("logs", "large", large)
	// The last byte of a small body is all that the node waits for, so only the leader's check can refuse it.
	upload := sendHead(t, node, k, signedPut(t, c, "index"), 1)
	download, err := c.GetObject(t.Context(), &sdk.GetObjectInput{Bucket: new("logs"), Key: new("large")})
	harness.Check(t, err)
	defer download.Body.Close()
	time.Sleep(time.Second)

	harness.Exits(t, 0, site, nil, "credential", "revoke", "bucket-key", host)
	fresh := newKey(t, site, host).at(t, node)
	fresh.put("logs", "index", []byte("good"))
	_, err = upload.Write([]byte("x"))
	harness.Check(t, err)
	resp, err := http.ReadResponse(bufio.NewReader(upload), nil)
	harness.Check(t, err)
	defer resp.Body.Close()
	if read, _ := io.Copy(io.Discard, download.Body); resp.StatusCode != http.StatusForbidden || read == int64(len(large)) {
		t.Errorf("the upload got %s, and the download %d of %d bytes", resp.Status, read, len(large))
	}
	fresh.has("logs", "index", []byte("good"))
}

func TestOpeningARestorePointIsAudited(t *testing.T) {
	t.Parallel()
	site, host := shared(t).Sites[0], newHost()
	newKey(t, site, host).at(t, site.Nodes[0]).create("repo")
	point := pointsAt(t, site, host, "repo", "--make")[0].ID
	for name, c := range map[string]struct{ as, log []string }{
		"by-admin": {},
		"by-host":  {[]string{"--profile", grant(t, site, "host", "add", host)}, []string{"--hosts"}},
	} {
		harness.Exits(t, 0, site, nil, append([]string{"bucket", "open", point.Short(), "--as", name}, c.as...)...)
		entries := ask[[]api.AuditEntry](t, site, append([]string{"audit", point.Short()}, c.log...)...)
		for _, action := range []string{"buckets/open", "snapshots/read"} {
			if !slices.ContainsFunc(entries, func(e api.AuditEntry) bool { return e.Action == action }) {
				t.Errorf("%s: the log lacks %s: %+v", name, action, entries)
			}
		}
	}
}

func TestAFarDateIsRefusedAndHarmsNothing(t *testing.T) {
	t.Parallel()
	const far = "9999-12-31T23:59:59-03:00"
	site, host := shared(t).Sites[0], newHost()
	c := newKey(t, site, host).at(t, site.Nodes[0])
	harness.Check(t, failure(c.CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: new("repo"), ObjectLockEnabledForBucket: new(true)})))
	for _, date := range []string{far, "0000-01-01T00:00:00+03:00"} {
		_, err := c.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: new("repo"), Key: new("log"), ObjectLockMode: types.ObjectLockModeCompliance},
			once, sdk.WithAPIOptions(smithyhttp.SetHeaderValue("x-amz-object-lock-retain-until-date", date)))
		if s3test.Code(err) != "InvalidArgument" {
			t.Errorf("a lock until %s got %v", date, err)
		}
	}
	open := []string{"bucket", "open", pointsAt(t, site, host, "repo", "--make")[0].ID.Short(), "--as", "earlier"}
	if said := harness.Run(t, site, nil, append(open, "--before", far)...); !strings.Contains(string(said.Stderr), "before the year 10000") {
		t.Fatalf("it said %s", said.Stderr)
	}
	harness.Exits(t, 0, site, nil, open...)
}
