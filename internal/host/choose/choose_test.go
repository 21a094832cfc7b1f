package choose

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

func TestAnArgumentNarrowsTheRequestForTheLatest(t *testing.T) {
	flag, asked := time.Date(2027, 2, 1, 12, 0, 0, 0, time.Local), errors.New("it was asked")
	for arg, want := range map[string]*api.LatestRequest{
		"LATEST":            {Before: flag},
		"latest:etc/nginx/": {Before: flag, Holding: "/etc/nginx"},
		"2027-01-30":        {Before: time.Date(2027, 1, 31, 0, 0, 0, -1, time.Local)},
		"2027-03-01":        {Before: flag},
		"2027-01-30 18:00":  nil,
		":/etc":             nil,
	} {
		var got api.LatestRequest
		c := Chooser{
			Among: func() (api.LatestRequest, error) { return api.LatestRequest{Before: flag}, nil },
			Latest: func(_ context.Context, req api.LatestRequest, _ func(string, ...any)) (*api.SnapshotInfo, []*client.Site, error) {
				got = req
				return nil, nil, asked
			},
		}
		_, _, err := c.ChooseEntry(t.Context(), arg, "", manifest.DepthEntry)
		if err == nil || errors.Is(err, asked) != (want != nil) || want != nil && (!got.Before.Equal(want.Before) || got.Holding != want.Holding) {
			t.Errorf("%s asks for %q before %v: %v", arg, got.Holding, got.Before, err)
		}
	}
}

func TestATimeSpansItsLastUnit(t *testing.T) {
	for given, span := range map[string]time.Duration{
		"2027-01-31": 24 * time.Hour, "2027-01-31 18:00": time.Minute, "2027-01-31T18:00:05Z": time.Second, "2027-01-31T18:00:05.5Z": 1,
	} {
		first, firstErr := ParseTime(given, false)
		last, lastErr := ParseTime(given, true)
		if err := errors.Join(firstErr, lastErr); err != nil || last.Sub(first) != span-1 {
			t.Errorf("%s runs from %v to %v: %v", given, first, last, err)
		}
	}
	if got, err := ParseTime("31/01/2027", true); err == nil {
		t.Errorf("a date with slashes is %v", got)
	}
}
