package zstandard

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/internal/sample"
)

func program(t *testing.T) Encoder {
	t.Helper()
	path, err := exec.LookPath("zstd")
	if err != nil {
		t.Skip("this needs zstd")
	}
	return Encoder{Path: path}
}

func TestEachJobIsReadAndWrittenByItself(t *testing.T) {
	t.Parallel()
	e := program(t)
	for _, level := range []int{1, 3, 8} {
		job := Frame{WindowLog: windowLogs[level]}.job()
		content := sample.Text(1, 2*job+job/2)
		file, err := e.Run(t.Context(), nil, Setting{Level: level}, content)
		if err != nil {
			t.Fatal(err)
		}
		var p Piece
		p.Open(file, Point{}, Limits{Until: 1, Content: 1, Purpose: ToSeek})
		from := p.End
		if !from.Inside || from.Content != int64(job) {
			t.Fatalf("level %d: the first point has %d bytes before it", level, from.Content)
		}
		rest := file[from.Offset:]
		p.Open(rest, from, Limits{Until: len(rest), Content: MaxContent, Purpose: ToRemake})
		again, err := e.Run(t.Context(), nil, Setting{level, LaterJob}, p.Content)
		if !bytes.Equal(p.Content[len(from.History):], content[job:]) || p.Size != len(rest) || err != nil || !bytes.HasSuffix(again, rest) {
			t.Errorf("level %d: the later jobs did not come back: %v", level, err)
		}
	}
}

func TestOnlyProgramsThatWorkAndDifferAreFound(t *testing.T) {
	genuine, folder := program(t).Path, t.TempDir()
	for name, script := range map[string]string{
		"zstd": "exit 1", "zstd-1": "exec " + genuine + ` "$@"`, "zstd-2": "exec " + genuine + ` "$@"`, "zstd-3": "exec " + genuine + " -q -c -4", "zstd-4": "echo hello", "zstdgrep": "exec " + genuine + " -q -c -5",
	} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte("#!/bin/sh\n"+script), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	t.Chdir(folder)
	found := Find(t.Context(), []string{".", folder})
	if len(found) != 3 || found[0].Path != filepath.Join(folder, "zstd-1") || found[1].Path != filepath.Join(folder, "zstd-3") || found[2].Path != "" {
		t.Errorf("it found %v", found)
	}
}

func TestASettingOffTheListRunsNothing(t *testing.T) {
	for _, s := range []Setting{{0, 0}, {19, 0}, {-1, 0}, {3, modes}, {3, LaterJob | Sized}} {
		if _, err := (&Encoder{Path: "/no/such/program"}).Run(t.Context(), nil, s, nil); !errors.Is(err, ErrSetting) {
			t.Errorf("%v: %v", s, err)
		}
	}
}

func FuzzOpen(f *testing.F) {
	small, _ := zstd.NewWriter(nil, zstd.WithWindowSize(1<<10), zstd.WithSingleSegment(false))
	file := small.EncodeAll(sample.Text(1, 5000), nil)
	f.Add(file, uint8(0), uint8(0), uint16(9999))
	f.Add(small.EncodeAll(make([]byte, 3<<20), file), uint8(0), uint8(1), uint16(1000))
	f.Add(append([]byte("\x50\x2a\x4d\x18\x01\x00\x00\x00x"), file...), uint8(0), uint8(2), uint16(100))
	f.Add(file[6:], uint8(10), uint8(2), uint16(100))
	var p Piece
	f.Fuzz(func(t *testing.T, data []byte, windowLog, purpose uint8, until uint16) {
		var from Point
		if windowLog > 0 {
			from = Point{Inside: true, Frame: Frame{int(windowLog), until%2 == 0}, History: data[:len(data)/8]}
		}
		p.Open(data, from, Limits{Until: int(until), Content: 1 << 20, Purpose: Purpose(purpose % 3)})
		p.Guesses([]Encoder{{}, {Path: "zstd"}})
		switch {
		case p.Size > len(data) || p.End.Offset != int64(p.Size) || len(p.Content) > MaxContent || len(p.End.History) > MaxHistory:
			t.Errorf("%d bytes make a piece of %d, with %d of content", len(data), p.Size, len(p.Content))
		case p.Size == 0 && len(data) > 0 && until > 0:
			t.Error("it got nowhere")
		}
	})
}
