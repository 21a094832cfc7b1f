package drill

import (
	"context"
	"crypto/md5" //nolint:gosec // S3 defines ETags by MD5.
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/s3load"
)

const (
	// repositoryHost owns the repositories. Its name keeps it out of the drill's listings of snapshots.
	repositoryHost = "s3-client"
	// partSize is the least that S3 allows.
	partSize = 5 << 20
)

// repository is a bucket that backup programs use. Its methods make requests through S3, and record them.
type repository struct {
	*workload
	name string
	// locking gives it versions and Object Lock. If it is thinned, an operator keeps forgetting its restore points.
	locking, thinned bool
	doors            map[string]*door
	locks            atomic.Int32 // how many were asked for
}

// door is the way to a site's nodes.
type door struct {
	*s3load.Client
	nodes []string
	turn  atomic.Uint32
}

// exchange makes requests to one node until one fails.
type exchange struct {
	client *s3load.Client
	node   string
	s3load.Reply
	err error
}

func (x *exchange) do(ctx context.Context, method, key string, body []byte, result any, headers ...string) {
	if x.err != nil {
		return
	}
	sum := md5.Sum(body) //nolint:gosec // S3 asks for it.
	x.Reply, x.err = x.client.Do(ctx, x.node, method, key, body, append(headers, "Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))...)
	// A slow completion sends its status early.
	if x.err == nil && (x.Status >= http.StatusMultipleChoices || method == http.MethodPost && x.refusedAs("")) {
		x.err = fmt.Errorf("status %d: %s", x.Status, x.Body)
	}
	if x.err == nil && result != nil {
		x.err = xml.Unmarshal(x.Body, result)
	}
}

func (x *exchange) refusedAs(code string) bool {
	return strings.Contains(string(x.Body), "<Code>"+code)
}

// attempt records one try of a request at a site's next node.
func (r *repository) attempt(e checker.Event, bucket string, body func(*exchange, *checker.Event)) checker.Event {
	return r.try(1, e, bucket, body)
}

// insist records a request that may be repeated, and that goes to each of a site's nodes until one answers.
func (r *repository) insist(e checker.Event, bucket string, body func(*exchange, *checker.Event)) checker.Event {
	return r.try(2*len(r.doors[e.Site].nodes), e, bucket, body)
}

func (r *repository) try(times int, e checker.Event, bucket string, body func(*exchange, *checker.Event)) checker.Event {
	d := r.doors[e.Site]
	e.Bucket = r.name
	r.history.Begin(&e)
	first := int(d.turn.Add(1))
	for i := range times {
		x := &exchange{client: d.In(bucket), node: d.nodes[(first+i)%len(d.nodes)]}
		e.Objects = nil
		if body(x, &e); x.err == nil {
			e.Exit, e.Error = 0, ""
			break
		}
		e.Exit, e.Error, e.Objects = 1, e.Error+x.err.Error()+"\n", nil
		if x.Status/100 == 4 {
			break
		}
	}
	r.history.End(&e)
	return e
}

// etagOf returns the ETag of some bytes, which depends on whether they are uploaded in parts.
func etagOf(data []byte, inParts bool) string {
	if !inParts {
		return s3load.ETagOf(data)
	}
	var sums []byte
	for part := range slices.Chunk(data, partSize) {
		sum := md5.Sum(part) //nolint:gosec // S3 defines ETags by MD5.
		sums = append(sums, sum[:]...)
	}
	return fmt.Sprintf(`%s-%d"`, strings.TrimSuffix(s3load.ETagOf(sums), `"`), len(sums)/md5.Size)
}

// keyHeader carries an object's key as its metadata.
const keyHeader = "X-Amz-Meta-Key"

// put writes an object. If the site lacks the bucket, it makes that for the next try.
func (r *repository) put(ctx context.Context, site, key string, data []byte, inParts bool) checker.Event {
	e := checker.Event{Kind: checker.Put, Site: site, Object: checker.Object{Key: key, ETag: etagOf(data, inParts)}, Replaces: !r.locking}
	return r.attempt(e, r.name, func(x *exchange, _ *checker.Event) {
		if inParts {
			x.upload(ctx, key, data)
		} else {
			x.do(ctx, http.MethodPut, key, data, nil, keyHeader, key)
		}
		if x.refusedAs("NoSuchBucket") {
			_, _ = x.client.Do(ctx, x.node, http.MethodPut, "", nil, "X-Amz-Bucket-Object-Lock-Enabled", fmt.Sprint(r.locking)) // The next put tries again.
		}
	})
}

func (x *exchange) upload(ctx context.Context, key string, data []byte) {
	var begun struct {
		ID string `xml:"UploadId"`
	}
	x.do(ctx, http.MethodPost, key+"?uploads", nil, &begun, keyHeader, key)
	key += "?uploadId=" + begun.ID
	list := []byte("<CompleteMultipartUpload>")
	for i, part := range slices.Collect(slices.Chunk(data, partSize)) {
		x.do(ctx, http.MethodPut, fmt.Sprint(key, "&partNumber=", i+1), part, nil)
		list = fmt.Appendf(list, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, x.ETag)
	}
	x.do(ctx, http.MethodPost, key, append(list, "</CompleteMultipartUpload>"...), nil)
}

// path names exactly one object. Without versions, only keys that are never written twice may be deleted.
func path(o checker.Object) string { return o.Key + "?versionId=" + url.QueryEscape(o.Version) }

func (r *repository) remove(ctx context.Context, site string, o checker.Object) {
	r.attempt(checker.Event{Kind: checker.Delete, Site: site, Object: o}, r.name, func(x *exchange, _ *checker.Event) {
		x.do(ctx, http.MethodDelete, path(o), nil, nil)
	})
}

func (r *repository) lock(ctx context.Context, rng *rand.Rand, site string, o checker.Object) {
	query, body := "&legal-hold", "<LegalHold><Status>ON</Status></LegalHold>"
	if oneIn(rng, 2) {
		until := time.Now().AddDate(0, 6, 0).UTC().Format(time.RFC3339)
		query, body = "&retention", "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>"+until+"</RetainUntilDate></Retention>"
	}
	r.attempt(checker.Event{Kind: checker.Lock, Site: site, Object: o, Target: query[1:]}, r.name, func(x *exchange, _ *checker.Event) {
		x.do(ctx, http.MethodPut, path(o)+query, []byte(body), nil)
	})
}

// get reads an object of the repository, or of the bucket as which one of its restore points is open.
func (r *repository) get(ctx context.Context, site, bucket, point string, o checker.Object) {
	r.insist(checker.Event{Kind: checker.Get, Site: site, Object: o, Target: point}, bucket, func(x *exchange, e *checker.Event) {
		if x.do(ctx, http.MethodGet, path(o), nil, nil, "If-Match", o.ETag); x.err != nil {
			return
		}
		if e.Digest = etagOf(x.Body, strings.Contains(o.ETag, "-")); x.Header.Get(keyHeader) != o.Key {
			e.Digest += " with other metadata"
		}
	})
}

// versions lists a whole bucket, and reports whether that took only one page, and so shows one state.
func (x *exchange) versions(ctx context.Context) (all []checker.Object, atOnce bool) {
	for query := (url.Values{"versions": {""}}); x.err == nil; {
		var page struct {
			Version     []checker.Object
			IsTruncated bool
			Key         string `xml:"NextKeyMarker"`
			ID          string `xml:"NextVersionIdMarker"`
		}
		x.do(ctx, http.MethodGet, "?"+query.Encode(), nil, &page)
		if all = append(all, page.Version...); !page.IsTruncated {
			return all, !query.Has("key-marker")
		}
		query.Set("key-marker", page.Key)
		query.Set("version-id-marker", page.ID)
	}
	return nil, false
}

// listObjects lists the repository. A site that says that there is no such bucket has shown it empty.
func (r *repository) listObjects(ctx context.Context, site string) checker.Event {
	return r.insist(checker.Event{Kind: checker.ListObjects, Site: site}, r.name, func(x *exchange, e *checker.Event) {
		var atOnce bool
		if e.Objects, atOnce = x.versions(ctx); x.refusedAs("NoSuchBucket") {
			x.err = nil
		} else if x.err == nil && !atOnce {
			x.err = fmt.Errorf("%d versions are too many to list at once", len(e.Objects))
		}
	})
}
