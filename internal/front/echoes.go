package front

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// cipherBlock is the most by which padding makes the growth of one encrypted file differ from another's.
	cipherBlock = 16
	// stride lies between the growths that are tried, and slack is how far a file's own may be from the nearest.
	stride = 4
	slack  = (cipherBlock + stride) / 2
	// fluke is the chance below which so many matches at one growth are taken for no accident.
	fluke = 1e-7
	// maxSizes is how many files that have gone, and that have come, are matched by size.
	maxSizes = 1 << 14
)

// sizes are those of some files, in order.
type sizes []int64

func sizesOf(files map[chunk.Name]int64) sizes { return slices.Sorted(maps.Values(files)) }

// near counts those that lie within so many bytes of size.
func (s sizes) near(size, within int64) int {
	from, _ := slices.BinarySearch(s, size-within)
	to, _ := slices.BinarySearch(s, size+within+1)
	return to - from
}

// echo is a growth by which new files repeat the sizes of those that have gone, far too often for chance.
// Encryption leaves one, whatever the names, folders and headers. New photos in place of old ones don't.
type echo struct {
	come   sizes
	growth int64
}

// repeats reports whether a new file may be the encrypted form of one that has gone. The zero echo repeats none.
func (e echo) repeats(gone *manifest.Entry) bool { return e.has(int64(gone.Size)) }

func (e echo) has(size int64) bool { return e.come.near(size+e.growth, slack) > 0 }

// echoOf returns that of old in the tree at root.
func (f *front) echoOf(ctx context.Context, old, root chunk.Name, third thirdTree) (echo, error) {
	gone, err := f.newSizes(ctx, root, old)
	if err != nil {
		return echo{}, err
	}
	return f.echoAmong(ctx, gone, old, root, third)
}

// echoesNewer reports whether root has an echo of those files of old that an earlier tree lacks, or if that can't be told.
func (f *front) echoesNewer(ctx context.Context, old, root, earlier chunk.Name, third thirdTree) bool {
	gone, err := f.newSizes(ctx, root, old)
	if err != nil {
		return true
	}
	// Looking for a file reads a whole tree, so each step is taken only while there is an echo.
	for _, anywhere := range []chunk.Name{{}, root, earlier} {
		if f.dropFound(ctx, gone, anywhere) != nil {
			return true
		}
		if found, err := f.echoAmong(ctx, gone, old, root, third); err != nil || found.come == nil {
			return err != nil
		}
	}
	// Dumps that are not made each night have their third content in the earlier tree.
	found, err := f.echoAmong(ctx, gone, old, root, thirdTree{earlier})
	return err != nil || found.come != nil
}

// dropFound removes the files whose first chunks are in the tree at root.
func (f *front) dropFound(ctx context.Context, files map[chunk.Name]int64, root chunk.Name) error {
	tree := newTreeSet(f.Store.Nodes(), root, f.Scratch)
	defer tree.close()
	for _, name := range slices.SortedFunc(maps.Keys(files), chunk.Name.Compare) {
		if has, err := tree.has(ctx, name); err != nil {
			return err
		} else if has {
			delete(files, name)
		}
	}
	return nil
}

// echoAmong is echoOf for some of the files that have gone.
func (f *front) echoAmong(ctx context.Context, gone map[chunk.Name]int64, old, root chunk.Name, third thirdTree) (echo, error) {
	if len(gone) == 0 {
		return echo{}, nil
	}
	come, err := f.newSizes(ctx, old, root)
	if err != nil {
		return echo{}, err
	}
	found := findEcho(sizesOf(gone), sizesOf(come), nil)
	if found.come == nil || third.root.IsZero() {
		return found, nil
	}
	// A size that has had a third content is a dump's. If that can't be read, none has.
	renewed, _ := f.newSizes(ctx, old, third.root)
	maps.DeleteFunc(renewed, func(name chunk.Name, _ int64) bool { return come[name] > 0 })
	return findEcho(sizesOf(gone), found.come, sizesOf(renewed)), nil
}

// newSizes returns the sizes of the newFiles that are not slight, by their first chunks.
func (f *front) newSizes(ctx context.Context, base, target chunk.Name) (map[chunk.Name]int64, error) {
	files := map[chunk.Name]int64{}
	return files, f.newFiles(ctx, base, target, func(item manifest.Item) {
		if item.File.Size >= slightOverhead && len(files) < maxSizes {
			files[item.Name] = int64(item.File.Size)
		}
	})
}

// findEcho goes by the sizes that only one of the gone has, since a series of one size repeats itself anyway.
func findEcho(gone, come, renewed sizes) echo {
	telling := slices.DeleteFunc(slices.Clone(gone), func(size int64) bool { return gone.near(size, cipherBlock) > 1 || renewed.near(size, cipherBlock) > 0 })
	// Dumps that all grow alike leave an echo in the third tree too, which may be the earlier one.
	if len(renewed) > 0 {
		telling = slices.DeleteFunc(telling, strongestEcho(telling, renewed, -slightOverhead).has)
	}
	return strongestEcho(telling, come, 0)
}

// strongestEcho returns the one that repeats most of the telling sizes, at a growth of least or more.
func strongestEcho(telling, come sizes, least int64) echo {
	found := echo{come: come}
	var best sizes
	// Encryption shrinks no file, but those growths too show how many match by chance.
	var matches, growths float64
	for growth := int64(-slightOverhead); growth <= slightOverhead; growth += stride {
		matched := slices.DeleteFunc(slices.Clone(telling), func(size int64) bool { return come.near(size+growth, slack) == 0 })
		matches, growths = matches+float64(len(matched)), growths+1
		if growth >= least && len(matched) > len(best) {
			best, found.growth = matched, growth
		}
	}
	if mayBeLuck(len(best), len(telling), matches/growths) || best.step() > 2*cipherBlock {
		return echo{}
	}
	return found
}

// mayBeLuck reports whether so many hits in so many tries are no surprise, if that many are expected.
func mayBeLuck(hits, tries int, expected float64) bool {
	if float64(hits) <= expected {
		return true
	}
	each := expected / float64(tries)
	logChance := float64(tries-hits) * math.Log1p(-each)
	for i := range hits {
		logChance += math.Log(each * float64(tries-i) / float64(hits-i))
	}
	return logChance > math.Log(fluke)
}

// step returns the greatest common divisor of their differences. Files that are made of whole blocks often have the same size.
func (s sizes) step() (step int64) {
	for _, size := range s {
		for rest := size - s[0]; rest != 0; {
			step, rest = rest, step%rest
		}
	}
	return step
}
