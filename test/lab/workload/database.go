package workload

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/meshvault/meshvault/test/lab/proc"
)

// A database is a real SQLite file and its dump, which has a new name each night.
// Its rows are updated, most often the recent ones, inserted and deleted.
type database struct {
	dir    string
	bytes  int     // on the first night
	churn  float64 // the share of rows that is updated each night
	growth float64 // the share that is inserted
	corpus *corpus
	// zip, unless it is zero, compresses the dump.
	zip  compressor
	rows int // the highest id so far
}

const (
	bytesPerRow = 300
	schema      = `CREATE TABLE shipments(id INTEGER PRIMARY KEY, customer INTEGER, tracking TEXT, status TEXT,
  port TEXT, kilos REAL, cents INTEGER, updated INTEGER, notes TEXT);
`
	indexes = `CREATE INDEX by_customer ON shipments(customer);
CREATE INDEX by_tracking ON shipments(tracking);
`
)

func (d *database) plan(n night) []task {
	return []task{func(ctx context.Context, e *editor) error {
		file := filepath.Join(d.dir, "shipments.db")
		var oldFile, oldDump string
		err := os.MkdirAll(d.dir, folderMode)
		if n > 0 && err == nil {
			oldFile, err = e.keepCopy(file)
		}
		if n > 0 && err == nil {
			oldDump, err = e.retire(d.dump(n - 1))
		}
		if err != nil {
			return err
		}
		e.changed(file, oldFile)
		if err := d.transact(ctx, file, n, e.rng); err != nil {
			return err
		}
		return e.write(d.dump(n), oldDump, func(w *bufio.Writer) error { return d.writeDump(ctx, w, file) })
	}}
}

func (d *database) firstRows() int { return max(100, d.bytes/bytesPerRow) }

func (d *database) newRows() int { return int(float64(d.rows) * d.growth) }

func (d *database) dump(n night) string {
	return filepath.Join(d.dir, "dumps", n.date().Format("shipments-2006-01-02.sql")+d.zip.suffix)
}

func (d *database) writeDump(ctx context.Context, w io.Writer, file string) error {
	if d.zip.command == nil {
		return sqlite(ctx, nil, w, file, ".dump")
	}
	dump, pipe := io.Pipe()
	go func() { pipe.CloseWithError(sqlite(ctx, nil, pipe, file, ".dump")) }()
	return errors.Join(d.zip.run(ctx, w, dump), dump.Close())
}

func sqlite(ctx context.Context, in io.Reader, out io.Writer, args ...string) error {
	cmd := exec.Command("sqlite3", append([]string{"-init", os.DevNull, "-batch", "-bail"}, args...)...)
	cmd.Stdin, cmd.Stdout = in, out
	_, err := proc.Here().Succeed(ctx, cmd)
	return err
}

// transact streams a day's statements into the database.
func (d *database) transact(ctx context.Context, file string, n night, rng *rand.Rand) error {
	statements, pipe := io.Pipe()
	go func() {
		// A write error sticks, and means that sqlite3 has failed and will say why.
		w := bufio.NewWriterSize(pipe, 64<<10)
		_, _ = w.WriteString("PRAGMA journal_mode=OFF; PRAGMA synchronous=OFF; PRAGMA cache_size=-100000; BEGIN;\n")
		if n == 0 {
			_, _ = w.WriteString(schema)
			d.insert(w, d.firstRows(), n, rng)
			_, _ = w.WriteString(indexes)
		} else {
			d.update(w, n, rng)
			d.insert(w, d.newRows(), n, rng)
		}
		_, _ = w.WriteString("COMMIT;\n")
		pipe.CloseWithError(w.Flush())
	}()
	return errors.Join(sqlite(ctx, statements, io.Discard, file), statements.Close())
}

func (d *database) insert(w *bufio.Writer, rows int, n night, rng *rand.Rand) {
	const ports = "DEHAMUSEWRBRSSZSGSINNLRTMCNSHAAEJEAKRPUSBEANRUSLAXMYPKGESVLC"
	const perStatement = 200
	var b []byte
	for i := range rows {
		b = b[:0]
		if i%perStatement == 0 {
			b = append(b, "INSERT INTO shipments VALUES"...)
		}
		d.rows++
		port := 5 * skewed(rng, len(ports)/5)
		b = fmt.Appendf(b, "(%d,%d,'HF%012X','%s','%s',%d.%d,%d,%d,'", d.rows, skewed(rng, 200000), rng.Uint64()>>16,
			status(rng), ports[port:port+5], skewed(rng, 30000), 5*rng.IntN(2), skewed(rng, 5e6), timeOf(n, rng))
		b = append(d.appendNotes(b, rng), "'),"...)
		if i%perStatement == perStatement-1 || i == rows-1 {
			b = append(b[:len(b)-1], ";\n"...)
		}
		_, _ = w.Write(b)
	}
}

func (d *database) update(w *bufio.Writer, n night, rng *rand.Rand) {
	var b []byte
	for range 1 + int(float64(d.rows)*d.churn) {
		b = fmt.Appendf(b[:0], "UPDATE shipments SET status='%s',updated=%d", status(rng), timeOf(n, rng))
		switch draw := rng.IntN(10); {
		case draw == 0:
			b = append(b[:0], "DELETE FROM shipments"...)
		case draw < 5:
			b = append(d.appendNotes(append(b, ",notes='"...), rng), '\'')
		default:
			b = fmt.Appendf(b, ",cents=%d", skewed(rng, 5e6))
		}
		_, _ = w.Write(fmt.Appendf(b, " WHERE id=%d;\n", d.rows-skewed(rng, d.rows)))
	}
}

func (d *database) appendNotes(b []byte, rng *rand.Rand) []byte {
	start := len(b)
	b = d.corpus.appendProse(b, 60+skewed(rng, 480), rng)
	return append(b[:start], bytes.ReplaceAll(bytes.ToValidUTF8(b[start:], nil), []byte("'"), []byte("''"))...)
}

func status(rng *rand.Rand) string {
	return [...]string{"delivered", "in transit", "booked", "at customs", "loaded", "delayed"}[skewed(rng, 6)]
}

func timeOf(n night, rng *rand.Rand) int64 { return n.date().Unix() - rng.Int64N(86400) }
