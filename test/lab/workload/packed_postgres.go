package workload

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/test/lab/proc"
)

const (
	customFolder, walFolder = "custom", "wal"
	// A shipment and its three accounts take about dumpBytesPerRow in a dump. A day has one transaction for rowsPerTransaction shipments.
	dumpBytesPerRow, rowsPerTransaction = 330, 25
	// nobody runs the server for root, whom PostgreSQL refuses.
	nobody = 65534
)

func postgresPrograms() []string {
	return []string{"initdb", "postgres", "pg_isready", "psql", "pg_dump", "tar"}
}

// dumpSource is a PostgreSQL database's dump as SQL, and in pg_dump's custom format.
func dumpSource() *source {
	return &source{"dump", 98 * mb, postgresPrograms(), func(ctx context.Context, b *batch) error {
		return b.postgresDay(ctx, func(s *server) error {
			return errors.Join(s.dump(ctx, filepath.Join(b.dir, plainFolder, "orders.sql"), "-Fp"), s.dump(ctx, filepath.Join(b.dir, customFolder, "orders.dump"), "-Fc"))
		})
	}}
}

// largeDumpSource is a dump that takes about 337 MB as gzip.
func largeDumpSource() *source {
	return &source{"large-dump", 1075 * mb, postgresPrograms(), func(ctx context.Context, b *batch) error {
		return b.postgresDay(ctx, func(s *server) error { return s.dump(ctx, filepath.Join(b.dir, plainFolder, "orders.sql"), "-Fp") })
	}}
}

// clusterSource is the data files of a stopped PostgreSQL server, and the day's archived log.
func clusterSource() *source {
	return &source{"cluster", 98 * mb, postgresPrograms(), func(ctx context.Context, b *batch) error {
		if err := b.postgresDay(ctx, nil); err != nil {
			return err
		}
		data := filepath.Join(b.dir, plainFolder)
		if err := copyTree(ctx, filepath.Join(b.dir, stateFolder), data); err != nil {
			return err
		}
		return os.RemoveAll(filepath.Join(data, "pg_wal"))
	}}
}

// A server is PostgreSQL in a temporary folder, where it listens only on a socket file.
type server struct {
	*batch
	home string
}

// postgresDay runs a day's transactions on the last night's database, or on a new one. It then calls dump, or if that is nil keeps the day's log.
func (b *batch) postgresDay(ctx context.Context, dump func(*server) error) (err error) {
	home, remove, err := proc.Scratch("", false)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	s := &server{b, home}
	if err := os.Mkdir(filepath.Join(home, walFolder), folderMode); err != nil {
		return err
	}
	if b.night == 0 {
		err = s.found(ctx)
	} else if err = copyTree(ctx, filepath.Join(b.before, stateFolder), s.data()); err == nil {
		err = s.handOver()
	}
	if err != nil {
		return err
	}
	var options []string
	if dump == nil {
		options = []string{"--archive_mode=on", "--archive_command=cp %p ../" + walFolder + "/%f"}
	}
	err = s.serve(ctx, options, func() error {
		if err := s.execute(ctx, s.writeDay); err != nil || dump == nil {
			return err
		}
		return dump(s)
	})
	if err != nil {
		return err
	}
	return errors.Join(copyTree(ctx, s.data(), filepath.Join(b.dir, stateFolder)), copyTree(ctx, filepath.Join(home, walFolder), filepath.Join(b.dir, walFolder)))
}

func (s *server) data() string { return filepath.Join(s.home, "data") }

// handOver gives the server's folder to the user who runs it.
func (s *server) handOver() error {
	if os.Geteuid() != 0 {
		return nil
	}
	return eachIn(s.home, func(root *os.Root, name string) error { return root.Lchown(name, nobody, nobody) })
}

func (s *server) command(program string, args ...string) *exec.Cmd {
	path, err := s.find(tool{name: program})
	cmd := exec.Command(cmp.Or(path, program), args...)
	cmd.Err = cmp.Or(err, cmd.Err)
	cmd.Dir, cmd.Env = s.home, []string{"PATH=" + os.Getenv("PATH"), "TZ=UTC", "PGHOST=" + s.home, "PGUSER=lab", "PGDATABASE=postgres", "PGDATA=" + s.data()}
	if os.Geteuid() == 0 {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	return cmd
}

// found makes the database and loads it.
func (s *server) found(ctx context.Context) error {
	segmentMB := "16"
	if s.size < 16*mb {
		segmentMB = "1"
	}
	if err := s.handOver(); err != nil {
		return err
	}
	if _, err := proc.Here().Succeed(ctx, s.command("initdb", "--no-sync", "--no-locale", "--encoding=UTF8", "--username=lab", "--auth=trust", "--wal-segsize="+segmentMB)); err != nil {
		return fmt.Errorf("%w (PostgreSQL runs in the temporary folder, which every user must be able to reach)", err)
	}
	return s.serve(ctx, []string{"--wal_level=minimal", "--max_wal_senders=0"}, func() error { return s.execute(ctx, s.writeTables) })
}

// serve runs the server for as long as work takes, and stops it cleanly.
func (s *server) serve(ctx context.Context, options []string, work func() error) error {
	var log bytes.Buffer
	cmd := s.command("postgres", append(options, "-k", s.home, "--listen_addresses=", "--fsync=off", "--autovacuum=off", "--checkpoint_timeout=1d", "--wal_recycle=off")...)
	cmd.Stderr = &log
	process, err := proc.Here().Start(cmd)
	if err != nil {
		return err
	}
	for ready := false; !ready && err == nil && process.Running(); time.Sleep(20 * time.Millisecond) {
		var r proc.Result
		r, err = proc.Here().Run(ctx, s.command("pg_isready"))
		ready = r.Exit == 0
	}
	if err == nil && process.Running() {
		err = work()
	}
	process.Signal(syscall.SIGINT)
	if failed := process.Wait(); failed != nil {
		return fmt.Errorf("postgres: %w: %s", failed, log.Bytes()[max(0, log.Len()-800):])
	}
	return err
}

// execute pipes the SQL that write makes into psql.
func (s *server) execute(ctx context.Context, write func(*bufio.Writer)) error {
	r, w, err := os.Pipe()
	if err != nil {
		return err
	}
	written := make(chan struct{})
	go func() {
		defer close(written)
		buffered := bufio.NewWriterSize(w, 64<<10)
		write(buffered)
		_ = errors.Join(buffered.Flush(), w.Close()) // fails only if psql has, which says why
	}()
	cmd := s.command("psql", "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1")
	cmd.Stdin = r
	_, err = proc.Here().Succeed(ctx, cmd)
	err = errors.Join(err, r.Close())
	<-written
	return err
}

func (s *server) dump(ctx context.Context, to, format string) error {
	out, err := create(to, os.O_TRUNC)
	if err != nil {
		return err
	}
	cmd := s.command("pg_dump", format)
	cmd.Stdout = out
	_, err = proc.Here().Succeed(ctx, cmd)
	return errors.Join(err, out.Close())
}

func (s *server) rows() int { return max(100, s.size/dumpBytesPerRow) }

func (s *server) writeTables(w *bufio.Writer) {
	fmt.Fprint(w, `ALTER DATABASE template0 IS_TEMPLATE false; DROP DATABASE template0;
ALTER DATABASE template1 IS_TEMPLATE false; DROP DATABASE template1;
CREATE TABLE accounts (id int, branch int, balance bigint, filler char(30));
CREATE TABLE shipments (id int, account int, booked timestamp, status text, waybill text, kg numeric(9,2), note text);
CREATE TABLE history (account int, shipment int, amount int, at timestamp);
COPY accounts FROM STDIN;
`)
	for id := range 3 * s.rows() {
		fmt.Fprintf(w, "%d\t%d\t%d\t\n", id, id/10_000, skewed(s.rng, 100_000))
	}
	fmt.Fprint(w, "\\.\nCOPY shipments FROM STDIN;\n")
	for id := range s.rows() {
		booked := night(0).date().Add(time.Duration(id-s.rows()) * 100 * time.Second)
		fmt.Fprintf(w, "%d\t%d\t%s\t%s\tWB%010d\t%d.%02d\t%s\n", id, skewed(s.rng, 3*s.rows()), booked.Format(time.DateTime),
			s.status(), s.rng.Uint32(), skewed(s.rng, 20_000), s.rng.IntN(100), s.note())
	}
	fmt.Fprint(w, "\\.\nALTER TABLE accounts ADD PRIMARY KEY (id); ALTER TABLE shipments ADD PRIMARY KEY (id); CREATE INDEX ON shipments (account);\nVACUUM FREEZE;\n")
}

// writeDay books on accounts all over, as pgbench does. Most of the shipments that it changes are recent.
func (s *server) writeDay(w *bufio.Writer) {
	transactions := s.rows() / rowsPerTransaction
	for i := range transactions {
		newest := s.rows() + (int(s.night)*transactions+i)/2
		account, shipment, amount := s.rng.IntN(3*s.rows()), newest-skewed(s.rng, newest), s.rng.IntN(10_000)-5000
		at := s.night.date().Add(24 * time.Hour / time.Duration(transactions) * time.Duration(i)).Format(time.DateTime)
		fmt.Fprintf(w, "BEGIN\\; UPDATE accounts SET balance = balance + %d WHERE id = %d\\; INSERT INTO history VALUES (%[2]d, %d, %[1]d, '%[4]s')\\; ", amount, account, shipment, at)
		if (int(s.night)*transactions+i)%2 == 0 {
			fmt.Fprintf(w, "INSERT INTO shipments VALUES (%d, %d, '%s', 'booked', 'WB%010d', %d, '%s')", newest, account, at, s.rng.Uint32(), skewed(s.rng, 20_000), s.note())
		} else {
			fmt.Fprintf(w, "UPDATE shipments SET status = '%s' WHERE id = %d", s.status(), shipment)
		}
		fmt.Fprint(w, "\\; COMMIT;\n")
	}
	fmt.Fprint(w, "VACUUM accounts, shipments, history;\n")
}

func (s *server) status() string {
	return [...]string{"delivered", "in transit", "at customs", "loaded", "returned"}[skewed(s.rng, 5)]
}

func (s *server) note() []byte { return s.corpus.plainProse(about(s.rng, 110), s.rng) }

func copyTree(ctx context.Context, from, to string) error {
	_, err := proc.Here().Succeed(ctx, exec.Command("cp", "-R", "--preserve=mode,timestamps", "--", from, to))
	return err
}
