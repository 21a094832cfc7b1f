//go:build linux

package images

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/host/qemu"
	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

const (
	vmSize  = 32 << 20
	cluster = 64 << 10
	// wholeDisk begins the reason for a full read.
	wholeDisk = "reading the whole disk, because "
)

// TestBackups runs each case as a host of its own, in one mesh.
func TestBackups(t *testing.T) {
	need(t, "qemu-img", "qemu-nbd", "qemu-storage-daemon", "qemu-system-x86_64")
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2})
	for name, test := range map[string]func(*vmHost){
		"nights over NBD":                      nightsOverNBD,
		"a list that does not count":           listThatDoesNotCount,
		"a bitmap that lies":                   bitmapThatLies,
		"four terabytes":                       fourTerabytes,
		"the times of an image":                timesOfAStoppedImage,
		"a corrupt image":                      corruptImage,
		"a stopped machine":                    stoppedMachine,
		"changes below the image":              changesBelowTheImage,
		"the template of a running machine":    runningMachinesTemplate,
		"a bitmap lasts for one run":           bitmapLastsForOneRun,
		"a transient domain":                   transientDomain,
		"a thin image in a slice":              thinImageInASlice,
		"a sliced device":                      slicedDevice,
		"a target without proof":               targetWithoutProof,
		"a guest without locks":                guestWithoutLocks,
		"disks with different bases":           disksWithDifferentBases,
		"formats are never guessed":            formatsAreNeverGuessed,
		"writes during the backup":             writesDuringTheBackup,
		"a daemon with threads survives":       daemonWithThreads,
		"a machine with drives":                machineWithDrives,
		"killed while the guest is frozen":     killedWhileFrozen,
		"a view that breaks is not saved":      viewThatBreaks,
		"a full scratch disk spares the guest": fullScratch,
		"nights under libvirt":                 libvirtNights,
		"a central job under libvirt":          centralJobUnderLibvirt,
		"faults under libvirt":                 libvirtFaults,
		"libvirtd goes away":                   libvirtdGoesAway,
		"the job of another program":           jobOfAnotherProgram,
		"a stopped domain is written to":       stoppedDomainIsWrittenTo,
		"a stopped domain has a device":        stoppedDomainHasADevice,
		"no writer touches a disk in use":      disksInUse,
		"a guest that migrates":                guestThatMigrates,
		"a qcow2 image on a device":            qcow2OnADevice,
		"a restore after a crash":              restoreAfterACrash,
		"a template on a device":               templateOnADevice,
		"templates under a running guest":      templatesUnderARunningGuest,
		"a template is written meanwhile":      templateIsWrittenMeanwhile,
		"a domain has its template written":    domainsTemplateIsWritten,
		"a new template is written meanwhile":  newTemplateIsWrittenMeanwhile,
		"a stream into a backing file":         streamIntoABackingFile,
		"a floppy":                             floppy,
		"a disk keeps its name":                diskKeepsItsName,
		"a disk that went by its node":         diskThatWentByItsNode,
		"a renamed disk with no bitmap":        renamedDiskWithNoBitmap,
		"a node with no device":                nodeWithNoDevice,
		"a disk that bypasses QEMU":            diskThatBypassesQEMU,
		"a monitor that does not answer":       monitorThatDoesNotAnswer,
		"an agent that refuses":                agentThatRefuses,
		"an agent that refuses libvirt":        agentThatRefusesLibvirt,
		"the chain of the definition":          chainOfTheDefinition,
		"a domain comes back with its disks":   domainComesBackWithItsDisks,
		"a stopped domain has other storage":   stoppedDomainHasOtherStorage,
		"a raw data file under libvirt":        rawDataFileUnderLibvirt,
		"a disk that two guests share":         diskThatTwoGuestsShare,
		"two datasets with one path":           twoDatasetsWithOnePath,
		"empty values":                         emptyValues,
		"a guest outside the container":        guestOutsideTheContainer,
		"a cut compressed image":               cutCompressedImage,
		"a device that is too short":           deviceThatIsTooShort,
		"cut images of other formats":          cutImagesOfOtherFormats,
		"a data file on a shared device":       dataFileOnASharedDevice,
		"a mounted data file":                  mountedDataFile,
		"a truncated image":                    truncatedImage,
		"the node of a file":                   nodeOfAFile,
		"odd targets":                          oddTargets,
		"an encrypted disk":                    encryptedDisk,
		"an encrypted domain":                  encryptedDomain,
		"files that QEMU names oddly":          filesThatQEMUNamesOddly,
		"a transient disk":                     transientDisk,
		"a device that two domains share":      deviceThatTwoDomainsShare,
		"a restore of an image is repeated":    restoreOfAnImageIsRepeated,
		"an image cut within a cluster":        imageCutWithinACluster,
		"an overlay in use":                    overlayInUse,
		"a disk from the command line":         diskFromTheCommandLine,
		"a renamed QEMU":                       renamedQEMU,
		"an image with a data file":            imageWithADataFile,
		"a guest that writes a header":         guestThatWritesAHeader,
		"an image that has lost its bitmaps":   imageThatHasLostItsBitmaps,
		"a disk that two domains share":        diskThatTwoDomainsShare,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newVMHost(t, m, strings.ToLower(strings.ReplaceAll(name, " ", "-"))))
		})
	}
}

// vmHost is a hypervisor with a host's profile. It backs up at home, and its snapshots are read away.
type vmHost struct {
	*testing.T
	name, dir  string
	home, away *mesh.Site
	env        []string
	rng        *rand.Rand
}

func newVMHost(t *testing.T, m *mesh.Mesh, name string) *vmHost {
	h := &vmHost{T: t, name: name, dir: shortDir(t), home: m.Sites[0], away: m.Sites[1], rng: rand.New(rand.NewPCG(1, uint64(len(name))))}
	harness.Exits(t, 0, h.home, nil, "host", "add", name, "--out", h.path("profile"))
	h.env = []string{"MESHVAULT_PROFILE=" + h.path("profile"), "XDG_CACHE_HOME=" + h.path("cache")}
	return h
}

func (h *vmHost) path(name string) string { return filepath.Join(h.dir, name) }

func (h *vmHost) must(err error) {
	h.Helper()
	harness.Check(h.T, err)
}

func (h *vmHost) img(args ...string) []byte {
	h.Helper()
	return tool(h.T, "qemu-img", args...)
}

// nightly is the result of a backup.
type nightly struct {
	ID          string
	Read        int  `json:"bytes_read"`
	Added       int  `json:"bytes_added"`
	Sent        int  `json:"bytes_sent"`
	WrongBitmap bool `json:"wrong_bitmap"`
	said        string
}

// backup must read everything for a reason that contains why, or if that is empty must not.
func (h *vmHost) backup(why string, args ...string) (n nightly) {
	h.Helper()
	result := harness.Exits(h.T, 0, h.home, h.env, append([]string{"backup", "--wait-for", "all"}, args...)...)
	h.must(json.Unmarshal(result.LastLine(), &n))
	n.said = string(result.Stderr)
	if _, reason, whole := strings.Cut(n.said, wholeDisk); whole != (why != "") || !strings.Contains(reason, why) {
		h.Fatalf("the reason for a full read should be %q, but it said %q", why, n.said)
	}
	return n
}

// isTorn asks the site whether a file of a snapshot changed while it was read.
func (h *vmHost) isTorn(id string) bool {
	h.Helper()
	for _, s := range ask[[]struct {
		ID      string
		Changed int
	}](h.T, h.home, h.env, "snapshots") {
		if s.ID == id {
			return s.Changed > 0
		}
	}
	h.Fatalf("the site does not list %s", id)
	return false
}

// fails runs a backup that must fail with a message.
func (h *vmHost) fails(message string, args ...string) {
	h.Helper()
	if said := harness.Exits(h.T, 1, h.home, h.env, append([]string{"backup"}, args...)...).Stderr; !bytes.Contains(said, []byte(message)) {
		h.Errorf("%q should say %q, but said %q", args, message, said)
	}
}

// partial runs a backup that must leave something out, and say so.
func (h *vmHost) partial(message string, args ...string) (n nightly) {
	h.Helper()
	result := harness.Exits(h.T, 3, h.home, h.env, append([]string{"backup", "--wait-for", "all"}, args...)...)
	h.must(json.Unmarshal(result.LastLine(), &n))
	if n.said = string(result.Stderr); !strings.Contains(n.said, message) {
		h.Errorf("%q should say %q, but said %q", args, message, n.said)
	}
	return n
}

// deviceOn returns a node of the test's own for a new loop device, since libvirt changes the owner of the node that it is given.
func (h *vmHost) deviceOn(file, name string) string {
	tool(h.T, "cp", "-a", loopDevice(h.T, file), h.path(name))
	return h.path(name)
}

func (h *vmHost) saved(n nightly, path string) []byte {
	h.Helper()
	result, err := h.away.Place.Succeed(h.Context(), h.away.Command(h.env, "dump", "--site", h.away.Name, n.ID, path))
	h.must(err)
	return result.Stdout
}

func (h *vmHost) holds(n nightly, path string, want []byte) {
	h.Helper()
	if !bytes.Equal(h.saved(n, path), want) {
		h.Fatalf("%s differs from the disk, after a backup that said %q", path, n.said)
	}
}

// guestWrite is one write by a guest.
type guestWrite struct {
	at   int
	data []byte
	// discard says that data is zeros, which take no space.
	discard bool
}

// randomWrite is mostly a few blocks of text or noise, and never touches the first cluster.
func randomWrite(rng *rand.Rand) guestWrite {
	size := 4096 * (1 + rng.IntN(4))
	if rng.IntN(8) == 0 {
		size *= 20
	}
	w := guestWrite{at: cluster + 512*rng.IntN((vmSize-cluster-size)/512), data: sample.Noise(rng.Uint64(), size)}
	switch rng.IntN(6) {
	case 0:
		w.data, w.discard = make([]byte, size), true
	case 1:
		w.data = sample.Text(rng.Uint64(), size)
	}
	return w
}

func (w guestWrite) to(disk *nbd.Client) error {
	if w.discard {
		return disk.Zero(int64(w.at), int64(len(w.data)))
	}
	_, err := disk.WriteAt(w.data, int64(w.at))
	return err
}

// vmDisk is an image, and what a guest should read in it.
type vmDisk struct {
	*vmHost
	file, format string
	want         []byte
}

// newDisk makes one of noise, with two holes.
func (h *vmHost) newDisk(name, format string) *vmDisk {
	d := &vmDisk{h, h.path(name + "." + format), format, make([]byte, vmSize)}
	h.img("create", "-f", format, d.file, fmt.Sprint(vmSize))
	d.write(guestWrite{at: cluster, data: sample.Noise(h.rng.Uint64(), 14<<20)}, guestWrite{at: 18 << 20, data: sample.Noise(h.rng.Uint64(), 10<<20)})
	return d
}

// write writes to the disk of a stopped machine.
func (d *vmDisk) write(writes ...guestWrite) {
	d.Helper()
	served, err := qemu.ServeFile(d.Context(), qemu.File{Path: d.file, Format: d.format, Writable: true})
	d.must(err)
	for _, w := range writes {
		d.must(w.to(served.Client))
		copy(d.want[min(w.at, len(d.want)):], w.data)
	}
	d.must(served.Close())
}

// day writes at random, and returns how much it wrote and how much a bitmap marks for that.
func (d *vmDisk) day() (written, dirty int) {
	d.Helper()
	writes, clusters := make([]guestWrite, 24), map[int]bool{}
	for i := range writes {
		w := randomWrite(d.rng)
		for c := w.at / cluster; c*cluster < w.at+len(w.data); c++ {
			clusters[c] = true
		}
		writes[i], written = w, written+len(w.data)
	}
	d.write(writes...)
	return written, len(clusters) * cluster
}
