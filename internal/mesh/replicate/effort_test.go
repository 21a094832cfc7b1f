package replicate

import (
	"log/slog"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
)

func TestTheCheapestSavingComesFirst(t *testing.T) {
	for name, c := range map[string]struct {
		queue time.Duration
		idle  float64
		want  segment.Effort
	}{
		"no queue":                          {0, 1, segment.Quick},
		"a short queue and busy processors": {time.Second / 2, 0, segment.Quick},
		"a short queue and some idle":       {time.Second / 2, 0.5, segment.Open},
		"a short queue and all idle":        {time.Second / 2, 1, allSavings},
		"a long queue and busy processors":  {time.Hour, 0, allSavings},
	} {
		if got := effortFor(c.queue, c.idle); got != c.want {
			t.Errorf("%s: effort %02b, want %02b", name, got, c.want)
		}
	}
}

// effortSite is a director with one link, many transfers and no idle processors.
type effortSite struct {
	*director
	now    time.Time
	offers byte
}

func newEffortSite(t *testing.T) *effortSite {
	t.Helper()
	t.Setenv("GOMAXPROCS", "2") // The machine's load must not count.
	r := &Replicator{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	r.Peers = &Peers{}
	r.limits.Store(new([]api.Limit))
	s := &effortSite{director: &director{Replicator: r, queue: schedule.New(1)}, now: time.Now()}
	s.holders.listening = []string{"far"}
	s.queue.Link("far").Tune(true, 0, 0)
	s.noteWork(s.now)
	return s
}

// offer returns one of a segment.
func (s *effortSite) offer() deferredOffer {
	s.offers++
	return deferredOffer{backup: record.Key{1}, want: schedule.Want{ID: segment.ID{s.offers}, Size: segmentSize}, from: schedule.Source{Site: "far"}}
}

// arrive has the link wait for the sender, and then carry a body. It returns the effort that follows.
func (s *effortSite) arrive(wait time.Duration, r fetchResult) segment.Effort {
	s.now = s.now.Add(wait + r.OnLink)
	s.effort.busy, s.effort.crowded = s.now, s.now
	f := schedule.Fetch{Segment: &schedule.Segment{Want: schedule.Want{Size: segmentSize}}, From: schedule.Source{Site: "far"}}
	s.noteFetch(s.now, f, &r, wait+r.OnLink)
	s.chooseEffort(s.now)
	return s.effort.on("far")
}

func TestOnlyAQueueForTheLinksCallsForSavings(t *testing.T) {
	for name, c := range map[string]struct {
		wait, onLink time.Duration
		want         segment.Effort
	}{
		"a slow link":  {0, time.Second, allSavings},
		"slow senders": {time.Second, time.Millisecond, segment.Quick},
	} {
		s := newEffortSite(t)
		s.effort.began = s.now.Add(-time.Minute)
		for range 100 {
			s.takeOffer(s.now, s.offer())
		}
		s.arrive(c.wait, fetchResult{Moved: segmentSize, OnLink: c.onLink})
		if got := s.arrive(c.wait, fetchResult{Moved: segmentSize, OnLink: c.onLink}); got != c.want {
			t.Errorf("%s: effort %02b, want %02b", name, got, c.want)
		}
	}
}

func TestOneSlowBodyAtTheStartCallsForNoStrongCoder(t *testing.T) {
	s := newEffortSite(t)
	for range 100 {
		s.takeOffer(s.now, s.offer())
	}
	slow := fetchResult{Moved: segmentSize, OnLink: time.Second}
	for second, want := range []bool{false, false, false, true} {
		if got := s.arrive(0, slow); got.Has(segment.Strong) != want {
			t.Errorf("after %d s the effort is %02b", second+1, got)
		}
	}
}

func TestWhatTheLinksShowedCountsOnlyInTheSameStretchOfWork(t *testing.T) {
	s := newEffortSite(t)
	s.arrive(0, fetchResult{Moved: segmentSize, OnLink: time.Second})
	if s.noteWork(s.now.Add(workPause)); s.effort.links["far"] == nil {
		t.Error("the link's rate was forgotten during the night")
	}
	if s.noteWork(s.now.Add(time.Hour)); len(s.effort.links) > 0 {
		t.Error("the next night begins with the last one's rate")
	}
}

func TestCodersThatStarveALinkLoseItLittle(t *testing.T) {
	const onLink, bodies = 50 * time.Millisecond, 10_000
	for wait, leastRecoded := range map[time.Duration]int{0: bodies - 1, time.Second: 10} {
		s := newEffortSite(t)
		s.effort.began = s.now.Add(-time.Minute)
		for range 200 {
			s.takeOffer(s.now, s.offer())
		}
		began, effort, recoded := s.now, segment.Quick, 0
		for range bodies {
			if effort.Has(segment.Strong) {
				effort = s.arrive(wait, fetchResult{Moved: segmentSize * 3 / 4, OnLink: onLink * 3 / 4, Recoded: true})
				recoded++
			} else {
				effort = s.arrive(0, fetchResult{Moved: segmentSize, OnLink: onLink})
			}
		}
		if took := s.now.Sub(began); took > bodies*onLink*21/20 || recoded < leastRecoded {
			t.Errorf("with a wait of %v, %d bodies were recoded and all took %v", wait, recoded, took)
		}
	}
}

func TestCompressedFilesWaitForTheirCommitUnlessTheLinksNeedThem(t *testing.T) {
	for onLink, left := range map[time.Duration]int{time.Second: 19, time.Millisecond: 0} {
		s := newEffortSite(t)
		for range 20 {
			s.effort.defers(s.offer())
		}
		if s.arrive(0, fetchResult{}); s.queue.Owed() != segmentSize {
			t.Errorf("a link of unknown rate got %d bytes", s.queue.Owed())
		}
		if s.arrive(0, fetchResult{Moved: segmentSize, OnLink: onLink}); len(s.effort.deferred) != left {
			t.Errorf("at a segment in %v, %d offers wait, want %d", onLink, len(s.effort.deferred), left)
		}
	}
}

func TestANightBeginsWithAllSavingsIfTheLinksEndedTheLast(t *testing.T) {
	const fast, slow = 20 * time.Millisecond, 500 * time.Millisecond
	for name, c := range map[string]struct {
		// Each stretch of work carries segments that take so long, and has so many bytes queued. The night comes after a pause.
		stretches []time.Duration
		lasts     time.Duration
		queued    int
		pause     time.Duration
		want      bool
	}{
		"a long queue on a fast link":  {[]time.Duration{fast}, 2 * time.Minute, 1 << 33, 15 * time.Hour, true},
		"such a queue last week":       {[]time.Duration{fast}, 2 * time.Minute, 1 << 33, 7 * 24 * time.Hour, false},
		"a short night on a fast link": {[]time.Duration{fast}, 10 * time.Second, 1 << 33, 15 * time.Hour, false},
		"a fast link that keeps up":    {[]time.Duration{fast}, time.Hour, segmentSize, 15 * time.Hour, false},
		"a slow link":                  {[]time.Duration{slow}, 10 * time.Second, 1 << 24, 15 * time.Hour, true},
		"a trickle that seems slow":    {[]time.Duration{slow}, time.Hour, segmentSize, 15 * time.Hour, false},
		"a link that starts slowly":    {[]time.Duration{slow}, 2 * time.Second, 1 << 24, 15 * time.Hour, false},
		"a link that has become fast":  {[]time.Duration{slow, fast}, 10 * time.Second, 1 << 24, 15 * time.Hour, false},
	} {
		s := newEffortSite(t)
		last := s.offer()
		last.want.Size = c.queued
		s.takeOffer(s.now, last)
		for _, onLink := range c.stretches {
			s.noteWork(s.now)
			for began := s.now; s.now.Sub(began) < c.lasts; {
				s.arrive(0, fetchResult{Moved: segmentSize, OnLink: onLink})
			}
			s.now = s.now.Add(c.pause)
		}
		s.noteWork(s.now)
		first := s.effort.on("far")
		if s.chooseEffort(s.now); first.Has(segment.Strong) != c.want || s.effort.on("far").Has(segment.Strong) != c.want {
			t.Errorf("after %s the night begins with effort %02b, and then %02b", name, first, s.effort.on("far"))
		}
	}
}

func TestALargeCompressedFileIsNotTakenWholeInANightsFirstMoment(t *testing.T) {
	s := newEffortSite(t)
	s.queue.Link("far").Tune(true, 100*time.Millisecond, 0)
	s.queue.Link("far").Crossed(20*segmentSize, time.Second)
	for range 100 {
		s.effort.defers(s.offer())
	}
	if got := s.arrive(0, fetchResult{}); !got.Has(segment.Open) || s.queue.Owed() > 0 {
		t.Errorf("the effort is %02b, and %d bytes were taken whole", got, s.queue.Owed())
	}
}

// offerOpenable queues a segment of a file that has an old version.
func (s *effortSite) offerOpenable() {
	o := s.offer()
	o.want.Segment.Spans = []archive.Span{{Old: []archive.File{{Size: 1}}}}
	s.takeOffer(s.now, o)
}

func (s *effortSite) startAll() (started []schedule.Fetch) {
	for f, ok := s.queue.NextFetch(s.now); ok; f, ok = s.queue.NextFetch(s.now) {
		started = append(started, f)
	}
	return started
}

func TestFewFilesGoUnopenedUntilALinkHasShownItsRate(t *testing.T) {
	for name, c := range map[string]struct {
		wait time.Duration
		body fetchResult
		all  bool
	}{
		"nothing has arrived":        {0, fetchResult{}, false},
		"the link is fast":           {0, fetchResult{Moved: segmentSize, OnLink: 10 * time.Millisecond}, true},
		"it seems slow at first":     {0, fetchResult{Moved: segmentSize, OnLink: 700 * time.Millisecond}, false},
		"it is slow, so files open":  {0, fetchResult{Moved: segmentSize, OnLink: time.Second}, true},
		"nothing has shown for long": {trial, fetchResult{}, true},
	} {
		s := newEffortSite(t)
		s.queue.Link("far").Tune(true, 100*time.Millisecond, 0)
		s.queue.Link("far").Crossed(20*segmentSize, time.Second)
		s.effort.slowed = true // The window stays that of the rate which is remembered.
		s.queue.Link("far").Tune(true, 0, 0)
		for range 4 {
			s.offerOpenable()
		}
		s.effort.links["far"] = &linkUse{slowed: true}
		s.arrive(c.wait, c.body)
		if n := len(s.startAll()); n == 0 || (n == 4) != c.all {
			t.Errorf("when %s, %d of 4 segments started with effort %02b", name, n, s.effort.level)
		}
	}
}

func TestAReminderDoesNotKeepWhatTheLinksShowed(t *testing.T) {
	s := newEffortSite(t)
	s.offerOpenable()
	s.arrive(0, fetchResult{Moved: segmentSize, OnLink: 10 * time.Millisecond})
	seg := s.startAll()[0].Segment
	s.queue.Postpone(s.now, seg)
	s.queue.Announced(seg.ID, schedule.Source{Site: "far", Ready: true})
	seg = s.startAll()[0].Segment
	s.queue.Fetched(s.now, seg, 1, 0)
	s.queue.Stored(seg)
	for range 30 {
		s.now = s.now.Add(workPause / 10)
		s.chooseEffort(s.now)
	}
	if s.noteWork(s.now); len(s.effort.links) > 0 {
		t.Error("the link's rate still counts three seconds after the last segment")
	}
}
