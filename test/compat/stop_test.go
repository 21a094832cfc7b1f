//go:build linux

package compat

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestALeaderThatIsToldToStopFinishesItsS3Requests(t *testing.T) {
	site := harness.Start(t, mesh.Config{Sites: 1}).Sites[0]
	leader := harness.Leader(t, site)
	through := []*mesh.Node{leader}
	b, data := newBucket(t, "large", through...), noise("more than the sockets hold", 32<<20)
	_, err := b.save(t.Context(), "down", data)
	harness.Check(t, err)

	download, err := b.GetObject(t.Context(), &sdk.GetObjectInput{Bucket: b.name, Key: new("down")})
	harness.Check(t, err)
	body, upload := io.Pipe()
	var requests sync.WaitGroup
	defer requests.Wait()
	defer upload.Close()
	defer download.Body.Close()
	requests.Go(func() {
		_, err := b.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: b.name, Key: new("up"), Body: io.MultiReader(body), ContentLength: new(int64(len(data)))})
		if body.CloseWithError(err); err != nil {
			t.Errorf("the upload: %v", err)
		}
	})
	sent := noise("another object", len(data))
	_, err = upload.Write(sent[:len(sent)/2])
	harness.Check(t, err)

	requests.Go(leader.Stop)
	harness.Eventually(t, "the port to close", func() bool {
		c, err := new(net.Dialer).DialContext(t.Context(), "tcp", leader.Address)
		return err != nil || c.Close() != nil
	})
	harness.Eventually(t, "the site to go on without it", func() bool {
		var s status
		return site.Ask(t.Context(), &s, "status") == nil && s.Leader != "" && s.Leader != leader.Name && !s.SafeToStop
	})

	_, err = upload.Write(sent[len(sent)/2:])
	harness.Check(t, err)
	harness.Check(t, upload.Close())
	if got, err := io.ReadAll(download.Body); err != nil || !bytes.Equal(got, data) {
		t.Errorf("the download ended after %d bytes: %v", len(got), err)
	}
	requests.Wait()
	through[0] = site.Nodes[(slices.Index(site.Nodes, leader)+1)%len(site.Nodes)]
	if got, err := b.read(t.Context(), "up"); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("another node has %d bytes of the upload: %v", len(got), err)
	}
}
