package config_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/config"
)

const hamburg = `[[site]]
name = "hamburg"
nodes = ["192.0.2.1:7401", "node-b.example:7401", "[2001:db8::1]:7401"]
`

func write(tb testing.TB, text string) string {
	tb.Helper()
	path := filepath.Join(tb.TempDir(), "file.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		tb.Fatal(err)
	}
	return path
}

func TestMeshSavedOnWindows(t *testing.T) {
	want, err := config.LoadMesh(write(t, hamburg))
	if err != nil {
		t.Fatal(err)
	}
	crlf := strings.ReplaceAll(hamburg, "\n", "\r\n")
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	for _, text := range []string{crlf, "\ufeff" + crlf, utf16} {
		if got, err := config.LoadMesh(write(t, text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
}

func TestBadMeshSaysWhatIsWrong(t *testing.T) {
	edit := func(old, replacement string) string { return strings.Replace(hamburg, old, replacement, 1) }
	for text, want := range map[string]string{
		"":                                  "no [[site]]",
		hamburg + hamburg:                   "two sites are called hamburg",
		hamburg + `trahs = "1d"`:            `line 4: unknown key "site.trahs"`,
		hamburg + `trash = 7`:               "line 4",
		hamburg + `trash = "7"`:             "a number and a unit",
		hamburg + `trash = ""`:              "a number and a unit",
		hamburg + `trash = "-1h"`:           "a number and a unit",
		edit("hamburg", "../etc"):           "not a valid name",
		hamburg + "trash =\u00a0'1d'":       "no-break space",
		edit(":7401", ""):                   "HOST:PORT",
		edit(":7401", ":74010"):             "HOST:PORT",
		edit("192.0.2.1", "0.0.0.0"):        "HOST:PORT",
		edit("192.0.2.1", "192.0.2.300"):    "HOST:PORT",
		edit("192.0.2.1", "Node-B.example"): "both have the address",
		edit(`"192.0.2.1:7401", `, ""):      "needs 3",
		strings.Repeat("#", 2<<20):          "larger than 1 MiB",
	} {
		if _, err := config.LoadMesh(write(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.200q gave %v, want %q", text, err, want)
		}
	}
}

func TestASiteHasAtMost100Nodes(t *testing.T) {
	load := func(nodes int) error {
		text := "[[site]]\nname = 'hamburg'\nnodes = ["
		for i := range nodes {
			text += fmt.Sprintf("'192.0.2.%d:7401',", i+1)
		}
		_, err := config.LoadMesh(write(t, text+"]"))
		return err
	}
	if err := load(100); err != nil {
		t.Error(err)
	}
	if err := load(101); err == nil || !strings.Contains(err.Error(), "from 3 to 100") {
		t.Errorf("one node too many gave %v", err)
	}
}

func TestUnitsSurviveBeingWritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := config.Duration(rapid.Int64Range(0, int64(1000*24*time.Hour/time.Millisecond)).Draw(t, "ms")) * 1e6
		var got config.Duration
		if err := got.Set(want.String()); err != nil || got != want {
			t.Fatalf("%s came back as %s, %v", want, got, err)
		}
		size := config.Size(rapid.Int64Range(0, 1<<52).Draw(t, "size"))
		var read config.Size
		if err := read.Set(size.String()); err != nil || read != size {
			t.Fatalf("%s came back as %s, %v", size, read, err)
		}
	})
}

func FuzzLoad(f *testing.F) {
	f.Add(hamburg + `trash = "2w3d12h"`)
	f.Add("format = 1\ncredentials = 'x'\n" + hamburg)
	f.Fuzz(func(t *testing.T, text string) {
		path := write(t, text)
		_, _ = config.LoadNode(path)
		_, _ = config.LoadProfile(path)
		mesh, err := config.LoadMesh(path)
		if err != nil {
			return
		}
		if err := mesh.Save(path); err != nil {
			t.Fatal(err)
		}
		if again, err := config.LoadMesh(path); err != nil || !reflect.DeepEqual(mesh, again) {
			t.Errorf("%v came back as %v, %v", mesh, again, err)
		}
	})
}
