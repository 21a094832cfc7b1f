//go:build linux

package buckets

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// refusal returns the code with which a node refuses the key, or nothing.
func (c client) refusal() string {
	_, err := c.ListBuckets(c.t.Context(), &sdk.ListBucketsInput{})
	return s3test.Code(err)
}

// meets checks how each node of a site answers a key.
func (k key) meets(t *testing.T, site *mesh.Site, want string) {
	t.Helper()
	for _, node := range site.Nodes {
		if got := k.at(t, node).refusal(); got != want {
			t.Fatalf("%s answers the key with %q, not %q", node.Name, got, want)
		}
	}
}

func (k key) awaitEnd(t *testing.T, site *mesh.Site) {
	t.Helper()
	c := k.at(t, site.Nodes[0])
	harness.Eventually(t, "the key's end at "+site.Name, func() bool { return c.refusal() == "InvalidAccessKeyId" })
}

// grant runs a command that writes a profile, and returns the file.
func grant(t *testing.T, site *mesh.Site, args ...string) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "profile")
	harness.Exits(t, 0, site, nil, append(args, "--out", file)...)
	return file
}

func TestAKeyOpensOnlyItsHostsBuckets(t *testing.T) {
	t.Parallel()
	site, host, other := shared(t).Sites[0], newHost(), newHost()
	k := newKey(t, site, host)
	k.at(t, site.Nodes[0]).create("secrets")
	k.at(t, site.Nodes[0]).put("secrets", "a", []byte("mine"))

	profile := grant(t, site, "host", "add", other)
	others := ask[key](t, site, "bucket", "key", "--profile", profile)
	if _, err := others.at(t, site.Nodes[0]).tryGet("secrets", "a"); s3test.Code(err) != "NoSuchBucket" {
		t.Errorf("another host's key gets %v", err)
	}
	others.AccessKey = k.AccessKey
	others.meets(t, site, "SignatureDoesNotMatch")
	for _, denied := range []string{profile, grant(t, site, "operator", "add", newHost(), "--role", "restorer")} {
		harness.Exits(t, 12, site, nil, "bucket", "key", "--host", host, "--profile", denied)
	}
}

func TestATokenCannotTakeTheNameOfAHostThatHasAKey(t *testing.T) {
	t.Parallel()
	site, host := shared(t).Sites[0], newHost()
	newKey(t, site, host)
	token := grant(t, site, "token", "add", newHost(), "--hosts", "*")
	for name, code := range map[string]int{host: 12, newHost(): 0} {
		harness.Exits(t, code, site, nil, "enrol", name, "--profile", token, "--out", filepath.Join(t.TempDir(), "profile"))
	}
}

func TestKeysAreListedAuditedAndRevoked(t *testing.T) {
	t.Parallel()
	w, host := shared(t), newHost()
	site := w.Sites[0]
	first, second := newKey(t, site, host), newKey(t, site, host)
	own := ask[key](t, site, "bucket", "key", "--profile", grant(t, site, "host", "add", host))
	if listed := ask[[]api.Credential](t, site, "credential", "list", "bucket-key", host); len(listed) != 3 {
		t.Errorf("the keys are %+v", listed)
	}
	trail := harness.Exits(t, 0, site, nil, "audit", "--limit", "0").Stdout
	if !bytes.Contains(trail, []byte("bucket-key "+host+", key "+first.Key)) || bytes.Contains(trail, []byte(first.AccessKey)) {
		t.Errorf("the audit log must have the key's fingerprint, and not the key: %s", trail)
	}

	harness.Exits(t, 0, site, nil, "credential", "revoke", "--key", first.Key)
	first.meets(t, site, "InvalidAccessKeyId")
	second.meets(t, site, "")
	own.meets(t, site, "")

	harness.Exits(t, 0, site, nil, "credential", "revoke", "host", host)
	for _, k := range []key{second, own} {
		k.meets(t, site, "InvalidAccessKeyId")
		k.awaitEnd(t, w.Sites[1])
	}
	newKey(t, site, host).meets(t, site, "")
}

func TestAKeyFromAfterARevocationWorksAtACutOffSite(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 2})
	here, there := w.Sites[0], w.Sites[1]
	harness.Eventually(t, "the latest format", func() bool { return siteStatus(t, here).Formats.BetweenSites == version.Latest })
	roles := []string{"host", "bucket-key"}
	for _, role := range roles {
		grant(t, here, "host", "add", role)
		old := newKey(t, here, role)
		harness.Exits(t, 0, here, nil, "credential", "revoke", role, role)
		old.awaitEnd(t, there)
	}
	w.net.Cut(0, 1)
	for _, role := range roles {
		used, unused := newKey(t, here, role), newKey(t, here, role)
		used.meets(t, there, "")
		works := func(k key) bool { return k.at(t, there.Nodes[0], once).refusal() == "" }
		if works(used.forgotten(t, w, role, 0)) {
			t.Errorf("an unknown key has outlived the revocation of its %s", role)
		}
		harness.Exits(t, 0, there, nil, "credential", "revoke", role, role)
		if works(used) || works(unused) {
			t.Errorf("a key has outlived the second revocation of its %s", role)
		}
	}
}

func TestKeysAtSitesThatAreApart(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 2})
	here, there := w.Sites[0], w.Sites[1]
	profile := grant(t, here, "host", "add", "web")

	w.net.Cut(0, 1)
	unheardOf := newKey(t, here, "db")
	unheardOf.meets(t, there, "")
	harness.Exits(t, 0, here, nil, "credential", "revoke", "host", "web")
	late := ask[key](t, there, "bucket", "key", "--profile", profile)
	late.meets(t, there, "")
	w.net.Heal()
	late.awaitEnd(t, here)
	late.awaitEnd(t, there)

	// A node's credentials are enough to make a key, which must end with the node.
	stolen := there.Nodes[2]
	text, err := os.ReadFile(filepath.Join(w.Kit, "nodes", stolen.Name, "credentials.pem"))
	harness.Check(t, err)
	credentials, err := trust.ParseNode(text)
	harness.Check(t, err)
	madeUp, accessKey := unheardOf, trust.NewAccessKey("db", trust.AccessKeyNonce{})
	madeUp.AccessKey, madeUp.SecretKey = string(accessKey), credentials.SecretKey(accessKey)
	madeUp.meets(t, here, "")
	stolen.Kill()
	harness.Exits(t, 0, here, nil, "credential", "revoke", "--key", string(credentials.Identity().Issuer))
	c := madeUp.at(t, here.Nodes[0], once)
	harness.Eventually(t, "the end of the key that no site issued", func() bool { return c.refusal() == "ServiceUnavailable" })
	unheardOf.meets(t, here, "")
}
