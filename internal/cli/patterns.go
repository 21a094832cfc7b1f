package cli

import (
	"io"
	"slices"

	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/host/filter"
)

// patternFlags are restic's four ways to give one list of patterns. They
// keep one order, since a pattern can cancel only those before it.
type patternFlags struct{ values []patternValue }

// patternValue is a pattern, or the name of a file of them.
type patternValue struct {
	text                         string
	isFile, ignoreCase, inConfig bool
}

// patternFlag is one of the four.
type patternFlag struct {
	list               *patternFlags
	isFile, ignoreCase bool
}

func (f patternFlag) Set(text string) error {
	f.list.values = append(f.list.values, patternValue{text, f.isFile, f.ignoreCase, false})
	return nil
}

// Prepend puts a config file's values before all that any of the four has.
func (f patternFlag) Prepend(texts []string) {
	values := make([]patternValue, len(texts))
	for i, text := range texts {
		values[i] = patternValue{text, f.isFile, f.ignoreCase, true}
	}
	f.list.values = slices.Concat(values, f.list.values)
}

func (patternFlag) String() string { return "" }
func (patternFlag) Type() string   { return "stringArray" }

// register adds --NAME, --iNAME, --NAME-file and --iNAME-file.
func (p *patternFlags) register(flags *pflag.FlagSet, name, does string) {
	flags.VarP(patternFlag{list: p}, name, name[:1], does+" this `pattern`")
	flags.Var(patternFlag{list: p, ignoreCase: true}, "i"+name, does+" this `pattern`, in either case")
	flags.Var(patternFlag{list: p, isFile: true}, name+"-file", "read patterns for --"+name+" from this `file`")
	flags.Var(patternFlag{list: p, isFile: true, ignoreCase: true}, "i"+name+"-file", "read patterns for --i"+name+" from this `file`")
}

func (p *patternFlags) addTo(a *app, list *filter.Patterns) error {
	for _, v := range p.values {
		if err := v.addTo(a, list); err != nil {
			return err
		}
	}
	return nil
}

func (v patternValue) addTo(a *app, list *filter.Patterns) error {
	if v.isFile {
		return a.readLists([]string{v.text}, func(r io.Reader) error { return list.AddList(r, v.ignoreCase, a.warn) })
	}
	return list.Add(v.text, v.ignoreCase)
}

func (p *patternFlags) given() bool { return len(p.values) > 0 }
