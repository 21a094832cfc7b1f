package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// commandLine is what cobra forgets of the arguments: each flag as it was given, in order.
type commandLine struct {
	flags []givenFlag
	// argsBefore counts, for each flag, the other arguments before it.
	argsBefore []int
	// mixed says that a flag, or "--", comes after another argument.
	mixed bool
}

type givenFlag struct{ name, value string }

var errCommandNeedsDashes = errors.New(`the command to run has options, which could be taken for meshvault's own: ` +
	`put it last, after --, as in "--stdin-from-command -- pg_dump -n public shop"`)

// readCommandLine refuses arguments that would be taken for something else than they
// seem. It comes before cobra, which answers a dump command's -h with help and exit code 0.
func readCommandLine(root *cobra.Command, args []string) (line commandLine, err error) {
	cmd, args, notFound := root.Find(args)
	if notFound != nil {
		return line, nil //nolint:nilerr // cobra reports it
	}
	cmd.InitDefaultHelpFlag()
	set := cmd.Flags()
	set.AddFlagSet(cmd.InheritedFlags())
	values := map[string]string{}
	unparsed := set.ParseAll(args, func(flag *pflag.Flag, value string) error {
		if earlier, repeated := values[flag.Name]; repeated && earlier != value && !takesMany(flag) {
			err = fmt.Errorf("--%s takes one value, but was given both %.100q and %.100q", flag.Name, earlier, value)
		}
		values[flag.Name], line.argsBefore = value, append(line.argsBefore, set.NArg())
		line.flags, line.mixed = append(line.flags, givenFlag{flag.Name, value}), line.mixed || set.NArg() > 0
		return nil
	})
	line.mixed = line.mixed || set.ArgsLenAtDash() > 0 || unparsed != nil && set.NArg() > 0
	if line.mixed && slices.Contains(line.flags, givenFlag{"stdin-from-command", "true"}) {
		err = errCommandNeedsDashes
	}
	return line, err
}

// flagBefore returns the name of the last flag before the argument with this index, or "".
func (line commandLine) flagBefore(arg int) (name string) {
	for i, flag := range line.flags {
		if line.argsBefore[i] <= arg {
			name = flag.name
		}
	}
	return name
}

func takesMany(flag *pflag.Flag) bool {
	_, isList := flag.Value.(pflag.SliceValue)
	return isList || flag.Value.Type() == "stringArray" || flag.Value.Type() == "count" || strings.HasPrefix(flag.Value.Type(), "stringTo")
}
