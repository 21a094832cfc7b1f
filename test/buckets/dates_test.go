//go:build linux

package buckets

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// `aws s3 sync` skips a file that is no newer than its object, so an edit during the upload must be newer.
// A stolen key could begin uploads long before its attack, so going back in time must go by their ends.
func TestAnObjectIsDatedByTheStartOfItsUpload(t *testing.T) {
	t.Parallel()
	w, host, ctx := shared(t), newHost(), t.Context()
	site, name := w.Sites[0], new("files")
	k := newKey(t, site, host)
	c, far := k.at(t, site.Nodes[0]), k.at(t, w.Sites[1].Nodes[0])
	c.create(*name)
	c.put(*name, "early", nil)
	far.awaitNames(*name, "early")
	harness.Eventually(t, "the latest format", func() bool { return siteStatus(t, site).Formats.BetweenSites == version.Latest })

	upload, err := c.CreateMultipartUpload(ctx, &sdk.CreateMultipartUploadInput{Bucket: name, Key: new("parts")})
	harness.Check(t, err)
	part, err := c.UploadPart(ctx, &sdk.UploadPartInput{Bucket: name, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("stale")})
	harness.Check(t, err)

	signed, err := sdk.NewPresignClient(c.Client).PresignPutObject(ctx, &sdk.PutObjectInput{Bucket: name, Key: new("whole")})
	harness.Check(t, err)
	file := &editedFile{Reader: strings.NewReader("stale")}
	put, err := http.NewRequestWithContext(ctx, signed.Method, signed.URL, file)
	harness.Check(t, err)
	put.ContentLength, put.Header = 5, http.Header{"Expect": {"100-continue"}} // The file is read only once the node has the request.
	patient := web(t, site.Nodes[0], k.CA)
	patient.Transport.(*http.Transport).ExpectContinueTimeout = harness.Patience
	answer, err := patient.Do(put)
	harness.Check(t, err)
	harness.Check(t, answer.Body.Close())

	_, err = c.CompleteMultipartUpload(ctx, &sdk.CompleteMultipartUploadInput{
		Bucket: name, Key: upload.Key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}}},
	})
	harness.Check(t, err)
	for _, c := range []client{c, far} {
		c.awaitNames(*name, "early", "parts", "whole")
		listed, err := c.ListObjectsV2(ctx, &sdk.ListObjectsV2Input{Bucket: name})
		harness.Check(t, err)
		for _, object := range listed.Contents {
			head, err := c.HeadObject(ctx, &sdk.HeadObjectInput{Bucket: name, Key: object.Key, IfUnmodifiedSince: object.LastModified})
			harness.Check(t, err)
			if object.LastModified.After(file.edited) || !head.LastModified.Equal(*object.LastModified) {
				t.Errorf("%s is dated %v and %v, and its file was edited at %v", *object.Key, object.LastModified, head.LastModified, file.edited)
			}
		}
	}

	points := pointsAt(t, site, host, *name, "--make")
	harness.Exits(t, 0, site, nil, "bucket", "open", points[len(points)-1].ID.Short(), "--as", "good", "--before", file.edited.Add(time.Second).Format(time.RFC3339))
	c.awaitNames("good", "early")
}

// The file may be edited while its PUT waits at a paused node, in a socket or for the handshake.
func TestAnObjectIsDatedBeforeItsPutWaitedAtAPausedNode(t *testing.T) {
	t.Parallel()
	site := harness.Start(t, mesh.Config{Sites: 1}).Sites[0]
	k, node := newKey(t, site, "db"), site.Nodes[0]
	k.at(t, node).create("files")
	harness.Eventually(t, "the latest format", func() bool { return siteStatus(t, site).Formats.BetweenSites == version.Latest })
	if node == harness.Leader(t, site) {
		node = site.Nodes[1]
	}
	clients := map[string]client{"small-new": k.at(t, node), "large-new": k.at(t, node), "small-open": k.at(t, node), "large-open": k.at(t, node)}
	clients["small-open"].names("files")
	clients["large-open"].names("files")
	time.Sleep(2 * time.Second) // An idle connection does not count as a wait.

	node.Pause()
	sent := time.Now()
	var puts sync.WaitGroup
	for name, c := range clients {
		data := noise(name, map[bool]int{false: 100, true: 1 << 20}[strings.HasPrefix(name, "large")])
		puts.Go(func() {
			if err := c.tryPut("files", name, data); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(4 * time.Second)
	edited := time.Now()
	time.Sleep(time.Second) // Dates have whole seconds.
	node.Resume()
	puts.Wait()
	listed, err := k.at(t, node).ListObjectsV2(t.Context(), &sdk.ListObjectsV2Input{Bucket: new("files")})
	if harness.Check(t, err); len(listed.Contents) != len(clients) {
		t.Errorf("%d objects are listed", len(listed.Contents))
	}
	for _, object := range listed.Contents {
		if date := *object.LastModified; !date.Before(edited) || date.Before(sent.Truncate(time.Second)) {
			t.Errorf("%s was sent at %v and edited at %v, and is dated %v", *object.Key, sent, edited, date)
		}
	}
}

// editedFile is edited as it is first read, and then takes two seconds, since dates have whole seconds.
type editedFile struct {
	io.Reader
	edited time.Time
}

func (f *editedFile) Read(p []byte) (int, error) {
	if f.edited.IsZero() {
		f.edited = time.Now()
		time.Sleep(2 * time.Second)
	}
	return f.Reader.Read(p)
}
