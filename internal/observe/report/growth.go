package report

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	day = 24 * time.Hour
	// The site notes its size every sampleEvery, and keeps a little over a week of that.
	sampleEvery  = time.Hour
	growthWindow = 7*day + 2*sampleEvery
	// samplesKey holds them all, oldest first.
	samplesKey = "u1"
	// warnDays is about the time that it takes to order disks.
	warnDays = 30
)

// sample is the site's compressed data before coding. Unlike the use of the
// disks, that doesn't change when a node stops.
type sample struct {
	Time  time.Time
	Bytes uint64
	// Floor is how much more the floor is expected to hold in a year. It is estimated once a day.
	Floor uint64 `cbor:",omitempty"`
}

func loadSamples(r kv.Reader) []sample {
	samples, _ := kv.Load[[]sample](r, []byte(samplesKey))
	return samples
}

func due(samples []sample, now time.Time) bool {
	return len(samples) == 0 || now.Sub(samples[len(samples)-1].Time).Abs() >= sampleEvery
}

var sampleCommand = consensus.Change("report.sample", func(tx kv.Tx, next *sample) error {
	if samples := loadSamples(tx); due(samples, next.Time) {
		samples = slices.DeleteFunc(samples, func(s sample) bool { return s.Time.After(next.Time) || next.Time.Sub(s.Time) > growthWindow })
		kv.Store(tx, []byte(samplesKey), append(samples, *next))
	}
	return nil
})

// noteSizes notes the site's size whenever this node leads, until ctx ends.
func (s *Service) noteSizes(ctx context.Context) {
	s.Group.WhileLeader(ctx, func(ctx context.Context) {
		for ctx.Err() == nil {
			var samples []sample
			s.Group.Look(func(r kv.Reader) { samples = loadSamples(r) })
			if now := clock.Now(); due(samples, now) && s.Group.Ready() {
				next := sample{Time: now, Bytes: s.StoredBytes()}
				var last sample
				if len(samples) > 0 {
					last = samples[len(samples)-1]
				}
				if next.Floor = last.Floor; !now.Truncate(day).Equal(last.Time.Truncate(day)) { // It takes a plan of every dataset.
					if floor, err := s.FloorGrowth(ctx); err == nil {
						next.Floor = floor
					}
				}
				_, _ = sampleCommand.Propose(ctx, s.Group, &next) // It is still due in a minute.
			}
			wait.Sleep(ctx, time.Minute)
		}
	})
}

// dailyGrowth compares the present with the same hour as many days ago as the
// samples allow. Backups arrive at night and collection frees space by day, so
// any other span would mistake the time of day for a trend.
func dailyGrowth(samples []sample, present sample) (bytes float64, known bool) {
	for _, past := range samples {
		span := present.Time.Sub(past.Time)
		if days := span.Round(day); days >= day && span <= growthWindow && (span-days).Abs() <= sampleEvery/2+time.Minute {
			return (float64(present.Bytes) - float64(past.Bytes)) / float64(days/day), true
		}
	}
	return 0, false
}

// dailyIntake returns how fast the site would grow if it freed nothing: the sum of its hourly rises, in a mean day
// or in the last one. An hour in which space was also freed counts for too little, but a site that is away soon ends those.
func dailyIntake(samples []sample, present sample) (most float64) {
	samples = append(slices.Clip(samples), present)
	week := present.Time.Sub(samples[0].Time) + sampleEvery/2
	for _, span := range []time.Duration{day, max(min(week, growthWindow).Truncate(day), day)} {
		var rises uint64
		for i, past := range samples[:len(samples)-1] {
			if present.Time.Sub(past.Time) <= span+sampleEvery/2 {
				rises += max(samples[i+1].Bytes, past.Bytes) - past.Bytes
			}
		}
		most = max(most, float64(rises)/float64(span/day))
	}
	return most
}

// Growth is the status Section on how fast the disks fill. It must follow status.Storage and status.Catalog.
func Growth(group *consensus.Group) status.Section {
	return func(_ context.Context, s *api.SiteStatus) error {
		group.Look(func(r kv.Reader) { forecast(s, loadSamples(r), clock.Now()) })
		return nil
	}
}

func forecast(s *api.SiteStatus, samples []sample, now time.Time) {
	st := &s.Storage
	growth, known := dailyGrowth(samples, sample{Time: now, Bytes: st.Bytes})
	if !known {
		return
	}
	parity := 1.0
	if st.Bytes > 0 {
		parity = max(1, float64(st.UsedBytes)/float64(st.Bytes))
	}
	growth *= parity
	floor, free := parity*float64(samples[len(samples)-1].Floor), float64(max(st.FreeBytes, 0))
	st.DailyGrowth, st.FloorGrowth = new(int64(growth)), int64(floor)

	// The floor keeps one more snapshot only every few weeks, so a week's samples may miss its growth. That ends after a year.
	const floorDays = 365
	switch withFloor := max(0, growth) + floor/floorDays; {
	case withFloor >= 1 && free <= withFloor*floorDays:
		st.DaysUntilFull = new(free / withFloor)
	case growth >= 1:
		st.DaysUntilFull = new((free - floor) / growth)
	}

	var away []string
	for _, p := range s.Peers {
		if !p.InContact {
			away = append(away, p.Site)
		}
	}
	switch intake := parity * dailyIntake(samples, sample{Time: now, Bytes: st.Bytes}); {
	case len(away) > 0 && intake >= 1 && (st.DaysUntilFull == nil || free/intake <= *st.DaysUntilFull):
		st.DaysUntilFull, st.FullIfAway = new(free/intake), away
		if free/intake < floorDays {
			s.Warn("expired snapshots take space until every site is in contact again; at this rate the site is %s", st.Outlook())
		}
	case st.DaysUntilFull != nil && *st.DaysUntilFull < warnDays:
		s.Warn("at this rate the site is full in %.0f days", *st.DaysUntilFull)
	}
}
