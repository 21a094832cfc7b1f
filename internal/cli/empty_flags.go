package cli

import (
	"fmt"

	"github.com/spf13/pflag"
)

// refuseEmpty fails if one of the flags was given an empty value, which would pass for none.
func refuseEmpty(set *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		if set.Changed(name) && set.Lookup(name).Value.String() == "" {
			return errEmpty(name)
		}
	}
	return nil
}

func errEmpty(flag string) error { return fmt.Errorf("--%s is empty; is a variable not set?", flag) }
