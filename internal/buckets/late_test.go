package buckets_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

func (s site) awaitFormat() {
	s.Eventually("the latest format", func() bool {
		return !slices.ContainsFunc(s.Running(), func(n *consensustest.Node) bool { return n.Group.Format() < version.Latest })
	})
}

func (s site) putAt(n *meshtest.Node, put bucket.Put, data []byte) (bucket.Edit, error) {
	size := int64(len(data))
	staged, err := n.Buckets.Stage(s.t.Context(), id, bucket.Place{}, size, bytes.NewReader(data))
	if err != nil {
		return bucket.Edit{}, err
	}
	defer staged.Release()
	put.Object, put.Data = bucket.Object{Size: size, ETag: string(data)}, bucket.Span{Content: staged, Size: size}
	return s.try(n, put)
}

// putAtLeader does not wait behind the follower's requests.
func (s site) putAtLeader(key string, data []byte) {
	s.t.Helper()
	_, err := s.putAt(s.Lead(), bucket.Put{Key: key}, data)
	s.must(err)
}

// holdUp sends a request, and stops it on its way to the leader. The function that it returns lets it go on, and returns its outcome.
func (s site) holdUp(request func() error) (finish func() error) {
	sent, overtaken, outcome := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	s.aroundNextRequest(func(decide func() error) error {
		close(sent)
		<-overtaken
		return decide()
	})
	go func() { outcome <- request() }()
	<-sent
	return func() error {
		close(overtaken)
		return <-outcome
	}
}

// The node never hears the client hang up, and so can't tell a request that is given up from one that is awaited.
func TestAWriteUndoesNoneThatArrivedAfterIt(t *testing.T) {
	type write func(s site, n *meshtest.Node) error
	put := func(text string, condition bucket.WriteCondition) write {
		return func(s site, n *meshtest.Node) error {
			_, err := s.putAt(n, bucket.Put{Key: "k", Condition: condition}, []byte(text))
			return err
		}
	}
	change := func(c bucket.Change) write {
		return func(s site, n *meshtest.Node) error {
			_, err := s.try(n, c)
			return err
		}
	}
	always, ifAny := bucket.WriteCondition{}, bucket.WriteCondition{IfMatch: "*"}
	late, later, remove := put("late", always), put("later", always), change(bucket.Delete{Key: "k"})
	atOtherSite := func(w write) write {
		return func(s site, _ *meshtest.Node) error {
			before, other := s.head().Seal, s.other(1)
			err := w(other, other.Lead())
			s.Eventually("the other site's write", func() bool { return s.head().Seal != before })
			return err
		}
	}
	then := func(w write, next func(site)) write {
		return func(s site, n *meshtest.Node) error {
			defer next(s)
			return w(s, n)
		}
	}
	elect := site.elect
	forget := func(s site) {
		for i := range 8 {
			s.putAtLeader(fmt.Sprint("other", i), nil)
		}
	}
	nothing, versioned := func(site, *meshtest.Node) error { return nil }, bucket.Settings{Versioning: bucket.Enabled}
	for name, c := range map[string]struct {
		settings            bucket.Settings
		before, late, later write
		answer              error
		want                string
	}{
		"a put after a put":               {late: late, later: later, want: "later"},
		"a delete after a put":            {late: remove, later: later, want: "later"},
		"a put after a delete":            {late: late, later: remove},
		"a put after a conditional one":   {late: late, later: put("later", ifAny), answer: s3err.Overloaded, want: "later"},
		"a conditional put":               {late: put("late", ifAny), later: later, answer: s3err.Overloaded, want: "later"},
		"a condition that fails":          {late: put("late", bucket.WriteCondition{IfMatch: "first"}), later: later, answer: s3err.PreconditionFailed, want: "later"},
		"a put of a version":              {settings: versioned, late: late, later: later, answer: s3err.Overloaded, want: "later"},
		"a delete marker":                 {settings: versioned, late: remove, later: later, answer: s3err.Overloaded, want: "later"},
		"versioning":                      {late: change(bucket.SetVersioning{Versioning: bucket.Suspended}), later: change(bucket.SetVersioning{Versioning: bucket.Enabled}), answer: s3err.Overloaded, want: "first"},
		"a put at another site":           {late: remove, later: atOtherSite(later), answer: s3err.Overloaded, want: "later"},
		"a delete at another site":        {late: late, later: atOtherSite(remove), answer: s3err.Overloaded},
		"another key at another site":     {late: late, later: atOtherSite(change(bucket.Put{Key: "l"})), want: "late"},
		"a put under another leader":      {late: remove, later: then(later, elect), answer: s3err.Overloaded, want: "later"},
		"a delete under another leader":   {late: late, later: then(remove, elect), answer: s3err.Overloaded},
		"only another leader":             {late: late, later: then(nothing, elect), want: "late"},
		"a put that is forgotten":         {late: remove, later: then(later, forget), answer: s3err.Overloaded, want: "later"},
		"a sealed delete, forgotten too":  {late: late, later: then(then(remove, forget), site.awaitSeal), answer: s3err.Overloaded},
		"a delete of nothing":             {before: remove, late: late, later: remove},
		"the same under another leader":   {before: remove, late: late, later: then(remove, elect), answer: s3err.Overloaded},
		"the same, and forgotten":         {before: remove, late: late, later: then(remove, forget), answer: s3err.Overloaded},
		"a delete of another missing key": {late: late, later: then(change(bucket.Delete{Key: "l"}), elect), want: "late"},
		"only other keys":                 {late: late, later: then(nothing, forget), want: "late"},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 2, c.settings)
			s.awaitFormat()
			s.Lead().Buckets.RememberLittle()
			s.putAtLeader("k", []byte("first"))
			s.other(1).await("k", "first")
			if c.before != nil {
				s.must(c.before(s, s.Lead()))
			}
			time.Sleep(10 * time.Second)

			follower := s.Follower()
			finish := s.holdUp(func() error { return c.late(s, follower) })
			s.must(c.later(s, s.Lead()))
			if err := finish(); !errors.Is(err, c.answer) {
				t.Errorf("the late write got %v", err)
			}
			s.awaitSeal()
			if got, err := s.get(s.Lead(), "k"); string(got) != c.want || err != nil && !errors.Is(err, s3err.NoSuchKey) {
				t.Errorf("the key has %q: %v", got, err)
			}
			if errors.Is(c.answer, s3err.Overloaded) {
				s.must(c.late(s, follower)) // A living client sends it again.
			}
		})
	}
}

func TestAnObjectThatCountsAsTheEarlierOneStaysInARestorePoint(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.awaitFormat()
		finish := s.holdUp(func() error {
			_, err := s.putAt(s.Follower(), bucket.Put{Key: "k"}, []byte("late"))
			return err
		})
		s.putAtLeader("k", []byte("later"))
		time.Sleep(time.Second)
		s.must(finish())
		s.awaitSeal()
		var all []string
		for item, err := range s.head().State.WithRemoved(t.Context(), s.Lead().Store.Lenient.Nodes(), "", "") {
			s.must(err)
			all = append(all, item.ETag)
		}
		if objects, _ := new(s.head()).Totals(); !slices.Equal(all, []string{"later", "late"}) || objects != 1 {
			t.Errorf("the bucket has %d objects, and with the removed ones %q", objects, all)
		}

		meshtest.Ask(s.Site, api.MakeBucketPoint, named)
		points := meshtest.Ask(s.Site, api.BucketPoints, api.BucketPointsRequest{Bucket: named}).Points
		opened := bucket.ID{Owner: id.Owner, Name: "opened"}
		meshtest.Ask(s.Site, api.OpenBucketPoint, api.OpenBucketPointRequest{Point: points[len(points)-1].ID.String(), As: opened.Name, Removed: true})
		s.collect()
		var texts bytes.Buffer
		s.must(s.Follower().Buckets.Read(t.Context(), opened, func(v bucket.View) error {
			for version, err := range v.Versions("k", "") {
				s.must(err)
				content, err := v.Open(version)
				s.must(err)
				s.must(content.WriteRange(t.Context(), &texts, 0, version.Size))
				content.Release()
			}
			return nil
		}))
		if texts.String() != "later"+"late" {
			t.Errorf("the versions in the restore point read %q", &texts)
		}
	})
}

func TestACopyWhoseClientLeftUnheardUndoesNoLaterWrite(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.awaitFormat()
		later, n := []byte("later"), s.Follower()
		source := s.put("source", noise(1, 100_000))
		s.awaitSeal()
		duplicate := bucket.Put{Key: "k", Object: source.Object, Data: bucket.Span{Size: source.Size}}
		s.must(n.Buckets.Read(t.Context(), id, func(v bucket.View) (err error) {
			duplicate.Data.Content, err = v.Open(*source)
			return err
		}))
		defer duplicate.Data.Content.Release()

		wake := time.Now().Add(70 * time.Second)
		s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if call.Path == keeper.Inspect.Path { // The disks stall the copy's check for rot.
				time.Sleep(time.Until(wake))
			}
			return handle()
		})
		var requests sync.WaitGroup
		requests.Go(func() { s.apply(duplicate) })
		time.Sleep(time.Minute)
		s.putAtLeader("k", later)
		requests.Wait()
		s.has("k", later)
	})
}

// Its position is later than the other write's, so only the look at its client can tell.
func TestAWriteWhoseClientLeftBeforeItHadAPositionIsWithdrawn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.awaitFormat()
		var hungUp atomic.Bool
		client, arrived := s.Follower().Buckets.Expect(leaving{t.Context(), &hungUp}, id, "k")
		hungUp.Store(true)
		s.putAtLeader("k", []byte("later"))
		arrived(bucket.Delay{})
		if results, err := s.Follower().Buckets.Apply(client, id, bucket.Delete{Key: "k"}); err == nil && results[0].Err == nil {
			t.Error("the delete was made")
		}
		s.has("k", []byte("later"))
	})
}

// leaving is the context of a client whose hanging up only the kernel has heard of so far.
type leaving struct {
	context.Context //nolint:containedctx // It is one.
	hungUp          *atomic.Bool
}

func (l leaving) Err() error {
	if l.hungUp.Load() {
		return context.Canceled
	}
	return l.Context.Err()
}

func TestBesideRelease05AWriteThatItsClientGaveUpUndoesNoLaterOne(t *testing.T) {
	for name, c := range map[string]struct {
		held    time.Duration
		hangsUp bool
		want    string
	}{
		"its client hangs up":   {5 * time.Second, true, "later"},
		"its client stays":      {5 * time.Second, false, ""},
		"no hang-up gets there": {time.Minute, false, "later"},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			_, all := meshtest.Start(t, meshtest.Options{Configure: func(_ int, cfg *consensus.Config) { cfg.Latest = 5 }})
			s := site{Site: all[0], t: t}
			s.Eventually("the bucket", func() bool { return s.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}) == nil })
			s.Eventually("format 5", func() bool { return s.Follower().Group.Format() == 5 })
			s.put("k", []byte("first"))
			s.aroundNextRequest(func(decide func() error) error {
				time.Sleep(c.held)
				return decide()
			})
			client, hangUp := context.WithCancel(t.Context())
			defer hangUp()
			var requests sync.WaitGroup
			requests.Go(func() { _, _ = s.Follower().Buckets.Apply(client, id, bucket.Delete{Key: "k"}) }) // The key shows what came of it.
			time.Sleep(2 * time.Second)
			if c.hangsUp {
				hangUp()
			}
			s.putAtLeader("k", []byte("later"))
			requests.Wait()
			time.Sleep(c.held)
			if got, err := s.get(s.Lead(), "k"); string(got) != c.want {
				t.Errorf("the key has %q: %v", got, err)
			}
		})
	}
}

func TestALateRevertUndoesALaterWriteOnlyIfItsOperatorStillWaits(t *testing.T) {
	for name, waits := range map[string]bool{"it is given up": false, "it is awaited": true} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, bucket.Settings{})
			s.awaitFormat()
			s.put("k", []byte("old"))
			meshtest.Ask(s.Site, api.MakeBucketPoint, named)
			points := meshtest.Ask(s.Site, api.BucketPoints, api.BucketPointsRequest{Bucket: named}).Points
			s.put("k", []byte("new"))

			paused, wake, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
			s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if call.Path == "/buckets/revert" {
					defer close(ended)
					close(paused)
					<-wake
				}
				return handle()
			})
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			outcome := make(chan error, 1)
			go func() {
				_, err := api.RevertBucket.Call(ctx, s.Admin, s.Follower().Addr, &api.RevertBucketRequest{Point: points[len(points)-1].ID.String()})
				outcome <- err
			}()
			<-paused
			s.putAtLeader("k", []byte("later"))
			want := "old"
			if !waits {
				giveUp() // The connection stays open for a moment, so the node takes the operator to be there.
				want = "later"
			}
			close(wake)
			<-ended
			if err := <-outcome; waits {
				s.must(err)
			}
			s.has("k", []byte(want))
		})
	}
}

func TestAnOpenThatWasGivenUpBringsNoBucketBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.awaitFormat()
		req := &api.OpenBucketPointRequest{Point: s.keep().String(), As: "opened"}
		ctx, giveUp := context.WithCancel(t.Context())
		ended := make(chan struct{})
		s.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
			if call.Path == api.OpenBucketPoint.Path {
				defer close(ended)
				giveUp() // The connection stays open for a moment, so the node takes the operator to be there.
			}
			return handle()
		})
		_, _ = api.OpenBucketPoint.Call(ctx, s.Admin, s.Follower().Addr, req) // The bucket shows what came of it.
		<-ended
		if _, err := s.getFrom(s.Follower(), bucket.ID{Owner: id.Owner, Name: req.As}, "k"); !errors.Is(err, s3err.NoSuchBucket) {
			t.Errorf("a read gets %v", err)
		}
	})
}

func TestALateRemovalUndoesNoCreationOfABucketThatExists(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{})
		s.awaitFormat()
		finish := s.holdUp(func() error {
			_, err := s.try(s.Follower(), bucket.RemoveBucket{})
			return err
		})
		if err := s.Lead().Buckets.Create(t.Context(), id, bucket.Settings{}); !errors.Is(err, s3err.BucketAlreadyOwnedByYou) {
			t.Errorf("the creation got %v", err)
		}
		if err := finish(); !errors.Is(err, s3err.Overloaded) {
			t.Errorf("the late removal got %v", err)
		}
	})
}
