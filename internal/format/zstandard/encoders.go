package zstandard

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

const (
	// maxPrograms bounds the versions of zstd that a node uses.
	maxPrograms = 8
	// MaxOutput bounds what an encoder may write.
	MaxOutput = MaxContent + MaxContent/64
)

// ID names an encoder by what it writes, so versions that write the same bytes have the same one.
type ID uint64

// Encoder is a zstd program, or the Go library that is built in.
type Encoder struct {
	ID ID
	// Path is the program's, and empty for the library.
	Path string
}

// Encoders returns those of this machine: the library, and each zstd or zstd-VERSION in the folders of $PATH. It looks only once.
var Encoders = sync.OnceValue(func() []Encoder { return Find(context.Background(), filepath.SplitList(os.Getenv("PATH"))) })

// Find returns the programs in those folders that work and differ, and the library.
func Find(ctx context.Context, folders []string) (found []Encoder) {
	var paths []string
	for _, folder := range folders {
		if filepath.IsAbs(folder) {
			versions, _ := filepath.Glob(filepath.Join(folder, "zstd-[0-9]*"))
			paths = append(append(paths, filepath.Join(folder, "zstd")), versions...)
		}
	}
	sample := probe()
	for _, path := range append(paths, "") {
		e := Encoder{Path: path}
		if _, err := exec.LookPath(path); path != "" && (err != nil || len(found) == maxPrograms) {
			continue
		}
		if e.identify(ctx, sample) && !slices.ContainsFunc(found, func(other Encoder) bool { return other.ID == e.ID }) {
			found = append(found, e)
		}
	}
	return found
}

// probe returns content on which encoders differ: several blocks of words, whose kind changes within a block.
func probe() (b []byte) {
	rng := rand.New(rand.NewPCG(1, 2))
	for len(b) < 5*maxBlock {
		word := rng.Uint64N(1+rng.Uint64N(4000)) * 0x9e3779b97f4a7c15
		b = append(strconv.AppendUint(b, word>>(word%56), 10+26*(len(b)/100_000%2)), ' ')
	}
	return b
}

// identify sets the encoder's ID, and reports whether it works.
func (e *Encoder) identify(ctx context.Context, sample []byte) bool {
	var all []byte
	for _, level := range []int{1, 3, 9} {
		out, err := e.Run(ctx, nil, Setting{Level: min(level, e.topLevel())}, sample)
		if err != nil || !Sniff(out) {
			return false
		}
		all = append(all, out...)
	}
	sum := chunk.Sum(all)
	e.ID = ID(binary.LittleEndian.Uint64(sum[:]))
	return true
}

func (e *Encoder) topLevel() int {
	if e.Path == "" {
		return int(zstd.SpeedBetterCompression)
	}
	return len(windowLogs) - 1
}

// windowLogs has the program's window at each level, for large content. Higher levels take too long to repeat.
var windowLogs = [...]int{1: 19, 20, 21, 21, 21, 21, 21, 21, 22, 22, 22, 22}

// Setting is how an encoder is run. These are all the options that it ever gets.
type Setting struct {
	Level int
	Mode  Mode
}

// Mode is a set of options besides the level.
type Mode uint8

const (
	// OneThread compresses without jobs, as the zstd library does unless it is told otherwise.
	OneThread Mode = 1 << iota
	// Sized tells the encoder how long its input is, which chooses smaller tables for a short one.
	Sized
	// LaterJob begins with zeros, so that the input's history ends the first job, and the rest begins the second.
	LaterJob
	modes
)

// ErrSetting reports one that is not on the list.
var ErrSetting = errors.New("no such setting of a zstd encoder")

// history returns the part of the input that LaterJob puts into the first job.
func (s Setting) history() int {
	const lazy2 = 8 // the first level of that search
	if s.Level >= lazy2 {
		return 1 << windowLogs[s.Level] / 4
	}
	return 1 << windowLogs[s.Level] / 8
}

// Run appends to out what the encoder makes of content.
func (e *Encoder) Run(ctx context.Context, out []byte, s Setting, content []byte) ([]byte, error) {
	if s.Level < 1 || s.Level > e.topLevel() || s.Mode >= modes || s.Mode&LaterJob != 0 && (s.Mode != LaterJob || e.Path == "") || len(content) > MaxContent {
		return nil, ErrSetting
	}
	if e.Path == "" {
		return runLibrary(out, s, content)
	}
	args, input := []string{"-q", "-c", "--no-check", "-" + strconv.Itoa(s.Level), "-T1"}, io.Reader(bytes.NewReader(content))
	if s.Mode&OneThread != 0 {
		args[len(args)-1] = "--single-thread"
	}
	if s.Mode&Sized != 0 {
		args = append(args, "--stream-size="+strconv.Itoa(len(content)))
	}
	if s.Mode&LaterJob != 0 {
		input = io.MultiReader(io.LimitReader(zeros{}, int64(Frame{WindowLog: windowLogs[s.Level]}.job()-s.history())), input)
	}
	return e.runProgram(ctx, out, args, input)
}

func runLibrary(out []byte, s Setting, content []byte) ([]byte, error) {
	b := bytes.NewBuffer(out)
	w, err := zstd.NewWriter(b, zstd.WithEncoderLevel(zstd.EncoderLevel(s.Level)), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	if s.Mode&Sized != 0 {
		return w.EncodeAll(content, out), nil
	}
	_, err = w.Write(content)
	err = cmp.Or(err, w.Close())
	return b.Bytes(), err
}

type zeros struct{}

func (zeros) Read(b []byte) (int, error) {
	clear(b)
	return len(b), nil
}
