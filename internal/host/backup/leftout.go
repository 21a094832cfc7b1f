package backup

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
)

// leftOutVariable names the file descriptor to which a hook writes a line for each thing that its output lacks.
const leftOutVariable = "MESHVAULT_LEFT_OUT_FD"

// maxLeftOutBytes bounds what is kept of those lines.
const maxLeftOutBytes = 64 << 10

// listenForLeftOut gives a command that has yet to start that descriptor. Call lines once it has ended.
// It is a pipe, so that it works with every disk full.
func listenForLeftOut(cmd *exec.Cmd) (lines func() []string, err error) {
	if runtime.GOOS == "windows" { // A process can't be given further descriptors there.
		return func() []string { return nil }, nil
	}
	out, in, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("make a pipe for the hook: %w", err)
	}
	cmd.ExtraFiles, cmd.Env = []*os.File{in}, append(os.Environ(), leftOutVariable+"=3")
	heard := make(chan string, 1)
	go func() {
		defer out.Close()
		var said []byte
		for reader := bufio.NewReader(out); ; {
			char, err := reader.ReadByte()
			if err != nil || char == 0 {
				break
			}
			if len(said) < maxLeftOutBytes {
				said = append(said, char)
			}
		}
		heard <- string(said)
	}()
	return func() []string {
		_, _ = io.WriteString(in, "\x00") // A process that the hook has left behind may keep the pipe from ending.
		_ = in.Close()
		return strings.FieldsFunc(strings.ToValidUTF8(<-heard, "?"), func(char rune) bool { return char == '\n' || char == '\r' })
	}, nil
}
