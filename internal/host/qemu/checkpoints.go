package qemu

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

// Under libvirt, each of a Job's bitmaps is a checkpoint of one disk. A checkpoint can have no
// slash in its name and can't be renamed, so its description gets the ID of its snapshot.

// checkpointName is the same before and after the bitmap is confirmed.
func checkpointName(bitmap string) string {
	parts := strings.Split(bitmap, "/")
	return strings.Join(parts[:min(len(parts), 4)], "_")
}

// bitmaps returns those of a job, on all disks.
func (v virsh) bitmaps(job Job) (all []bitmap, _ error) {
	names, err := v.run("checkpoint-list", "--name")
	if err != nil {
		return nil, err
	}
	for name := range strings.SplitSeq(string(names), "\n") {
		if !strings.HasPrefix(name, checkpointName(job.prefix())) {
			continue
		}
		var checkpoint struct {
			Snapshot string `xml:"description"`
		}
		text, err := v.run("checkpoint-dumpxml", name, "--no-domain")
		if err = errors.Join(err, xml.Unmarshal(text, &checkpoint)); err != nil {
			return nil, err
		}
		_, err = v.feed(text, "checkpoint-create", fromInput, "--redefine", "--redefine-validate")
		all = append(all, bitmap{path.Join(strings.ReplaceAll(name, "_", "/"), checkpoint.Snapshot), err == nil})
	}
	return all, nil
}

// adoptBitmaps gives a checkpoint to each of the job's bitmaps in a disk's image that has none, so that it is removed as
// that of a failed backup. libvirt forgets the checkpoints of a transient domain when that stops.
func (v virsh) adoptBitmaps(job Job, disk string, top *imageInfo) (failed error) {
	for _, b := range top.Specific.Data.Bitmaps {
		name := checkpointName(b.Name)
		if !strings.HasPrefix(name, checkpointName(job.prefix())) {
			continue
		}
		if _, err := v.run("checkpoint-dumpxml", name, "--no-domain"); err == nil {
			continue
		}
		text := fmt.Appendf(nil, `<domaincheckpoint><name>%s</name><creationTime>%d</creationTime>`+
			`<disks><disk name=%s checkpoint="bitmap" bitmap=%s/></disks></domaincheckpoint>`, escaped(name), time.Now().Unix(), attribute(disk), attribute(b.Name))
		_, err := v.feed(text, "checkpoint-create", fromInput, "--redefine")
		failed = errors.Join(failed, err)
	}
	return failed
}

func (v virsh) addBitmap(name, disk string) error {
	text := fmt.Appendf(nil, `<domaincheckpoint><name>%s</name><disks><disk name=%s checkpoint="bitmap"/></disks></domaincheckpoint>`, checkpointName(name), attribute(disk))
	_, err := v.feed(text, "checkpoint-create", fromInput)
	return err
}

func (v virsh) confirmBitmap(name string, saved record.ID) error {
	text, err := v.run("checkpoint-dumpxml", checkpointName(name), "--no-domain")
	if err == nil {
		text = bytes.Replace(text, []byte("</name>"), fmt.Appendf(nil, "</name><description>%s</description>", saved), 1)
		_, err = v.feed(text, "checkpoint-create", fromInput, "--redefine")
	}
	return err
}

func (v virsh) removeBitmaps(names []string) (failed error) {
	for _, name := range names {
		_, err := v.run("checkpoint-delete", checkpointName(name))
		if err != nil { // libvirt refuses if the image has lost the bitmap.
			_, err = v.run("checkpoint-delete", checkpointName(name), "--metadata")
		}
		failed = errors.Join(failed, err)
	}
	return failed
}
