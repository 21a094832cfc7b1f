package cli

import (
	"errors"
	"fmt"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// remote finds a URL, or a repository as restic spells one.
var remote = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.-]+://|(s3|sftp|rest|b2|azure|gs|swift|rclone):)`)

// refuseRemoteFolders checks each option whose help calls its value a folder. A command would otherwise make a local folder of that name, and exit 0.
func refuseRemoteFolders(cmd *cobra.Command) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if kind, _ := pflag.UnquoteUsage(flag); kind != "folder" {
			return
		}
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		err = errors.Join(err, refuseRemote(flag.Name, values))
	})
	return err
}

func refuseRemote(option string, folders []string) error {
	for _, folder := range folders {
		if remote.MatchString(folder) {
			return fmt.Errorf("--%s takes a folder on this machine, and %q names another place; for a local folder of that name, put ./ before it", option, folder)
		}
	}
	return nil
}
