package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/meshvault/meshvault/test/lab/proc"
)

// diskSource is the ext4 disk of a machine that takes the software's updates. Machines of one seed have the same software, at other places.
func diskSource(machine int) *source {
	software := softwareSource()
	return &source{fmt.Sprint("disk", machine), software.bytes, append([]string{"mke2fs", "debugfs"}, software.needs...), func(ctx context.Context, b *batch) error {
		packages := lot{software, b.seed, b.size}
		tonight, err := b.content(ctx, packages, b.night)
		if err != nil {
			return err
		}
		earlier, err := b.content(ctx, packages, max(0, b.night-1))
		if err != nil {
			return err
		}
		units, err := unitsIn(filepath.Join(tonight, plainFolder))
		if err != nil {
			return err
		}
		disk, env := filepath.Join(b.dir, plainFolder, DiskName), []string{fmt.Sprint("E2FSPROGS_FAKE_TIME=", b.night.date().Unix())}
		if b.night == 0 {
			id := fmt.Sprintf("%08x-0000-4000-8000-%012x", b.rng.Uint32(), b.rng.Uint32())
			if err = writeFile(disk, nil); err == nil {
				err = b.run(ctx, tool{name: "mke2fs"}, b.dir, env, "-q", "-t", "ext4", "-b", "4096", "-i", "4096", "-U", id, "-E", "hash_seed="+id, disk, fmt.Sprint(b.size*2/1024+16<<10, "k"))
			}
		} else {
			err = copyTree(ctx, filepath.Join(b.before, plainFolder), filepath.Dir(disk))
		}
		if err != nil {
			return err
		}
		b.rng.Shuffle(len(units), func(i, j int) { units[i], units[j] = units[j], units[i] })
		script := fmt.Appendf(nil, "write log log-%d\n", b.night)
		for _, u := range slices.DeleteFunc(units, func(u unit) bool { return u.version != b.night }) {
			if script, err = appendUnpacking(script, u, filepath.Join(earlier, plainFolder, u.name)); err != nil {
				return err
			}
		}
		log := b.corpus.appendLines(nil, about(b.rng, float64(b.size)/500), b.rng)
		if err := errors.Join(writeFile(filepath.Join(b.dir, "log"), log), writeFile(filepath.Join(b.dir, "script"), script)); err != nil {
			return err
		}
		cmd := exec.Command("debugfs", "-w", "-f", "script", disk)
		cmd.Dir, cmd.Env = b.dir, append(os.Environ(), env...)
		r, err := proc.Here().Succeed(ctx, cmd)
		// debugfs exits with 0 whatever fails. Its first line is its version.
		if _, complaints, _ := bytes.Cut(r.Stderr, []byte("\n")); len(complaints) > 0 {
			return fmt.Errorf("debugfs: %.800s", complaints)
		}
		return err
	}}
}

// appendUnpacking adds debugfs's commands for installing a package, whose last release is in the
// folder earlier. As dpkg does, they write all the new files before they remove the old.
func appendUnpacking(script []byte, u unit, earlier string) ([]byte, error) {
	names, err := filesIn(u.dir)
	script = fmt.Appendf(script, "mkdir %s-1.%d\ncd %[1]s-1.%[2]d\n", u.name, u.version)
	for _, name := range names {
		script = fmt.Appendf(script, "write \"%s\" \"%s\"\n", filepath.Join(u.dir, name), name)
	}
	if script = append(script, "cd /\n"...); u.version == 0 || err != nil {
		return script, err
	}
	version, err := readNumber(filepath.Join(earlier, versionFile))
	if err != nil {
		return nil, err
	}
	names, err = filesIn(earlier)
	for _, name := range names {
		script = fmt.Appendf(script, "rm \"%s-1.%d/%s\"\n", u.name, version, name)
	}
	return fmt.Appendf(script, "rmdir %s-1.%d\n", u.name, version), err
}
