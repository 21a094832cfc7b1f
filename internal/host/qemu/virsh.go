package qemu

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"slices"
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

// domainXML is what a backup needs of a domain's description.
type domainXML struct {
	// ID is empty unless the domain runs.
	ID       string    `xml:"id,attr"`
	Name     string    `xml:"name"`
	UUID     string    `xml:"uuid"`
	Threads  int       `xml:"iothreads"`
	Disks    []diskXML `xml:"devices>disk"`
	Channels []struct {
		Name  string `xml:"name,attr"`
		State string `xml:"state,attr"`
	} `xml:"devices>channel>target"`
	Labels []struct {
		Model string `xml:"model,attr"`
		Label string `xml:"label"`
	} `xml:"seclabel"`
}

type diskXML struct {
	layerXML
	Device string `xml:"device,attr"`
	Driver struct {
		Format string `xml:"type,attr"`
	} `xml:"driver"`
	Target struct {
		Name string `xml:"dev,attr"`
	} `xml:"target"`
	ReadOnly   *struct{} `xml:"readonly"`
	Encryption *struct{} `xml:"encryption"`
}

// layerXML is an image, with those that back it.
type layerXML struct {
	Source struct {
		File       string    `xml:"file,attr"`
		Device     string    `xml:"dev,attr"`
		Remote     string    `xml:"name,attr"`
		Encryption *struct{} `xml:"encryption"`
		Slices     *struct{} `xml:"slices"`
	} `xml:"source"`
	Backing *layerXML `xml:"backingStore"`
}

// info has only the names of the files. An empty element ends their chain.
func (l *layerXML) info() *imageInfo {
	info := &imageInfo{Filename: cmp.Or(l.Source.File, l.Source.Device, l.Source.Remote)}
	if l.Backing != nil && *l.Backing != (layerXML{}) {
		info.Backing = l.Backing.info()
		info.BackingName = info.Backing.Filename
	}
	return info
}

func (v virsh) describe() (*domainXML, error) {
	d := &domainXML{}
	text, err := v.run("dumpxml")
	if err == nil {
		err = xml.Unmarshal(text, d)
	}
	if err == nil && d.Name != v.domain && d.UUID != v.domain { // virsh takes a number for the ID of any running domain.
		err = fmt.Errorf("libvirt takes %q for the domain %q; give the name or UUID of the one that you mean", v.domain, d.Name)
	}
	return d, err
}

// disks returns those with the chosen targets, or else all that the guest can write to.
func (d *domainXML) disks(chosen []string) (disks []diskXML, _ error) {
	var all []string
	for _, disk := range d.Disks {
		all = append(all, disk.Target.Name)
		if slices.Contains(chosen, disk.Target.Name) || len(chosen) == 0 && disk.ReadOnly == nil && disk.Device != "floppy" {
			disks = append(disks, disk)
		}
	}
	for _, name := range chosen {
		if !slices.Contains(all, name) {
			return nil, fmt.Errorf("the domain has no disk called %.100q, but has %q", name, all)
		}
	}
	if len(disks) == 0 {
		return nil, fmt.Errorf("the domain has no disk that can be written; name one of %q with --qemu-disk", all)
	}
	return disks, nil
}

func (d *domainXML) hasAgent() bool {
	for _, c := range d.Channels {
		if c.Name == agentPort && c.State == "connected" {
			return true
		}
	}
	return false
}

// user returns the ID of QEMU's user, or -1 if that is libvirt's own.
func (d *domainXML) user() int {
	user := -1
	for _, l := range d.Labels {
		if l.Model == "dac" {
			_, _ = fmt.Sscanf(l.Label, "+%d:", &user)
		}
	}
	return user
}

// attribute quotes text for XML.
func attribute(text string) string {
	var escaped bytes.Buffer
	_ = xml.EscapeText(&escaped, []byte(text))
	return `"` + escaped.String() + `"`
}
