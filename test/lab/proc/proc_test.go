package proc

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestRunReportsExitAndOutput(t *testing.T) {
	r, err := Here().Run(t.Context(), exec.Command("sh", "-c", "echo one; echo two; echo sorry >&2; exit 3"))
	if err != nil || r.Exit != 3 || string(r.LastLine()) != "two" || !strings.Contains(r.Err().Error(), "sorry") {
		t.Errorf("got %+v, %v", r, err)
	}
	if _, err := Here().Run(t.Context(), exec.Command("no-such-program")); !errors.Is(err, exec.ErrNotFound) {
		t.Errorf("a missing program gave %v", err)
	}
}

func TestRunEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if r, err := Here().Run(ctx, exec.Command("sleep", "600")); !errors.Is(err, context.DeadlineExceeded) || r.Exit != -1 {
		t.Errorf("got exit %d, %v", r.Exit, err)
	}
}

// The test runs itself as a lab with a folder and a child, and kills that lab.
func TestNothingOutlivesAKilledLab(t *testing.T) {
	if parent := os.Getenv("DOOMED_LAB"); parent != "" {
		dir, remove, err := Scratch(parent, false)
		child, startErr := Here().Start(exec.Command("sleep", "600"))
		if err != nil || startErr != nil {
			t.Fatal(err, startErr)
		}
		fmt.Println(child.cmd.Process.Pid, dir)
		t.Fatal(child.Wait(), remove())
	}
	cmd := exec.Command(os.Args[0], "-test.run", t.Name())
	cmd.Env = append(os.Environ(), "DOOMED_LAB="+t.TempDir())
	out, err := cmd.StdoutPipe()
	if err := errors.Join(err, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(out).ReadString('\n')
	pid, dir, _ := strings.Cut(strings.TrimSpace(line), " ")
	left := func() (child, folder bool) {
		command, _ := os.ReadFile("/proc/" + pid + "/cmdline") // empty for a zombie
		_, err := os.Stat(dir)
		return len(command) > 0, !errors.Is(err, fs.ErrNotExist)
	}
	if _, folder := left(); !folder {
		t.Fatalf("the lab said %q", line)
	}
	_, _ = cmd.Process.Kill(), cmd.Wait()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		child, folder := left()
		if !child && !folder {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("child left: %v, folder left: %v", child, folder)
		}
	}
}
