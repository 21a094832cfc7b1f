package workload

import (
	"context"
	"io"
	"os"
	"os/exec"

	"github.com/meshvault/meshvault/test/lab/proc"
)

// A compressor is a real program that compresses its standard input. Go's own would not
// do: few real files come from it, and every encoder makes other choices.
type compressor struct {
	suffix  string
	command []string
}

var gnuGzip = compressor{".gz", []string{"gzip", "-n"}}

// compressors are what nightly scripts put their dumps through. GNU gzip stands in for any that is not installed.
func compressors() []compressor {
	all := []compressor{
		gnuGzip,
		{".gz", []string{"pigz", "-n", "-p2"}},
		{".gz", []string{"gzip", "-n", "-1"}},
		{".gz", []string{"python3", "-c", "import gzip,shutil,sys\nwith gzip.GzipFile('','wb',9,sys.stdout.buffer,0) as z: shutil.copyfileobj(sys.stdin.buffer,z)"}},
	}
	for i, c := range all {
		if _, err := exec.LookPath(c.command[0]); err != nil {
			all[i] = gnuGzip
		}
	}
	return all
}

func (c compressor) run(ctx context.Context, w io.Writer, r io.Reader) error {
	cmd := exec.Command(c.command[0], c.command[1:]...)
	cmd.Stdin, cmd.Stdout = r, w
	_, err := proc.Here().Succeed(ctx, cmd)
	return err
}

func compressFile(ctx context.Context, w io.Writer, path string, c compressor) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return c.run(ctx, w, f)
}
