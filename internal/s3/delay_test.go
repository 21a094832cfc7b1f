package s3_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3test"
)

// delayStore notes the delay of the last write.
type delayStore struct {
	*s3test.Memory
	last bucket.Delay
}

func (s *delayStore) Expect(ctx context.Context, _ bucket.ID, _ string) (context.Context, func(bucket.Delay)) {
	return ctx, func(delay bucket.Delay) { s.last = delay }
}

// pause is a reader without bytes that takes some time.
type pause time.Duration

func (p pause) Read([]byte) (int, error) {
	time.Sleep(time.Duration(p))
	return 0, io.EOF
}

func TestARequestIsInDoubtOnlyIfItMayHaveBeenHeldUp(t *testing.T) {
	const second, minute = time.Second, time.Minute
	for name, c := range map[string]struct {
		// The connection is idle before the request is signed, which is then held up. Its body pauses before the last bytes.
		slow, idle, held, pause time.Duration
		// heldBefore is for how long the connection's only earlier request was held up. Otherwise it has had two.
		heldBefore                       time.Duration
		last                             int
		first, presigned, doubt, refused bool
	}{
		"a request on an idle connection":  {idle: minute},
		"the same with a slow clock":       {idle: minute, slow: 5*minute + second/3},
		"the same with a fast clock":       {idle: minute, slow: -5*minute - second/3},
		"a new connection, and any clock":  {first: true, slow: 5 * minute},
		"a new connection, and a URL":      {first: true, presigned: true, slow: minute},
		"a URL on an idle connection":      {idle: minute, presigned: true, doubt: true},
		"one that is held up":              {idle: minute, held: 3 * second / 2, doubt: true},
		"held up with a slow clock":        {idle: minute, held: 5 * second / 2, slow: 5 * minute, doubt: true},
		"held up with a fast clock":        {idle: minute, held: 5 * second / 2, slow: -5 * minute, doubt: true},
		"held up for long":                 {idle: minute, held: 4 * second, refused: true},
		"held up on a new connection":      {first: true, held: 3 * second, doubt: true},
		"the same, with a fast clock":      {first: true, held: 3 * second, slow: -5 * minute, doubt: true},
		"held up less than the one before": {heldBefore: 6 * second, held: 4 * second, doubt: true},
		"the end of a body is held up":     {pause: second, last: 10, doubt: true},
		"a body that pauses long before":   {pause: second, last: 1 << 20},
		"a body that waits for round trip": {pause: second / 4, last: 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, connection, awaited := &delayStore{Memory: s3test.NewMemory(time.Now)}, &s3.Connection{}, time.Now()
			handler := s3.NewHandler(s3.Config{Store: store, Keys: s3test.Keys, Connection: func(context.Context) (*s3.Connection, time.Time) {
				return connection, awaited
			}})
			client := site{T: t, owner: s3test.Owner}
			send := func(target string, held time.Duration, body io.Reader, size int) {
				r := httptest.NewRequestWithContext(t.Context(), "PUT", "https://s3.example"+target, body)
				if r.ContentLength = int64(size); c.presigned {
					r.URL.RawQuery = "X-Amz-Expires=600"
					url, _, err := signer.PresignHTTP(t.Context(), client.credentials(), r, "UNSIGNED-PAYLOAD", "s3", s3.Region, time.Now().Add(-c.slow))
					if err != nil {
						t.Fatal(err)
					}
					r.URL, _ = r.URL.Parse(url)
				} else {
					r.Header.Set("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
					client.sign(r, time.Now().Add(-c.slow))
				}
				r.Header.Set("Content-Length", fmt.Sprint(size))
				time.Sleep(held)
				answer := httptest.NewRecorder()
				if handler.ServeHTTP(answer, r); (answer.Code != http.StatusOK) != (c.refused && held > 0) {
					t.Fatalf("%s: the answer is %d %s", name, answer.Code, answer.Body)
				}
				awaited = time.Now()
			}
			if send("/backups", c.heldBefore, nil, 0); c.heldBefore == 0 {
				send("/backups/earlier", 0, nil, 0)
			}
			if c.first {
				connection = &s3.Connection{}
			}
			time.Sleep(c.idle)
			sent := time.Now()
			send("/backups/k", c.held, io.MultiReader(pause(c.pause), strings.NewReader(strings.Repeat("x", c.last))), c.last)
			d := store.last
			if d.Left.IsZero() == c.doubt || d.Left.After(sent.Add(second/2)) || d.Sure > c.pause {
				t.Errorf("%s: a request of %v has %+v", name, sent, d)
			}
		})
	}
}

// The store checks only a write that is in doubt against the later writes of its key.
func TestKnownBugAWriteThatArrivesWithinASecondOfItsDateIsNotInDoubt(t *testing.T) {
	for _, held := range []time.Duration{time.Second, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			store, connection, awaited := &delayStore{Memory: s3test.NewMemory(time.Now)}, &s3.Connection{}, time.Now()
			handler := s3.NewHandler(s3.Config{Store: store, Keys: s3test.Keys, Connection: func(context.Context) (*s3.Connection, time.Time) {
				return connection, awaited
			}})
			client := site{T: t, owner: s3test.Owner}
			send := func(target string, held time.Duration) {
				r := httptest.NewRequestWithContext(t.Context(), "PUT", "https://s3.example"+target, nil)
				r.Header.Set("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
				client.sign(r, time.Now())
				r.Header.Set("Content-Length", "0")
				time.Sleep(held)
				answer := httptest.NewRecorder()
				if handler.ServeHTTP(answer, r); answer.Code != http.StatusOK {
					t.Fatalf("the answer is %d %s", answer.Code, answer.Body)
				}
			}
			send("/backups", 0)
			send("/backups/k", held)
			switch doubted := !store.last.Left.IsZero(); {
			case held > time.Second && !doubted:
				t.Errorf("a write that was held up for %v is not in doubt", held)
			case held == time.Second && doubted:
				t.Log("THE BUG DID NOT SHOW")
			}
		})
	}
}
