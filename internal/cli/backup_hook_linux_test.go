package cli

import (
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
		out, done := unbreakable(socket)
		script := exec.Command("sh", "-ec", "echo begun; head -c 10000000 /dev/zero")
		script.Stdout = out
		if err, line := script.Run(), <-heard; err != nil || (line == "begun") == leavesFirst {
			t.Errorf("the reader leaves first: %v, and hears %q; the script ends with %v", leavesFirst, line, err)
		}
		done()
		_ = socket.Close()
	}
}
