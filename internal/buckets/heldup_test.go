package buckets_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/test/virtual"
)

// arriveAfter makes a change whose request has had a delay.
func (s site) arriveAfter(delay bucket.Delay, change bucket.Change) error {
	ctx, end := context.WithCancel(s.t.Context())
	defer end()
	n := s.Follower()
	ctx, arrived := n.Buckets.Expect(ctx, id, "k")
	arrived(delay)
	results, err := n.Buckets.Apply(ctx, id, change)
	if err != nil {
		return err
	}
	return results[0].Err
}

func (s site) elect() {
	old := s.Lead()
	old.Group.Resign(s.t.Context())
	s.Eventually("another leader", func() bool { return s.Lead().Name != old.Name })
}

func putOf(key, etag string) bucket.Put {
	return bucket.Put{Key: key, Object: bucket.Object{ETag: etag}}
}

// etagOf returns that of a key's object, or nothing.
func (s site) etagOf(key string) (etag string) {
	_ = s.Follower().Buckets.Read(s.t.Context(), id, func(v bucket.View) error {
		version, err := bucket.Lookup(v, key, "")
		etag = version.ETag
		return err
	})
	return etag
}

func TestAWriteThatTheNetworkHasHeldUpUndoesNoLaterOne(t *testing.T) {
	here := func(c bucket.Change) func(site) { return func(s site) { s.apply(c) } }
	there := func(c bucket.Change) func(site) {
		return func(s site) {
			other := s.other(1)
			other.apply(c)
			other.awaitSeal()
			s.Eventually("the other site's write", func() bool { return s.head().State.Covers(other.head().State) })
		}
	}
	remove := bucket.Delete{Key: "k"}
	for name, c := range map[string]struct {
		late      bucket.Change
		meanwhile func(site)
		answer    error
		want      string
	}{
		"nothing":                     {putOf("k", "late"), func(site) {}, nil, "late"},
		"another key":                 {putOf("k", "late"), here(putOf("l", "later")), nil, "late"},
		"another key at another site": {putOf("k", "late"), there(putOf("l", "later")), nil, "late"},
		"a put":                       {putOf("k", "late"), here(putOf("k", "later")), s3err.Rebuilding, "later"},
		"a put, against a delete":     {remove, here(putOf("k", "later")), s3err.Rebuilding, "later"},
		"a delete":                    {putOf("k", "late"), here(remove), s3err.Rebuilding, ""},
		"a put at another site":       {remove, there(putOf("k", "later")), s3err.Rebuilding, "later"},
		"a delete at another site":    {putOf("k", "late"), there(remove), s3err.Rebuilding, ""},
		"a put and an election":       {remove, func(s site) { s.apply(putOf("k", "later")); s.elect() }, s3err.Rebuilding, "later"},
		"a flood of another bucket": {putOf("k", "late"), func(s site) {
			other, n := bucket.ID{Owner: "other", Name: id.Name}, s.Lead().Buckets
			n.RememberLittle()
			s.must(n.Create(s.t.Context(), other, bucket.Settings{}))
			for i := range 8 {
				_, err := n.Apply(s.t.Context(), other, bucket.Delete{Key: fmt.Sprint(i)})
				s.must(err)
			}
		}, nil, "late"},
		"a put that is forgotten": {remove, func(s site) {
			s.apply(putOf("k", "later"))
			s.Lead().Buckets.RememberLittle()
			for i := range 8 {
				s.apply(putOf(fmt.Sprint(i), ""))
			}
		}, s3err.Rebuilding, "later"},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 2, bucket.Settings{})
			s.awaitFormat()
			s.other(1).Eventually("the bucket", func() bool { return s.other(1).head().Exists })
			there(putOf("k", "first"))(s)
			time.Sleep(10 * time.Second)
			left := time.Now()
			time.Sleep(time.Second)
			c.meanwhile(s)
			time.Sleep(10 * time.Second) // Restore points have taken what was removed.
			if err := s.arriveAfter(bucket.Delay{Left: left}, c.late); !errors.Is(err, c.answer) || s.etagOf("k") != c.want {
				t.Errorf("the late write got %v, and the key has %q", err, s.etagOf("k"))
			}
			s.must(s.arriveAfter(bucket.Delay{}, c.late)) // A living client sends it again.
		})
	}
}

func TestABodyThatWasHeldUpCountsAsTheEarlierWriteEachTime(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.awaitFormat()
		for range 2 {
			time.Sleep(time.Second)
			delay := bucket.Delay{Left: time.Now(), InBody: true}
			time.Sleep(time.Second)
			s.apply(putOf("k", "later"))
			if err := s.arriveAfter(delay, putOf("k", "slow")); err != nil || s.etagOf("k") != "later" {
				t.Errorf("the key has %q: %v", s.etagOf("k"), err)
			}
		}
	})
}

func TestAClientThatPausesInEachBodyGetsThroughToABusyKey(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{Versioning: bucket.Enabled})
		s.awaitFormat()
		pause := func() bucket.Delay {
			time.Sleep(time.Second)
			delay := bucket.Delay{Left: time.Now(), InBody: true}
			time.Sleep(time.Second)
			s.apply(putOf("k", "other"))
			return delay
		}
		first, twin := pause(), pause()
		for _, delay := range []bucket.Delay{first, twin} { // Both were sent before either was refused.
			if err := s.arriveAfter(delay, putOf("k", "slow")); !errors.Is(err, s3err.Rebuilding) {
				t.Errorf("a first try got %v", err)
			}
		}
		s.must(s.arriveAfter(pause(), putOf("k", "slow")))
	})
}

func TestAWriteRanksByItsArrivalAmongThoseOfOtherSites(t *testing.T) {
	for name, settings := range map[string]bucket.Settings{"plain": {}, "versions": {Versioning: bucket.Enabled}} {
		for kind, stalled := range map[string]func(site) bucket.Change{
			"put":    func(site) bucket.Change { return putOf("k", "old") },
			"delete": func(site) bucket.Change { return bucket.Delete{Key: "k"} },
			"upload": func(s site) bucket.Change { return s.upload("k", []byte("old")) },
		} {
			virtual.Run(t, name+" "+kind, func(t *testing.T) {
				a, m := start(t, 2, settings)
				b := a.other(1)
				a.awaitFormat()
				b.Eventually("the bucket", func() bool { return b.head().Exists })
				m.Cut(m.Sites[0], m.Sites[1])
				change := stalled(a)
				finish := a.holdUp(func() error { return a.arriveAfter(bucket.Delay{}, change) })
				time.Sleep(time.Second)
				b.apply(putOf("k", "new"))
				time.Sleep(time.Second)
				a.must(finish())
				a.put("end", []byte("end"))
				m.Heal()
				b.await("end", "end")
				if got := b.etagOf("k"); got != "new" {
					t.Errorf("the key has %q", got)
				}
			})
		}
	}
}

func TestAnElectionRefusesOnlyTheHeldUpWritesWhoseKeysHaveChanged(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile []bucket.Change
		answer    error
		want      string
	}{
		"nothing":            {nil, nil, "late"},
		"another key":        {[]bucket.Change{putOf("l", "later")}, nil, "late"},
		"a put":              {[]bucket.Change{putOf("k", "later")}, s3err.Rebuilding, "later"},
		"a put and a delete": {[]bucket.Change{putOf("k", "later"), bucket.Delete{Key: "k"}}, s3err.Rebuilding, ""},
		"a traceless delete": {[]bucket.Change{bucket.Delete{Key: "k"}}, s3err.Rebuilding, ""},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{})
			s.awaitFormat()
			s.apply(putOf("earlier", ""))
			time.Sleep(time.Second)
			left := time.Now()
			time.Sleep(time.Millisecond)
			for _, change := range c.meanwhile {
				s.apply(change)
			}
			s.elect()
			time.Sleep(time.Second)
			if err := s.arriveAfter(bucket.Delay{Left: left}, putOf("k", "late")); !errors.Is(err, c.answer) || s.etagOf("k") != c.want {
				t.Errorf("the late write got %v, and the key has %q", err, s.etagOf("k"))
			}
		})
	}
}

// The client's second try goes into a cut. Its third gets through by another route, and it then writes the key again.
func TestARefusedUploadThatHasBeenMadeSinceUndoesNoLaterWrite(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{Versioning: bucket.Enabled})
		s.awaitFormat()
		for _, meanwhile := range [][]string{{"other"}, {"repeated", "later"}} {
			time.Sleep(time.Second)
			delay := bucket.Delay{Left: time.Now(), InBody: true}
			for _, etag := range meanwhile {
				time.Sleep(time.Second)
				s.apply(putOf("k", etag))
			}
			if err := s.arriveAfter(delay, putOf("k", "repeated")); !errors.Is(err, s3err.Rebuilding) {
				t.Errorf("after %q a try got %v, and the key has %q", meanwhile, err, s.etagOf("k"))
			}
		}
	})
}

func TestAWriteThatWasHeldUpUndoesNoLaterOneThatIsStillOnItsWay(t *testing.T) {
	for name, c := range map[string]struct {
		before, meanwhile bucket.Change
		answer            error
		want              string
		inBody            bool
	}{
		"a put":                    {nil, putOf("k", "later"), s3err.Rebuilding, "later", false},
		"a delete":                 {nil, bucket.Delete{Key: "k"}, s3err.Rebuilding, "", false},
		"a delete, against a body": {nil, bucket.Delete{Key: "k"}, s3err.Rebuilding, "", true},
		"another key":              {nil, putOf("l", "later"), nil, "late", false},
		"a put before it left":     {putOf("k", "earlier"), putOf("l", "later"), nil, "late", false},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			a, _ := start(t, 2, bucket.Settings{})
			b := a.other(1)
			a.awaitFormat()
			b.Eventually("the bucket", func() bool { return b.head().Exists })
			time.Sleep(10 * time.Second)
			release := b.holdSeals()
			if c.before != nil {
				b.apply(c.before)
			}
			time.Sleep(time.Second)
			left := time.Now()
			time.Sleep(time.Second)
			b.apply(c.meanwhile)
			time.Sleep(time.Second)
			err := a.arriveAfter(bucket.Delay{Left: left, InBody: c.inBody}, putOf("k", "late"))
			a.put("end", []byte("end"))
			release()
			b.await("end", "end")
			if got := b.etagOf("k"); !errors.Is(err, c.answer) || got != c.want {
				t.Errorf("the late write got %v, and the key has %q", err, got)
			}
			a.must(a.arriveAfter(bucket.Delay{}, putOf("k", "late"))) // A living client sends it again.
		})
	}
}

func TestAClientThatPausesInEachBodyGetsThroughToAKeyThatIsBusyElsewhere(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, _ := start(t, 2, bucket.Settings{})
		b := a.other(1)
		a.awaitFormat()
		b.Eventually("the bucket", func() bool { return b.head().Exists })
		time.Sleep(10 * time.Second)
		defer b.holdSeals()()
		for _, answer := range []error{s3err.Rebuilding, nil} {
			time.Sleep(time.Second)
			delay := bucket.Delay{Left: time.Now(), InBody: true}
			time.Sleep(time.Second)
			b.apply(putOf("k", "other"))
			if err := a.arriveAfter(delay, putOf("k", "slow")); !errors.Is(err, answer) {
				t.Errorf("a try got %v, and not %v", err, answer)
			}
		}
	})
}
