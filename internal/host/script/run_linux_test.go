package script

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestTheScriptAfterOutlivesTheReaderOfItsOutput(t *testing.T) {
	for _, leavesFirst := range []bool{true, false} {
		pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		socket, reader := os.NewFile(uintptr(pair[0]), "out"), os.NewFile(uintptr(pair[1]), "reader")
		if leavesFirst {
			_ = reader.Close()
		}
		heard := make(chan string)
		go func() {
			line := make([]byte, len("begun"))
			n, _ := reader.Read(line)
			_ = reader.Close()
			heard <- string(line[:n])
		}()
		out, done := Unbreakable(socket)
		script := exec.Command("sh", "-ec", "echo begun; head -c 10000000 /dev/zero")
		script.Stdout = out
		if err, line := script.Run(), <-heard; err != nil || (line == "begun") == leavesFirst {
			t.Errorf("the reader leaves first: %v, and hears %q; the script ends with %v", leavesFirst, line, err)
		}
		done()
		_ = socket.Close()
	}
}

func TestAnInterruptionWaitsForAllThatTheScriptHasStarted(t *testing.T) {
	if ownsTerminal() { // There Ctrl-C does the work, so the test runs again without the terminal.
		again := exec.Command(os.Args[0], "-test.run", t.Name())
		again.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	ready, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer ready.Close()
	defer w.Close()
	go func() {
		_, _ = ready.Read(make([]byte, 1))
		interrupt()
	}()
	cmd := exec.Command("sh", "-c", `sh -c 'trap "sleep 1; : >ended; exit" TERM; echo; while :; do sleep 1; done' & wait`)
	cmd.Dir, cmd.Stdout = t.TempDir(), w
	err = RunToEnd(ctx, cmd)
	if _, missing := os.Stat(cmd.Dir + "/ended"); err == nil || missing != nil {
		t.Errorf("the script ends with %v, and its child with %v", err, missing)
	}
}
