package ui

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestProgressMakesWayForMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var screen strings.Builder
		m := &Messages{w: &screen, columns: func() int { return 6 }}
		stop := m.Progress(func() string { return "東京 too long" })
		time.Sleep(redrawEvery + time.Millisecond)
		m.Printf("warning")
		time.Sleep(redrawEvery)
		stop()
		stop()
		if got, want := strings.ReplaceAll(screen.String(), eraseLine, "|"), "|東京 |warning\n|東京 |"; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}
