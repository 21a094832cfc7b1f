package workload

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// logs is a web server's logs. The access log rotates as logrotate does it with
// delaycompress: it grows on after the backup, becomes .1, and a day later .2.gz.
// The audit log only grows.
type logs struct {
	dir    string
	daily  int // bytes
	corpus *corpus
}

func (l *logs) plan(n night) []task {
	access, audit := filepath.Join(l.dir, "access.log"), filepath.Join(l.dir, "audit.log")
	lines := func(e *editor, share float64) func(*bufio.Writer) error {
		return func(w *bufio.Writer) error { return l.writeLines(w, int(share*float64(l.daily)), n, e.rng) }
	}
	return []task{func(ctx context.Context, e *editor) error {
		if n == 0 {
			return errors.Join(e.write(access, "", lines(e, 0.7)), e.write(access+".1", "", lines(e, 0.9)), e.write(audit, "", lines(e, 0.5)))
		}
		if err := os.Rename(access+".2.gz", access+".3.gz"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return errors.Join(
			e.write(access+".2.gz", "", func(w *bufio.Writer) error { return compressFile(ctx, w, access+".1", gnuGzip) }),
			os.Rename(access, access+".1"),
			e.extend(access+".1", lines(e, 0.2)),
			e.write(access, "", lines(e, 0.7)),
			e.extend(audit, lines(e, 0.1)),
		)
	}}
}

func (l *logs) writeLines(w *bufio.Writer, size int, n night, rng *rand.Rand) error {
	agents := []string{
		"Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/%d.0.0.0 Safari/537.36",
		"Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101 Firefox/%d.0",
		"Mozilla/5.0 (iPhone; CPU iPhone OS 17_5 like Mac OS X) AppleWebKit/605.1.15 Mobile/15E%d",
		"okhttp/4.%d.0",
	}
	statuses := []int{200, 200, 200, 200, 304, 302, 404, 500}
	var line []byte
	for written := 0; written < size; written += len(line) {
		client := uint32(skewed(rng, 20000)) * 2654435761
		at := n.date().Add(time.Duration(float64(written) / float64(size) * float64(24*time.Hour)))
		line = fmt.Appendf(line[:0], "10.%d.%d.%d - - [", byte(client>>24), byte(client>>16), byte(client>>8))
		line = at.AppendFormat(line, "02/Jan/2006:15:04:05 -0700")
		line = fmt.Appendf(line, "] \"GET /%s?ref=%d HTTP/1.1\" %d %d 0.%03d \"",
			l.corpus.names[skewed(rng, len(l.corpus.names))], rng.IntN(1e6), statuses[skewed(rng, len(statuses))], skewed(rng, 90000), skewed(rng, 1000))
		line = append(fmt.Appendf(line, agents[client>>4%4], 110+client%16), "\"\n"...)
		if _, err := w.Write(line); err != nil {
			return err
		}
	}
	return nil
}
