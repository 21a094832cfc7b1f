package s3_test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/s3/s3test"
)

func TestConformance(t *testing.T) {
	s3test.Run(t, func(t *testing.T) s3test.Subject {
		var ahead atomic.Int64
		store := newTestStore(t, func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) })
		return s3test.Subject{Store: store, OpenReadOnly: store.OpenReadOnly, Advance: func(d time.Duration) { ahead.Add(int64(d)) }}
	})
}

func TestOnlyWhatWasSignedIsServed(t *testing.T) {
	s, now := newSite(t, nil), time.Now()
	put := s.request("PUT", "/backups/k", "", "x-amz-meta-a: 1")
	s.check("AccessDenied", put)
	s.check("RequestTimeTooSkewed", s.sign(put, now.Add(-time.Hour)))
	s.check("RequestTimeTooSkewed", s.sign(put, now.Add(time.Hour)))
	s.sign(put, now)
	changed := func() *http.Request { return put.Clone(t.Context()) }
	path, query, host, method, value, added := changed(), changed(), changed(), changed(), changed(), changed()
	path.URL.Path, query.URL.RawQuery, host.Host, method.Method = "/backups/other", "x-id=PutObject", "other.test", "DELETE"
	value.Header.Set("x-amz-meta-a", "2")
	for _, r := range []*http.Request{path, query, host, method, value} {
		s.check("SignatureDoesNotMatch", r)
	}
	added.Header.Set("x-amz-copy-source", "backups/secret")
	s.check("AccessDenied", added)
	s.expect("NoSuchKey", "GET", "/backups/k", "")
	s.check("OK", put)
	s.owner = "unknown"
	s.expect("InvalidAccessKeyId", "GET", "/", "")
}

func TestPresignedURLs(t *testing.T) {
	s := newSite(t, nil)
	use := func(code, method, url, body string) {
		t.Helper()
		r := s.request(method, strings.TrimPrefix(url, s.server.URL), body)
		clear(r.Header)
		s.check(code, r)
	}
	put, err := sdk.NewPresignClient(s3test.Client(s.server, s.owner)).PresignPutObject(t.Context(), &sdk.PutObjectInput{Bucket: new("backups"), Key: new("a b")})
	if err != nil {
		t.Fatal(err)
	}
	use("OK", "PUT", put.URL, "data")
	use("SignatureDoesNotMatch", "DELETE", put.URL, "")
	use("SignatureDoesNotMatch", "PUT", strings.Replace(put.URL, "Expires=", "Expires=1", 1), "")
	s.has("/backups/a%20b", "data")

	for query, code := range map[string]string{
		"86400": "OK", "60": "AccessDenied", "604801": "AuthorizationQueryParametersError",
		"86400&x-amz-checksum-mode=ENABLED": "OK", "86400&x-amz-request-payer=requester": "OK",
		"86400&x-amz-server-side-encryption-customer-algorithm=AES256": "NotImplemented",
	} {
		r := s.request("GET", "/backups/a%20b?X-Amz-Expires="+query, "")
		url, _, err := signer.PresignHTTP(t.Context(), s.credentials(), r, "UNSIGNED-PAYLOAD", "s3", "any-region", time.Now().Add(-time.Hour))
		if err != nil {
			t.Fatal(err)
		}
		s.check(code, s.request("GET", strings.TrimPrefix(url, s.server.URL), ""))
	}
}

func TestHostStyle(t *testing.T) {
	s := newSite(t, func(_ *site, c *s3.Config) { c.Domains = []string{"s3.test", "hamburg.s3.test"} })
	s.expect("OK", "PUT", "/backups/a//b", "data")
	for host, path := range map[string]string{
		"backups.s3.test": "/a//b", "Backups.Hamburg.S3.test:7401": "/a//b", "hamburg.s3.test": "/backups/a//b", "[::1]:7401": "/backups/a//b",
	} {
		r := s.request("GET", path, "")
		r.Host = host
		if got := s.check("OK", s.sign(r, time.Now())); got.body != "data" {
			t.Errorf("%s gave %q", host, got.body)
		}
	}
}

func TestUnsupportedIsRefused(t *testing.T) {
	s := newSite(t, nil)
	s.expect("OK", "PUT", "/backups/k", "old", "x-amz-acl: private", "x-amz-storage-class: STANDARD")
	for _, header := range []string{
		"x-amz-server-side-encryption: AES256", "x-amz-acl: public-read", "x-amz-tagging: a=b", "x-amz-write-offset-bytes: 3",
		"x-amz-checksum-xxhash3: AAAAAAAAAAA=", "content-range: bytes 0-2/9", "if-unmodified-since: Sat, 01 Jan 2000 00:00:00 GMT", "x-amz-from-the-future: 1",
	} {
		s.expect("NotImplemented", "PUT", "/backups/k", "new", header)
	}
	s.expect("InvalidArgument", "PUT", "/backups/k", "new", "if-match: ")
	for _, call := range []string{"PUT /backups/k?acl", "PUT /backups/k?partNumber=1", "DELETE /backups/k?tagging", "DELETE /backups?policy", "GET /backups?lifecycle"} {
		method, target, _ := strings.Cut(call, " ")
		s.expect("NotImplemented", method, target, "")
	}
	s.expect("InvalidArgument", "DELETE", "/backups/k?versionId=", "")
	s.expect("NotImplemented", "POST", "/backups?delete", "<Delete><Object><Key>k</Key><Size>9</Size></Object></Delete>")
	s.expect("NotImplemented", "POST", "/backups?delete", "<Delete><Object><Key>k</Key></Object><ETag>x</ETag></Delete>")
	s.has("/backups/k", "old")
}

func TestXMLIsBounded(t *testing.T) {
	s := newSite(t, nil)
	for body, code := range map[string]string{
		"<Delete>" + strings.Repeat("<Object/>", 5000) + "<Unknown/>":            "MalformedXML",
		"<Delete " + strings.Repeat(`a="" `, 2000) + "/>":                        "MaxMessageLengthExceeded",
		"<Delete><Object><Key>" + strings.Repeat("k<!---->", 2000):               "MaxMessageLengthExceeded",
		"<Delete>" + strings.Repeat("<Object/>"+strings.Repeat(" ", 8000), 1000): "MaxMessageLengthExceeded",
		"<Delete><Object><Key>k</Key></Object></Delete><Delete/>":                "MalformedXML",
	} {
		r := s.request("POST", "/backups?delete", body)
		r.ContentLength = -1
		s.check(code, s.sign(r, time.Now()))
	}
}

// This client reads no answer until it has sent its body, which is larger than a connection's buffers.
func TestRefusalReachesAClientThatIsStillSending(t *testing.T) {
	s := newSite(t, nil)
	conn, err := tls.Dial("tcp", s.server.Listener.Addr().String(), s.server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := s.sign(s.request("PUT", "/missing/k", strings.Repeat("x", 32<<20)), time.Now()).Write(conn); err != nil {
		t.Fatal(err)
	}
	if status, err := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(status, "404") {
		t.Errorf("got %q, %v", status, err)
	}
}

func TestReadHeaders(t *testing.T) {
	s := newSite(t, nil)
	s.expect("OK", "PUT", "/backups/k", "abc", "content-type: text/html")
	for validator, want := range map[string]string{`"900150983cd24fb0d6963f7d28e17f72"`: "bc", `"older"`: "abc"} {
		if got := s.expect("OK", "GET", "/backups/k", "", "range: bytes=1-", "if-range: "+validator).body; got != want {
			t.Errorf("If-Range %s gave %q", validator, got)
		}
	}
	s.expect("InvalidArgument", "GET", "/backups/k?response-content-type=a%0D%0Ab", "")
	head, err := s3test.Client(s.server, s.owner).HeadObject(t.Context(), &sdk.HeadObjectInput{Bucket: new("backups"), Key: new("k"), ResponseContentType: new("text/plain")})
	if err != nil || *head.ContentLength != 3 || *head.ContentType != "text/plain" {
		t.Errorf("got %+v, %v", head, err)
	}
}

func retryAtOnce(o *sdk.Options) {
	o.Retryer = retry.NewStandard(func(o *retry.StandardOptions) {
		o.Backoff = retry.BackoffDelayerFunc(func(int, error) (time.Duration, error) { return 0, nil })
	})
}

func TestStoreErrorsMakeClientsRetryOrStop(t *testing.T) {
	for cause, attempts := range map[error]int64{s3err.Full: 1, s3err.Rebuilding: 3, s3err.Overloaded: 3, errors.New("private detail"): 3} {
		s := newSite(t, func(s *site, _ *s3.Config) {
			s.store.onStage = func() error { return fmt.Errorf("staging: %w", cause) }
		})
		client := s3test.Client(s.server, s.owner, retryAtOnce)
		_, err := client.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: new("backups"), Key: new("k"), Body: strings.NewReader("data")})
		want, ok := errors.AsType[*s3err.Error](cause)
		if !ok {
			want = s3err.InternalError
		}
		if s3test.Code(err) != want.Code || s.store.staged.Load() != attempts || strings.Contains(err.Error(), "private") {
			t.Errorf("%v: got %v after %d attempts", cause, err, s.store.staged.Load())
		}
	}
}

func TestANodeThatCannotServeSendsItsClientElsewhere(t *testing.T) {
	s := newSite(t, func(s *site, _ *s3.Config) { s.store.onStage = func() error { return s3err.Rebuilding } })
	var connections atomic.Int64
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{TLSHandshakeStart: func() { connections.Add(1) }})
	client := s3test.Client(s.server, s.owner, retryAtOnce)
	if _, err := client.PutObject(ctx, &sdk.PutObjectInput{Bucket: new("backups"), Key: new("k"), Body: strings.NewReader("data")}); err == nil || connections.Load() < 2 {
		t.Errorf("three tries made %d connections, and gave %v", connections.Load(), err)
	}
}

func TestFailedReadIsNoShortObject(t *testing.T) {
	for sent, code := range map[string]string{"": "ServiceUnavailable", "da": "Broken"} {
		s := newSite(t, func(s *site, _ *s3.Config) {
			s.store.onRead = func(w io.Writer) error {
				_, _ = io.WriteString(w, sent)
				return s3err.Rebuilding
			}
		})
		s.expect("OK", "PUT", "/backups/k", "data", "content-encoding: br")
		s.expect(code, "GET", "/backups/k", "")
	}
}

func TestCopyMovesNoBytes(t *testing.T) {
	s := newSite(t, nil)
	s.expect("OK", "PUT", "/backups/k", "data")
	s.expect("OK", "PUT", "/backups/copy", "", "x-amz-copy-source: backups/k")
	if staged, read := s.store.staged.Load(), s.store.bytesRead.Load(); staged != 1 || read != 0 {
		t.Errorf("staged %d bodies and read %d bytes", staged, read)
	}
	s.has("/backups/copy", "data")
}

// pauseFirstWrite starts a write that waits in the store until the returned function is called, and must then end with the code.
func pauseFirstWrite(t *testing.T, memory int64, code string, headers ...string) (site, func()) {
	entered, resume := make(chan bool), make(chan bool)
	s := newSite(t, func(s *site, c *s3.Config) {
		if memory > 0 {
			c.Memory = budget.PoolApart(memory)
		}
		s.store.onStage = func() error {
			if s.store.staged.Load() == 1 {
				entered <- true
				<-resume
			}
			return nil
		}
	})
	var write sync.WaitGroup
	write.Go(func() { s.expect(code, "PUT", "/backups/k", "slow", headers...) })
	<-entered
	return s, func() {
		close(resume)
		write.Wait()
	}
}

func TestConditionIsDecidedAfterTheBody(t *testing.T) {
	s, finish := pauseFirstWrite(t, 0, "PreconditionFailed", "if-none-match: *")
	s.expect("OK", "PUT", "/backups/k", "fast", "if-none-match: *")
	finish()
	s.has("/backups/k", "fast")
	s.expect("PreconditionFailed", "PUT", "/backups/k", "late", "if-none-match: *")
	if n := s.store.staged.Load(); n != 2 {
		t.Errorf("%d bodies were staged, but the last had no chance", n)
	}
}

func TestOneOwnerCannotTakeAllMemory(t *testing.T) {
	s, finish := pauseFirstWrite(t, 2<<20, "OK")
	s.expect("SlowDown", "GET", "/", "")
	other := s
	other.owner = s3test.OtherOwner
	other.expect("OK", "PUT", "/backups", "")
	other.expect("SlowDown", "GET", "/backups", "") // A listing is charged more than is left.
	finish()
	s.expect("OK", "GET", "/", "")
}

func TestStalledClientIsDropped(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		ended := make(chan error, 1)
		s := newSite(t, func(s *site, c *s3.Config) {
			c.IdleTimeout, s.server.EnableHTTP2 = 2*time.Second, http2
			s.store.onRead = func(w io.Writer) error {
				_, err := w.Write(make([]byte, 64<<20))
				ended <- err
				return err
			}
		})
		large := bucket.Put{Key: "large", Object: bucket.Object{Size: 64 << 20}}
		if _, err := s.store.Memory.Apply(t.Context(), bucket.ID{Owner: s.owner, Name: "backups"}, large); err != nil {
			t.Fatal(err)
		}
		put := s.sign(s.request("PUT", "/backups/k", "data"), time.Now())
		unsent, sender := io.Pipe()
		put.Body = unsent
		s.check("RequestTimeout", put)
		sender.Close()

		unread, err := s.server.Client().Do(s.sign(s.request("GET", "/backups/large", ""), time.Now()))
		if err != nil {
			t.Fatal(err)
		}
		if <-ended == nil {
			t.Error("the handler sent everything to a client that read nothing")
		}
		unread.Body.Close()
	}
}
