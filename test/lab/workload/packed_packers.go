package workload

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// A packer turns a night's content into a host's files. One without pack takes some of the source's folders as they are.
type packer struct {
	tool    tool
	pack    func(context.Context, *job) error
	folders []string
}

// A job is the packing of one night.
type job struct {
	*Shelf
	tool       tool
	night      night
	plain, out string // folders
}

func foldersOf(folders ...string) packer { return packer{folders: folders} }

// An encoder compresses a stream: by a program with these arguments, or else by wrap.
type encoder struct {
	tool tool
	args []string
	wrap func(io.Writer) (io.WriteCloser, error)
}

func command(program string, args ...string) encoder {
	return encoder{tool: tool{name: program}, args: args}
}

func (e encoder) second() encoder {
	e.tool.second = true
	return e
}

func uncompressed() encoder { return command("cat") }

// goGzip and goZstd are the libraries with which Docker and containerd write layers.
func goGzip() encoder {
	return encoder{tool: tool{name: "compress/gzip", builtIn: true}, wrap: func(w io.Writer) (io.WriteCloser, error) { return gzip.NewWriter(w), nil }}
}

func goZstd() encoder {
	return encoder{tool: tool{name: "klauspost/zstd", builtIn: true}, wrap: func(w io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(w) }}
}

// encode compresses a file. A program reads it from its standard input, as in a script's pipeline.
func (j *job) encode(ctx context.Context, e encoder, from, to string) (err error) {
	out, err := create(to, os.O_TRUNC)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	if e.wrap != nil {
		w, err := e.wrap(out)
		if err != nil {
			return err
		}
		return errors.Join(readInto(w, from), w.Close())
	}
	program, err := j.find(e.tool)
	if err != nil {
		return err
	}
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	// Hiding the file gives the program a pipe, so it can't know the size.
	return compressor{command: append([]string{program}, e.args...)}.run(ctx, out, struct{ io.Reader }{in})
}

// renaming compresses each file to the name that rename gives it. A file that keeps its name stays plain.
func renaming(e encoder, rename func(name string, n night) string) packer {
	return packer{tool: e.tool, pack: func(ctx context.Context, j *job) error {
		names, err := filesIn(j.plain)
		for _, name := range names {
			if from, to := filepath.Join(j.plain, name), rename(name, j.night); to == name {
				err = errors.Join(err, copyFile(from, filepath.Join(j.out, to)))
			} else {
				err = errors.Join(err, j.encode(ctx, e, from, filepath.Join(j.out, to)))
			}
		}
		return err
	}}
}

func eachFile(e encoder, suffix string) packer {
	return renaming(e, func(name string, _ night) string { return name + suffix })
}

func datedFiles(e encoder, suffix string) packer {
	return renaming(e, func(name string, n night) string { return n.date().Format(time.DateOnly) + "-" + name + suffix })
}

// rotated compresses all logs but the current one.
func rotated(e encoder, suffix string) packer {
	return renaming(e, func(name string, _ night) string {
		if name == currentLog {
			return name
		}
		return name + suffix
	})
}

// encodeFolder writes a compressed tar file.
func (j *job) encodeFolder(ctx context.Context, e encoder, dir, to string) error {
	archive := to + ".tar"
	defer os.Remove(archive)
	if _, err := proc.Here().Succeed(ctx, exec.Command("tar", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-cf", archive, "-C", dir, ".")); err != nil {
		return err
	}
	return j.encode(ctx, e, archive, to)
}

func tarball(e encoder, suffix string) packer {
	return packer{tool: e.tool, pack: func(ctx context.Context, j *job) error {
		return j.encodeFolder(ctx, e, j.plain, filepath.Join(j.out, "base.tar"+suffix))
	}}
}

// eachUnit packs every unit by itself.
func eachUnit(t tool, pack func(context.Context, *job, unit) error) packer {
	return packer{tool: t, pack: func(ctx context.Context, j *job) error {
		units, err := unitsIn(j.plain)
		for i := 0; i < len(units) && err == nil; i++ {
			err = pack(ctx, j, units[i])
		}
		return err
	}}
}

// layers are named by their hashes, as in a registry's storage.
func layers(e encoder) packer {
	return eachUnit(e.tool, func(ctx context.Context, j *job, u unit) error {
		upload := filepath.Join(j.out, "upload")
		if err := j.encodeFolder(ctx, e, u.dir, upload); err != nil {
			return err
		}
		sum, _, err := inventory.DigestOf(upload)
		if err != nil {
			return err
		}
		return move(upload, filepath.Join(j.out, fmt.Sprintf("blobs/sha256/%x/%x/data", sum[:1], sum)))
	})
}

func debs(compression string) packer {
	return eachUnit(tool{name: "dpkg-deb"}, func(ctx context.Context, j *job, u unit) error {
		root := filepath.Join(j.out, "root")
		defer os.RemoveAll(root)
		control := fmt.Appendf(nil, "Package: %s\nVersion: 1.%d\nArchitecture: all\nMaintainer: Lab <lab@example.com>\nDescription: %[1]s\n", u.name, u.version)
		if err := errors.Join(os.CopyFS(filepath.Join(root, "opt", u.name), os.DirFS(u.dir)), writeFile(filepath.Join(root, "DEBIAN/control"), control)); err != nil {
			return err
		}
		epoch := []string{fmt.Sprint("SOURCE_DATE_EPOCH=", u.version.date().Unix())}
		if err := u.version.stamp(root); err != nil {
			return err
		}
		return j.run(ctx, j.tool, j.out, epoch, "--root-owner-group", "--threads-max=2", compression, "--build", root, fmt.Sprintf("%s_1.%d_all.deb", u.name, u.version))
	})
}

// converted exports a raw disk.
func converted(name string, format ...string) packer {
	return packer{tool: tool{name: "qemu-img"}, pack: func(ctx context.Context, j *job) error {
		return j.run(ctx, j.tool, j.out, nil, append(append([]string{"convert", "-f", "raw"}, format...), filepath.Join(j.plain, DiskName), name)...)
	}}
}

func (j *job) jar(ctx context.Context, dir, to string, built night) error {
	return j.run(ctx, j.tool, dir, nil, "--create", "--date", built.date().Format(time.RFC3339), "--file", to, ".")
}

// jars have their versions in their names.
func jars() packer {
	return eachUnit(tool{name: "jar"}, func(ctx context.Context, j *job, u unit) error {
		return j.jar(ctx, u.dir, filepath.Join(j.out, fmt.Sprintf("%s-1.%d.jar", u.name, u.version)), u.version)
	})
}

// war is the jars, deflated once more.
func war() packer {
	return packer{tool: jars().tool, pack: func(ctx context.Context, j *job) error {
		root, inner := filepath.Join(j.out, "root"), *j
		defer os.RemoveAll(root)
		inner.out = filepath.Join(root, "WEB-INF/lib")
		if err := os.MkdirAll(inner.out, folderMode); err != nil {
			return err
		}
		if err := jars().pack(ctx, &inner); err != nil {
			return err
		}
		return j.jar(ctx, root, filepath.Join(j.out, "portal.war"), j.night)
	}}
}

// spreadsheets are ZIP files. With renamed, people save each new version under a new name, and some in another folder.
func spreadsheets(renamed bool) packer {
	return eachUnit(tool{name: "zip"}, func(ctx context.Context, j *job, u unit) error {
		name := u.name
		if renamed && u.version > 0 {
			choice := hashOf(u.name, u.version) >> 8
			name = [...]string{name + " final", "Copy of " + name, "sent/" + name + " for review", fmt.Sprintf("board/figures %x", uint32(choice))}[choice%4]
		}
		path := filepath.Join(j.out, name+".xlsx")
		members, err := filesIn(u.dir)
		if err := errors.Join(err, os.MkdirAll(filepath.Dir(path), folderMode)); err != nil {
			return err
		}
		return j.run(ctx, j.tool, u.dir, []string{"TZ=UTC"}, append([]string{"-q", "-X", "-nw", path}, members...)...)
	})
}
