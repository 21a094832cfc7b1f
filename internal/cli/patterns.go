package cli

import (
	"io"

	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/host/filter"
)

// patternFlags are restic's four ways to give one list of patterns.
type patternFlags struct {
	// The first of each pair minds case, and the second doesn't.
	patterns, files [2][]string
}

// register adds --NAME, --iNAME, --NAME-file and --iNAME-file.
func (p *patternFlags) register(flags *pflag.FlagSet, name, does string) {
	flags.StringArrayVarP(&p.patterns[0], name, name[:1], nil, does+" this `pattern`")
	flags.StringArrayVar(&p.patterns[1], "i"+name, nil, does+" this `pattern`, in either case")
	flags.StringArrayVar(&p.files[0], name+"-file", nil, "read patterns for --"+name+" from this `file`")
	flags.StringArrayVar(&p.files[1], "i"+name+"-file", nil, "read patterns for --i"+name+" from this `file`")
}

func (p *patternFlags) addTo(a *app, list *filter.Patterns) error {
	for i, ignoreCase := range []bool{false, true} {
		if err := a.readLists(p.files[i], func(r io.Reader) error { return list.AddList(r, ignoreCase, a.warn) }); err != nil {
			return err
		}
		for _, pattern := range p.patterns[i] {
			if err := list.Add(pattern, ignoreCase); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *patternFlags) given() bool {
	return len(p.patterns[0])+len(p.patterns[1])+len(p.files[0])+len(p.files[1]) > 0
}
