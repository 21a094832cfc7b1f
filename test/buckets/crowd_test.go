//go:build linux

package buckets

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// sendHead opens a connection, and sends a presigned request without its body.
func sendHead(t *testing.T, node *mesh.Node, k key, signed *v4.PresignedHTTPRequest, size int) net.Conn {
	t.Helper()
	target, err := url.Parse(signed.URL)
	harness.Check(t, err)
	c := connect(t, node, k.CA)
	_, err = fmt.Fprintf(c, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n", signed.Method, target.RequestURI(), target.Host, size)
	harness.Check(t, err)
	return c
}

func signedPut(t *testing.T, c client, name string) *v4.PresignedHTTPRequest {
	t.Helper()
	signed, err := sdk.NewPresignClient(c.Client).PresignPutObject(t.Context(), &sdk.PutObjectInput{Bucket: new("logs"), Key: &name})
	harness.Check(t, err)
	return signed
}

// trickle keeps an upload alive until the test ends.
func trickle(t *testing.T, c net.Conn) {
	for t.Context().Err() == nil {
		if _, err := c.Write([]byte{0}); err != nil {
			return
		}
		time.Sleep(5 * time.Second)
	}
}

func TestStrangersCannotEndAnUpload(t *testing.T) {
	t.Parallel()
	const size, strangers = 5000, 1200 // more than a node keeps
	site := start(t, mesh.Config{Sites: 1}).Sites[0]
	k, node := newKey(t, site, "db"), site.Nodes[0]
	c := k.at(t, node)
	c.create("logs")
	data := noise("upload", size)
	upload := sendHead(t, node, k, signedPut(t, c, "slow"), size)
	first := connect(t, node, k.CA)
	for i := range strangers {
		connect(t, node, k.CA)
		_, err := upload.Write(data[i : i+1])
		harness.Check(t, err)
	}
	_, _ = io.Copy(io.Discard, first) // The node has closed it.
	_, err := upload.Write(data[strangers:])
	harness.Check(t, err)
	resp, err := http.ReadResponse(bufio.NewReader(upload), nil)
	harness.Check(t, err)
	defer resp.Body.Close()
	c.has("logs", "slow", data)
}

// stall has a host begin uploads and downloads at a site's first node, and never end them.
func stall(t *testing.T, site *mesh.Site, host string, size, uploads, downloads int) {
	t.Helper()
	k, node := newKey(t, site, host), site.Nodes[0]
	c := k.at(t, node)
	c.create("logs")
	c.put("logs", "large", noise("large", size))
	get, err := sdk.NewPresignClient(c.Client).PresignGetObject(t.Context(), &sdk.GetObjectInput{Bucket: new("logs"), Key: new("large")})
	harness.Check(t, err)
	for i := range uploads {
		go trickle(t, sendHead(t, node, k, signedPut(t, c, "endless"), size))
		if i < downloads {
			sendHead(t, node, k, get, 0)
		}
	}
}

func TestAHostThatStallsHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	const size, each = 24 << 20, 400 // requests of each kind, which together are more than a host may run
	site := start(t, mesh.Config{Sites: 1}).Sites[0]
	node := site.Nodes[0]
	stall(t, site, "slow", size, each, each)

	other := newKey(t, site, "db").at(t, node)
	other.create("logs")
	other.put("logs", "dump", noise("dump", size))
	other.has("logs", "dump", noise("dump", size))
	harness.Exits(t, 0, site, nil, "backup", "--host", "web", folderWith(t, noise("file", 1<<20)))
	peak := node.Usage().PeakMemory
	t.Logf("the node took %d MiB", peak>>20)
	if peak > 1<<30 {
		t.Error("that is more than 1 GiB")
	}
}

func TestSeveralHostsThatStallHoldUpNoOther(t *testing.T) {
	t.Parallel()
	const hosts, size, uploads, downloads = 5, 24 << 20, 480, 40
	site := start(t, mesh.Config{Sites: 1}).Sites[0]
	for i := range hosts {
		stall(t, site, fmt.Sprint("slow-", i), size, uploads, downloads)
	}
	other := newKey(t, site, "db").at(t, site.Nodes[0], once)
	other.create("logs")
	other.put("logs", "dump", noise("dump", size))
	other.has("logs", "dump", noise("dump", size))
}

func TestAFullSiteStopsWritersAndStillDeletes(t *testing.T) {
	t.Parallel()
	w := start(t, mesh.Config{Sites: 1})
	site := w.Sites[0]
	for _, node := range site.Nodes {
		file := filepath.Join(w.Kit, "nodes", node.Name, "node.toml")
		text, err := os.ReadFile(file)
		harness.Check(t, err)
		harness.Check(t, os.WriteFile(file, append([]byte("capacity = '96MiB'\n"), text...), 0o600))
		node.Stop()
		harness.Heal(t, site)
	}
	c := newKey(t, site, "db").at(t, site.Nodes[0])
	c.create("logs")
	c.put("logs", "old", noise("old", 2<<20))
	// Each host is refused once it is beyond its share, so it takes several to fill the site.
	for host, written := 0, 1; written > 0; host++ {
		filler := newKey(t, site, fmt.Sprint("filler-", host)).at(t, site.Nodes[0])
		filler.create("junk")
		var err error
		for written = -1; err == nil && written < 100; written++ {
			err = filler.tryPut("junk", fmt.Sprint(written), noise(fmt.Sprint(host, written), 4<<20))
		}
		if t.Logf("after %d objects: %v", written, err); s3test.Code(err) != "QuotaExceeded" {
			t.FailNow()
		}
	}
	c.has("logs", "old", noise("old", 2<<20))
	c.remove("logs", "old")
	if left := c.names("logs"); len(left) > 0 {
		t.Errorf("the bucket has %q", left)
	}
}

func TestAHostsStalledTransfersDoNotHoldUpItsNext(t *testing.T) {
	t.Parallel()
	const size = 24 << 20
	site := start(t, mesh.Config{Sites: 1}).Sites[0]
	stall(t, site, "db", size, 100, 0)
	c := newKey(t, site, "db").at(t, site.Nodes[0], once)
	var bodies []io.Reader
	for range 20 {
		out, err := c.GetObject(t.Context(), &sdk.GetObjectInput{Bucket: new("logs"), Key: new("large")})
		harness.Check(t, err)
		defer out.Body.Close()
		bodies = append(bodies, out.Body)
	}
	got := make([]byte, 1<<20)
	for want := range slices.Chunk(noise("large", size), len(got)) {
		for i, body := range bodies {
			if _, err := io.ReadFull(body, got); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("download %d has other bytes: %v", i, err)
			}
		}
	}
	c.put("logs", "dump", noise("dump", size))
	c.has("logs", "dump", noise("dump", size))
}
