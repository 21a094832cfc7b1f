//go:build linux

package images

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/harness"
)

// countingGuest is a boot sector. For each byte from its serial port it adds one to the number at the start of
// the disk's second sector, and answers with the BIOS's status, which is zero if all went well.
var countingGuest = []byte{
	0x31, 0xc0, 0x8e, 0xd8, 0x8e, 0xc0, // xor ax,ax; mov ds,ax; mov es,ax
	0xba, 0xfd, 0x03, 0xec, 0xa8, 0x01, 0x74, 0xf8, // again: mov dx,0x3fd; in al,dx; test al,1; jz again
	0xba, 0xf8, 0x03, 0xec, // mov dx,0x3f8; in al,dx
	0xb9, 0x02, 0x00, 0xba, 0x80, 0x00, 0xbb, 0x00, 0x80, // mov cx,2; mov dx,0x80; mov bx,0x8000
	0xb8, 0x01, 0x02, 0xcd, 0x13, // mov ax,0x201; int 0x13 (read)
	0xff, 0x07, // inc word [bx]
	0xb8, 0x01, 0x03, 0xcd, 0x13, // mov ax,0x301; int 0x13 (write)
	0x88, 0xe0, 0xba, 0xf8, 0x03, 0xee, // mov al,ah; mov dx,0x3f8; out dx,al
	0xeb, 0xd7, // jmp again
}

// testGuest follows docs/images.md: a guest boots from the backup, and goes on writing while its disk moves.
func (d *savedDisk) testGuest(t *testing.T) {
	need(t, "qemu-system-x86_64")
	dir := shortDir(t)
	at := func(name string) string { return filepath.Join(dir, name) }
	want := contentOf(t, d.path)
	copy(want, countingGuest)
	copy(want[510:], []byte{0x55, 0xaa, 0, 0})
	harness.Check(t, os.WriteFile(at("bootable"), want, 0o600))
	server, uri := saveDisk(t, d.site, d.env, at("bootable")).serve(t, at("nbd"), "--overlay", at("overlay"))
	vm := daemon(t, at("qmp"), exec.Command("qemu-system-x86_64", "-nodefaults", "-display", "none", "-m", "32",
		"-drive", "if=virtio,id=vda,format=raw,file="+uri, "-chardev", "socket,id=com,server=on,wait=off,path="+at("serial"), "-serial", "chardev:com",
		"-qmp", "unix:"+at("qmp")+",server=on,wait=off"))
	dial := func(name string) net.Conn {
		conn, err := net.Dial("unix", at(name))
		harness.Check(t, err)
		harness.Check(t, conn.SetDeadline(time.Now().Add(harness.Patience)))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	monitor, serial := dial("qmp"), dial("serial")
	replies := json.NewDecoder(monitor)
	// execute waits for the event, or without one for the reply.
	execute := func(command, arguments, event string) {
		t.Helper()
		_, err := fmt.Fprintf(monitor, `{"execute": %q, "arguments": {%s}}`, command, arguments)
		harness.Check(t, err)
		for replied := false; !replied || event != ""; {
			var got struct {
				Return, Error any
				Event         string
				Data          struct{ Error string }
			}
			if harness.Check(t, replies.Decode(&got)); got.Error != nil || got.Data.Error != "" {
				t.Fatalf("%s: %+v", command, got)
			}
			if replied = replied || got.Return != nil; got.Event == event {
				event = ""
			}
		}
	}
	count := func() {
		t.Helper()
		status := []byte{1}
		_, err := serial.Write(status)
		harness.Check(t, err)
		if _, err = io.ReadFull(serial, status); err != nil || status[0] != 0 {
			t.Fatalf("the guest's write has the status %d: %v", status[0], err)
		}
		binary.LittleEndian.PutUint16(want[512:], binary.LittleEndian.Uint16(want[512:])+1)
	}
	execute("qmp_capabilities", "", "")
	count()
	execute("drive-mirror", fmt.Sprintf(`"device": "vda", "sync": "full", "format": "qcow2", "target": %q`, at("real.qcow2")), "BLOCK_JOB_READY")
	count()
	execute("block-job-complete", `"device": "vda"`, "BLOCK_JOB_COMPLETED")
	server.Kill()
	count()
	execute("quit", "", "")
	harness.Check(t, vm.Wait())
	tool(t, "qemu-img", "convert", "-f", "qcow2", at("real.qcow2"), at("copy"))
	if !bytes.Equal(contentOf(t, at("copy")), want) {
		t.Error("the moved disk is not the backup with the guest's three writes")
	}
}
