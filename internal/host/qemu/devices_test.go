package qemu

import (
	"bufio"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/host/image"
)

// playMonitor answers each command, followed by its path and property if it has them, and refuses all others.
func playMonitor(t *testing.T, answers map[string]string) *qmp {
	ours, theirs := net.Pipe()
	t.Cleanup(func() { _ = ours.Close() })
	go func() {
		for in := json.NewDecoder(theirs); ; {
			var req struct {
				Execute   string
				ID        uint32
				Arguments struct{ Path, Property string }
			}
			if in.Decode(&req) != nil {
				return
			}
			reply := `"error": {}`
			if answer, ok := answers[strings.TrimSpace(req.Execute+" "+req.Arguments.Path+" "+req.Arguments.Property)]; ok {
				reply = `"return": ` + answer
			}
			fmt.Fprintf(theirs, "{%s, \"id\": %d}\n", reply, req.ID)
		}
	}()
	return &qmp{conn: ours, in: bufio.NewScanner(ours)}
}

// QEMU starts such a device only on a real SCSI disk.
func TestAPassedThroughSCSIDiskIsNotReadThroughQEMU(t *testing.T) {
	for _, kind := range []string{"scsi-block", "scsi-generic"} {
		s := session{qmp: playMonitor(t, map[string]string{
			"query-block":                          `[{"device": "", "qdev": "sda", "inserted": {"node-name": "n"}}]`,
			"query-block-exports":                  `[]`,
			"query-named-block-nodes":              `[{"node-name": "n", "image": {"filename": "/no/such/disk", "format": "raw"}}]`,
			"qom-get /machine/peripheral/sda type": `"` + kind + `"`,
		})}
		if err := s.chooseDrives(&image.View{}, "/"); !strings.Contains(fmt.Sprint(err), "/sda.raw: QEMU can't read the data of a "+kind) {
			t.Errorf("%s: %v", kind, err)
		}
	}
	b := domainBackup{state: &domainXML{}, stored: "/", view: &image.View{}}
	err := xml.Unmarshal([]byte(`<domain id="1"><devices><disk type="block" device="lun"><target dev="sda" bus="scsi"/></disk>
		<disk type="block" device="disk"><target dev="sdb" bus="scsi"/></disk></devices></domain>`), b.state)
	if err != nil || b.chooseDisks(nil) != nil || len(b.disks) != 1 || !strings.Contains(fmt.Sprint(b.view.WhyOmitted()), "/sda.raw") {
		t.Errorf("under libvirt it reads %d disks, and omits %v: %v", len(b.disks), b.view.WhyOmitted(), err)
	}
}
