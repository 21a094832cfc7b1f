package s3_test

import (
	"cmp"
	"context"
	"encoding/xml"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3test"
)

// testStore is a careless store: it stops at a body's last byte, and overlooks read errors. It also counts holds, and fails on request.
type testStore struct {
	*s3test.Memory
	holds, staged, bytesRead atomic.Int64

	onStage func() error
	onRead  func(io.Writer) error // replaces the reading of content
}

type testContent struct {
	bucket.Content
	store *testStore
}

func (s *testStore) hold(c bucket.Content, err error) (bucket.Content, error) {
	s.holds.Add(1)
	return testContent{c, s}, err
}

func (c testContent) Release() { c.store.holds.Add(-1) }

func (c testContent) WriteRange(ctx context.Context, w io.Writer, offset, size int64) error {
	if c.store.onRead != nil {
		return c.store.onRead(w)
	}
	c.store.bytesRead.Add(size)
	return c.Content.WriteRange(ctx, w, offset, size)
}

func (s *testStore) Stage(ctx context.Context, id bucket.ID, at bucket.Place, size int64, data io.Reader) (bucket.Content, error) {
	s.staged.Add(1)
	if s.onStage != nil {
		if err := s.onStage(); err != nil {
			return nil, err
		}
	}
	buffer := make([]byte, size)
	_, _ = io.ReadFull(data, buffer)
	return s.hold(s.Memory.Stage(ctx, id, at, size, strings.NewReader(string(buffer))))
}

type testView struct {
	bucket.View
	store *testStore
}

func (v testView) Open(version bucket.Version) (bucket.Content, error) {
	return v.store.hold(v.View.Open(version))
}

func (s *testStore) Read(ctx context.Context, id bucket.ID, read func(bucket.View) error) error {
	return s.Memory.Read(ctx, id, func(v bucket.View) error { return read(testView{v, s}) })
}

func (s *testStore) Apply(ctx context.Context, id bucket.ID, changes ...bucket.Change) ([]bucket.Result, error) {
	for i, change := range changes {
		switch c := change.(type) {
		case bucket.Put:
			c.Data.Content = c.Data.Content.(testContent).Content
			changes[i] = c
		case bucket.PutPart:
			c.Data.Content = c.Data.Content.(testContent).Content
			changes[i] = c
		}
	}
	return s.Memory.Apply(ctx, id, changes...)
}

func newTestStore(t *testing.T, now func() time.Time) *testStore {
	s := &testStore{Memory: s3test.NewMemory(now)}
	t.Cleanup(func() {
		if n := s.holds.Load(); n != 0 {
			t.Errorf("%d contents were not released", n)
		}
	})
	return s
}

// site is a server with the bucket "backups".
type site struct {
	*testing.T
	store  *testStore
	server *httptest.Server
	owner  string
}

// newSite calls setUp, if there is one, before the server starts.
func newSite(t *testing.T, setUp func(*site, *s3.Config)) site {
	s := site{t, newTestStore(t, time.Now), httptest.NewUnstartedServer(nil), s3test.Owner}
	config := s3.Config{Store: s.store, Keys: s3test.Keys, Log: slog.New(slog.DiscardHandler)}
	if setUp != nil {
		setUp(&s, &config)
	}
	handler := s3.NewHandler(config)
	var running sync.RWMutex
	s.server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		running.RLock()
		defer running.RUnlock()
		handler.ServeHTTP(w, r)
	})
	t.Cleanup(running.Lock) // Over HTTP/2, the server's Close does not wait for the handlers.
	s.server.StartTLS()
	t.Cleanup(s.server.Close)
	s.expect("OK", "PUT", "/backups", "")
	return s
}

// request takes its headers as "name: value".
func (s site) request(method, target, body string, headers ...string) *http.Request {
	r, err := http.NewRequestWithContext(s.Context(), method, s.server.URL+target, strings.NewReader(body))
	if err != nil {
		s.Fatal(err)
	}
	r.Header.Set("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Set(name, value)
	}
	return r
}

func (s site) credentials() aws.Credentials {
	return aws.Credentials{AccessKeyID: s.owner, SecretAccessKey: s3test.Secret}
}

var signer = v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })

func (s site) sign(r *http.Request, at time.Time) *http.Request {
	if err := signer.SignHTTP(s.Context(), s.credentials(), r, r.Header.Get("x-amz-content-sha256"), "s3", s3.Region, at); err != nil {
		s.Fatal(err)
	}
	return r
}

type answer struct {
	code, body string // The code of a success is "OK", and that of a broken connection "Broken".
}

func (s site) send(r *http.Request) answer {
	response, err := s.server.Client().Do(r)
	if err != nil {
		return answer{"Broken", err.Error()}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{"Broken", err.Error()}
	}
	if response.StatusCode < 300 {
		return answer{"OK", string(body)}
	}
	var refusal struct{ Code string }
	_ = xml.Unmarshal(body, &refusal)
	return answer{cmp.Or(refusal.Code, response.Status), string(body)}
}

func (s site) check(code string, r *http.Request) answer {
	s.Helper()
	got := s.send(r)
	if got.code != code {
		s.Errorf("%s %.100s with %.100v: got %.300v, want %s", r.Method, r.URL.RequestURI(), r.Header, got.code+" "+got.body, code)
	}
	return got
}

func (s site) expect(code, method, target, body string, headers ...string) answer {
	s.Helper()
	return s.check(code, s.sign(s.request(method, target, body, headers...), time.Now()))
}

func (s site) has(target, want string) {
	s.Helper()
	if got := s.expect("OK", "GET", target, "").body; got != want {
		s.Errorf("%s has %q, want %q", target, got, want)
	}
}
