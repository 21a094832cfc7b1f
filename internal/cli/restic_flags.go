package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// insteadOf says what takes the place of one of restic's options, if anything does.
func insteadOf(option string) string {
	switch {
	case strings.HasPrefix(option, "keep-"):
		return `sites apply retention rules by themselves, so give them to "meshvault policy set"`
	case option == "r", option == "repo", option == "repository-file", strings.HasPrefix(option, "password-"):
		return "a profile holds the sites and the credentials, so pass --profile or set MESHVAULT_PROFILE"
	case option == "parent", option == "group-by":
		return "a snapshot follows the last one of its host and dataset, so choose with --dataset"
	case option == "prune":
		return `sites reclaim space by themselves, or at once with "meshvault gc"`
	case option == "no-scan", option == "no-lock", option == "retry-lock", option == "compression", option == "read-concurrency":
		return "it is not needed, so leave it out"
	}
	return ""
}

// explainFlagError points to the right option, or else to the list of them.
func explainFlagError(cmd *cobra.Command, err error) error {
	if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok && insteadOf(unknown.GetSpecifiedName()) != "" {
		return fmt.Errorf("%w: %s", err, insteadOf(unknown.GetSpecifiedName()))
	}
	return fmt.Errorf("%w; see %s --help", err, cmd.CommandPath())
}
