package replicate

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

func TestFailedTriesAreLoggedAsOneLineAMinute(t *testing.T) {
	var out bytes.Buffer
	var f failures
	log, start := slog.New(slog.NewTextHandler(&out, nil)), time.Now()
	for second := range 600 {
		for i := 0; i < 100 && second < 90; i++ {
			f.add(record.ID{}, errors.New("the cause"))
		}
		f.report(log, start.Add(time.Duration(second)*time.Second))
	}
	if text := out.String(); strings.Count(text, "\n") != 3 || !strings.Contains(text, "failed_tries=6000") || !strings.Contains(text, "the cause") {
		t.Errorf("90 s of failures were logged as:\n%s", text)
	}
}
