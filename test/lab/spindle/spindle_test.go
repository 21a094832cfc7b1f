package spindle

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestPiecesOfOneRequestCostOneSeek(t *testing.T) {
	var a Arm
	const end = 5 * loopRequest // one full operation, and part of the next
	for offset := int64(0); offset < end; offset += loopRequest {
		a.Transfer(false, offset, piece)
		a.Transfer(false, offset+piece, loopRequest-piece)
	}
	a.Transfer(true, end, 4096)
	a.Transfer(true, end+4096, 4096)
	a.Flush()
	if want := (Work{Reads: 2, Writes: 2, Flushes: 1, Read: end, Written: 8192}); a.Work() != want {
		t.Errorf("counted %+v, want %+v", a.Work(), want)
	}
}

func TestAChilledFileIsReadFromTheDisk(t *testing.T) {
	for _, device := range []string{"/dev/fuse", "/dev/loop-control"} {
		if _, err := os.Stat(device); err != nil || os.Geteuid() != 0 {
			t.Skip("needs root and", device)
		}
	}
	s, err := New(t.Context(), filepath.Join(t.TempDir(), "disk"), 256<<20)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	name, data := filepath.Join(s.Dir, "file"), bytes.Repeat([]byte("spindle!"), 1<<20)
	if err := os.WriteFile(name, data, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := s.Chill(); err != nil {
		t.Fatal(err)
	}
	before := s.Work()
	s.Pace(true)
	got, err := os.ReadFile(name)
	if err != nil || !bytes.Equal(got, data) {
		t.Fatalf("read %d other bytes: %v", len(got), err)
	}
	if work := s.Work().Plus(-1, before); before.Written < int64(len(data)) || work.Read < int64(len(data)) {
		t.Errorf("%d bytes cost %+v to write and %+v to read", len(data), before, work)
	} else {
		t.Logf("%+v %+v", before, work)
	}

	allocated := func() int64 {
		var stat unix.Stat_t
		if err := errors.Join(s.Chill(), unix.Fstat(int(s.image.file.Fd()), &stat)); err != nil {
			t.Fatal(err)
		}
		return stat.Blocks * 512
	}
	full := allocated()
	if err := os.Remove(name); err != nil {
		t.Fatal(err)
	}
	for began := time.Now(); allocated() > full-int64(len(data))/2; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the image keeps the memory of a deleted file")
		}
	}
}
