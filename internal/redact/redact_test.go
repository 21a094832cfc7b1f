package redact

import (
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
)

type Note struct{ Path, Size string }

func (n *Note) HideNames() { n.Path = "hidden" }

type inner struct{ Deep []Note }

type reply struct {
	inner
	Pointer, Nil *Note
	Array        [1]Note
	Map          map[string][]*Note
	Any          any
}

func TestNamesAreHiddenAtAnyDepthAndOnlyInTheCopy(t *testing.T) {
	n := Note{"secret", "large"}
	original := &reply{inner{[]Note{n}}, &n, nil, [1]Note{n}, map[string][]*Note{"k": {&n}}, n}
	text := func(r *reply) string {
		encoded, err := json.Marshal(r)
		if err != nil {
			t.Fatal(err)
		}
		return string(encoded)
	}
	before := text(original)
	if got := text(Names(original)); got != strings.ReplaceAll(before, "secret", "hidden") || text(original) != before || strings.Count(before, "secret") != 5 {
		t.Errorf("%s gave %s, and became %s", before, got, text(original))
	}
}

func TestTextIsHiddenFromViewersAndLogs(t *testing.T) {
	type failures struct{ Said []Text }
	if got := Names(failures{[]Text{"secret", ""}}); got.Said[0] != Hidden || got.Said[1] != "" {
		t.Errorf("a viewer gets %q", got)
	}
	var log strings.Builder
	slog.New(slog.NewTextHandler(&log, nil)).Info("failed", "why", Text("secret"))
	if strings.Contains(log.String(), "secret") {
		t.Errorf("the log has %s", &log)
	}
}
