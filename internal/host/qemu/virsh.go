package qemu

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
)

// virsh runs commands on a libvirt domain. As with a monitor's commands, no context ends one.
type virsh struct {
	// domain is its name or UUID.
	domain string
	// lock, unless nil, is held by each command too. So none takes effect after the clean-up that follows a crash.
	lock *os.File
}

// fromInput is the file name by which virsh reads its input.
const fromInput = "/dev/stdin"

func (v virsh) run(command string, args ...string) ([]byte, error) {
	return v.feed(nil, command, args...)
}

func (v virsh) feed(input []byte, command string, args ...string) ([]byte, error) {
	return runVirsh(input, []*os.File{v.lock}, command, append([]string{"--domain", v.domain}, args...)...)
}

// runVirsh passes it files from descriptor 3 on.
func runVirsh(input []byte, files []*os.File, command string, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "virsh", append([]string{"--quiet", command}, args...)...)
	cmd.Stdin, cmd.ExtraFiles, cmd.SysProcAttr = bytes.NewReader(input), files, detached()
	cmd.Env = append(os.Environ(), "LC_ALL=C")
	out, err := output(cmd)
	if err != nil {
		err = fmt.Errorf("virsh %s: %w", command, err)
	}
	return out, err
}

// attribute quotes text for XML.
func attribute(text string) string { return `"` + escaped(text) + `"` }

func escaped(text string) string {
	var b bytes.Buffer
	_ = xml.EscapeText(&b, []byte(text))
	return b.String()
}
