package workload

import (
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A maildir is one huge folder. Messages arrive under names that scatter through
// it, are renamed when they are read, and are deleted.
type maildir struct {
	dir      string
	messages int     // on the first night
	churn    float64 // the share that arrives each night
	corpus   *corpus
	batches  []*[]string // the messages' names, in groups that one task looks after
}

const mailBatch = 2000

func (m *maildir) plan(n night) (tasks []task) {
	for len(m.batches)*mailBatch < m.messages {
		m.batches = append(m.batches, new([]string))
	}
	for _, names := range m.batches {
		arrivals := float64(m.messages) / float64(len(m.batches))
		if n > 0 {
			arrivals *= m.churn
		}
		tasks = append(tasks, func(_ context.Context, e *editor) error {
			if err := m.read(e, names); err != nil {
				return err
			}
			for range max(1, int(arrivals)) {
				name := fmt.Sprintf("%016x.mx%d:2,", e.rng.Uint64(), e.rng.IntN(4))
				if err := e.writeBytes(filepath.Join(m.dir, name), "", m.message(e, n)); err != nil {
					return err
				}
				*names = append(*names, name)
			}
			return nil
		})
	}
	return tasks
}

func (m *maildir) read(e *editor, names *[]string) (err error) {
	for i, name := range *names {
		switch draw := e.rng.Float64() / m.churn; {
		case draw < 0.3:
			(*names)[i], err = "", os.Remove(filepath.Join(m.dir, name))
		case draw < 0.8 && strings.HasSuffix(name, ","):
			(*names)[i], err = name+"S", os.Rename(filepath.Join(m.dir, name), filepath.Join(m.dir, name+"S"))
		}
		if err != nil {
			return err
		}
	}
	*names = slices.DeleteFunc(*names, func(name string) bool { return name == "" })
	return nil
}

func (m *maildir) message(e *editor, n night) []byte {
	sent := n.date().Add(time.Duration(e.rng.IntN(86400)) * time.Second)
	b := fmt.Appendf(nil, "Message-ID: <%x@mx.example>\nDate: %s\nFrom: user%d@customer%d.example\nTo: desk%d@freight.example\nSubject: ",
		e.rng.Uint64(), sent.Format(time.RFC1123Z), e.rng.IntN(50), skewed(e.rng, 5000), skewed(e.rng, 200))
	b = append(m.corpus.appendProse(b, 30, e.rng), "\nContent-Type: text/plain; charset=utf-8\n\n"...)
	b = m.corpus.appendLines(b, 200+skewed(e.rng, 5000), e.rng)
	if e.rng.IntN(30) == 0 { // a compressed attachment
		noise, line := newNoise(e.rng), make([]byte, 57)
		for range 20 + skewed(e.rng, 1000) {
			_, _ = noise.Read(line) // never fails
			b = append(base64.StdEncoding.AppendEncode(b, line), '\n')
		}
	}
	return b
}
