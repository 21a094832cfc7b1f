package workload

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
)

// media is a growing folder of files that neither compress nor resemble any
// other, as photographs, video and encrypted archives are.
type media struct {
	dir      string
	first    int // bytes on the first night
	nightly  int // bytes on each later night
	fileSize int // on average
	rng      *rand.Rand
}

func (m *media) plan(n night) (tasks []task) {
	left := m.nightly
	if n == 0 {
		left = m.first
	}
	for left > 0 {
		size := min(left, 1+about(m.rng, float64(m.fileSize)))
		left -= size
		path := filepath.Join(m.dir, n.date().Format("2006-01-02"), fmt.Sprintf("scan-%04d.bin", len(tasks)))
		tasks = append(tasks, writeNoise(path, size))
	}
	return tasks
}

// export is an encrypted archive that is made anew each night.
type export struct {
	path  string
	bytes int
}

func (x *export) plan(night) []task { return []task{writeNoise(x.path, x.bytes)} }

func writeNoise(path string, size int) task {
	return func(_ context.Context, e *editor) error {
		return e.write(path, "", func(w *bufio.Writer) error {
			_, err := io.CopyN(w, newNoise(e.rng), int64(size))
			return err
		})
	}
}

func newNoise(rng *rand.Rand) io.Reader {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], rng.Uint64())
	return rand.NewChaCha8(seed)
}
