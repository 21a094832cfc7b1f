package workload

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A unit is a folder that is released as a whole: a package, a library or a spreadsheet.
type unit struct {
	name, dir string
	version   night // on which it last changed
}

const versionFile = "VERSION"

func unitsIn(dir string) (units []unit, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		u := unit{name: entry.Name(), dir: filepath.Join(dir, entry.Name())}
		version, err := readNumber(filepath.Join(u.dir, versionFile))
		if err != nil {
			return nil, err
		}
		u.version = night(version)
		units = append(units, u)
	}
	return units, err
}

// stamp gives all that is in a folder the night's date.
func (n night) stamp(dir string) error {
	return eachIn(dir, func(root *os.Root, name string) error { return root.Chtimes(name, n.date(), n.date()) })
}

// eachIn calls do for a folder and for all that is in it.
func eachIn(dir string, do func(root *os.Root, name string) error) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, err error) error { return cmp.Or(err, do(root, name)) })
}

func writeFile(path string, content []byte) error {
	return cmp.Or(os.MkdirAll(filepath.Dir(path), folderMode), os.WriteFile(path, content, fileMode))
}

// release brings count units to tonight. It writes all on the first night. Later it revises every third, and so each in turn.
func (b *batch) release(ctx context.Context, count int, write, revise func(i int, dir string) error) error {
	plain := filepath.Join(b.dir, plainFolder)
	if b.night > 0 {
		if err := copyTree(ctx, filepath.Join(b.before, plainFolder), plain); err != nil {
			return err
		}
		write = revise
	}
	names := []string{"tariff", "customs", "routing", "billing", "fleet", "depot", "crew", "claims"}
	for i := range count {
		if b.night > 0 && (i+int(b.night))%3 != 1 {
			continue
		}
		dir := filepath.Join(plain, fmt.Sprintf("%s-%05x", names[i%len(names)], hashOf(b.seed, i)>>44))
		if err := cmp.Or(write(i, dir), writeFile(filepath.Join(dir, versionFile), fmt.Append(nil, b.night)), b.night.stamp(dir)); err != nil {
			return err
		}
	}
	return nil
}

// units returns how many units of about that size the lot has. It is three at least, so that each night changes one.
func (b *batch) units(size int) int { return max(3, b.size/size) }

// plainProse is prose without the characters that SQL or XML would need escaped.
func (c *corpus) plainProse(size int, rng *rand.Rand) []byte {
	return bytes.Map(func(r rune) rune {
		if r < ' ' || r > '~' || strings.ContainsRune(`\'<>&`, r) {
			return -1
		}
		return r
	}, c.appendProse(nil, size, rng))
}

// softwareSource is packages, each of real files and, if it is large enough, a real program. A new
// release has the program linked again with other libraries, some text edited and some files added.
func softwareSource() *source {
	const packageBytes, programBytes = 8 * mb, 4 * mb
	return &source{"software", 100 * mb, []string{"go", "tar"}, func(ctx context.Context, b *batch) error {
		count := b.units(packageBytes)
		programs := []string{"gofmt", "nm", "addr2line", "pack", "buildid", "test2json", "cgo", "asm", "cover", "objdump", "link", "covdata"}
		own := rand.New(rand.NewPCG(b.seed, 0))
		own.Shuffle(len(programs), func(i, j int) { programs[i], programs[j] = programs[j], programs[i] })
		offset, size := own.IntN(len(features())), b.size/count
		link := func(i int, dir string) error {
			if size < programBytes {
				return nil
			}
			v := &vendor{dir: filepath.Join(b.dir, "build"), programs: []string{programs[i%len(programs)]}, offset: offset + i}
			defer os.RemoveAll(v.dir)
			if err := v.build(ctx, b.night); err != nil {
				return err
			}
			return copyFile(filepath.Join(v.dir, v.programs[0]), filepath.Join(dir, v.programs[0]))
		}
		files := size
		if size >= programBytes {
			files -= programBytes * 3 / 4
		}
		return b.release(ctx, count,
			func(i int, dir string) error { return cmp.Or(b.addRealFiles(dir, files), link(i, dir)) },
			func(i int, dir string) error {
				return cmp.Or(b.editText(dir), b.addRealFiles(dir, files/50), link(i, dir))
			})
	}}
}

// addRealFiles copies neighbouring files of the corpus, under names that need no quotes.
func (b *batch) addRealFiles(dir string, size int) error {
	for at, left := b.rng.IntN(len(b.corpus.stock)), max(size, 1); left > 0; at++ {
		s := b.corpus.stock[at%len(b.corpus.stock)]
		name := strings.Map(func(r rune) rune {
			if r <= ' ' || r > '~' || strings.ContainsRune(`/"<`, r) {
				return '_'
			}
			return r
		}, s.name[max(0, len(s.name)-60):])
		if err := copyFile(s.path, filepath.Join(dir, "_"+name)); err != nil {
			return err
		}
		left -= s.size
	}
	return nil
}

// editText adds some lines to one in ten text files.
func (b *batch) editText(dir string) error {
	names, err := filesIn(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if b.rng.IntN(10) != 0 {
			continue
		}
		path := filepath.Join(dir, name)
		content, err := os.ReadFile(path)
		if err == nil && isText(content) {
			err = writeFile(path, slices.Insert(content, b.rng.IntN(1+len(content)), b.corpus.appendLines(nil, about(b.rng, 300), b.rng)...))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// classSource is libraries of the JDK's own classes. A new release has a twentieth of them replaced by others.
func classSource() *source {
	const libraryBytes = 3 * mb
	return &source{"classes", 30 * mb, []string{"jar"}, func(ctx context.Context, b *batch) error {
		classes, closeAll, err := b.javaClasses()
		if err != nil {
			return err
		}
		defer closeAll()
		count := b.units(libraryBytes)
		add := func(dir string, size int) error {
			for at, left := b.rng.IntN(len(classes)), max(size, 1); left > 0; at++ {
				c := classes[at%len(classes)]
				content, err := fs.ReadFile(c.module, c.name)
				if err := cmp.Or(err, writeFile(filepath.Join(dir, strings.TrimPrefix(c.name, "classes/")), content)); err != nil {
					return err
				}
				left -= len(content)
			}
			return nil
		}
		return b.release(ctx, count, func(_ int, dir string) error { return add(dir, b.size/count) }, func(_ int, dir string) error {
			names, err := filesIn(dir)
			for _, name := range names {
				if b.rng.IntN(20) == 0 {
					err = errors.Join(err, os.Remove(filepath.Join(dir, name)))
				}
			}
			return cmp.Or(err, add(dir, b.size/count/20))
		})
	}}
}

type class struct {
	module fs.FS
	name   string
}

// javaClasses lists the classes in the modules of the JDK that jar belongs to.
func (b *batch) javaClasses() (classes []class, closeAll func(), err error) {
	jar, err := b.find(tool{name: "jar"})
	if err == nil {
		jar, err = filepath.EvalSymlinks(jar)
	}
	if err != nil {
		return nil, nil, err
	}
	var opened []*zip.ReadCloser
	closeAll = func() {
		for _, module := range opened {
			_ = module.Close()
		}
	}
	folder := filepath.Join(filepath.Dir(jar), "../jmods")
	paths, _ := filepath.Glob(filepath.Join(folder, "*.jmod"))
	for _, path := range paths {
		module, err := zip.OpenReader(path)
		if err != nil {
			closeAll()
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		opened = append(opened, module)
		for _, f := range module.File {
			if strings.HasSuffix(f.Name, ".class") && !strings.HasSuffix(f.Name, "module-info.class") {
				classes = append(classes, class{module, f.Name})
			}
		}
	}
	if len(classes) == 0 {
		return nil, nil, fmt.Errorf("%s has no Java classes: put a JDK with its modules on the path, such as Debian's default-jdk-headless", folder)
	}
	return classes, closeAll, nil
}

// sheetSource is the XML of spreadsheets. A new version has some cells changed, and some rows added.
func sheetSource() *source {
	const sheetBytes, sheet = 2 * mb, "xl/worksheets/sheet1.xml"
	return &source{"sheets", 80 * mb, nil, func(ctx context.Context, b *batch) error {
		count := b.units(sheetBytes)
		row := func(r int) []byte {
			return fmt.Appendf(nil, `<row r="%d"><c r="A%[1]d"><v>%d</v></c><c r="B%[1]d" t="inlineStr"><is><t>%[3]s</t></is></c><c r="C%[1]d" s="2"><v>%[4]d.%02d</v></c></row>`,
				r+1, 46000+r/40, b.corpus.plainProse(20, b.rng), skewed(b.rng, 90_000), b.rng.IntN(100))
		}
		save := func(dir string, rows [][]byte) error {
			return errors.Join(writeFile(filepath.Join(dir, sheet), bytes.Join(rows, []byte("\n"))),
				writeFile(filepath.Join(dir, "docProps/core.xml"), fmt.Appendf(nil, "<coreProperties><modified>%s</modified></coreProperties>", b.night.date())))
		}
		const head, tail = "<worksheet><sheetData>", "</sheetData></worksheet>"
		return b.release(ctx, count, func(_ int, dir string) error {
			rows := [][]byte{[]byte(head), row(0)}
			for left := about(b.rng, float64(b.size/count)); left > 0; left -= len(rows[len(rows)-1]) {
				rows = append(rows, row(len(rows)-1))
			}
			return save(dir, append(rows, []byte(tail)))
		}, func(_ int, dir string) error {
			content, err := os.ReadFile(filepath.Join(dir, sheet))
			if err != nil {
				return err
			}
			rows := bytes.Split(content, []byte("\n"))
			rows = rows[:len(rows)-1]
			for range 10 {
				r := b.rng.IntN(len(rows) - 1)
				rows[1+r] = row(r)
				rows = append(rows, row(len(rows)-1))
			}
			return save(dir, append(rows, []byte(tail)))
		})
	}}
}

const currentLog = "access.log"

// logSource is a web server's log of today, and those of the two days before.
func logSource() *source {
	return &source{"logs", 8600 * kb, nil, func(_ context.Context, b *batch) (err error) {
		names := []string{currentLog, currentLog + ".1", currentLog + ".2"}
		for age, name := range names {
			path := filepath.Join(b.dir, plainFolder, name)
			if age > 0 && b.night > 0 {
				err = cmp.Or(err, copyFile(filepath.Join(b.before, plainFolder, names[age-1]), path))
				continue
			}
			err = cmp.Or(err, new(editor).fill(path, os.O_TRUNC, func(w *bufio.Writer) error {
				return (&logs{corpus: b.corpus}).writeLines(w, b.size, b.night-night(age), b.rng)
			}))
		}
		return err
	}}
}
