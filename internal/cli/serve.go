package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/node"
)

func serveCommand(a *app) *cobra.Command {
	var path, dir, level string
	var disks []string
	cmd := &cobra.Command{
		Use:   "serve --config node.toml --data DIR [--disk FOLDER]...",
		Short: "Run one storage node",
		Long: `Run one storage node in the foreground, until SIGINT or SIGTERM.

The same line starts a new node, restarts one, or brings one back on an empty or
old disk. A new site forms once all of its nodes have started. The log goes to
standard error, as JSON lines with --json.

Give one --disk for each spinning disk, and put --data on flash. A folder is made
when the node first hears of it. One that later goes missing is not made again, so
that an unmounted disk is not mistaken for a new one.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var threshold slog.Level
			if err := threshold.UnmarshalText([]byte(level)); err != nil {
				return fmt.Errorf("--log-level is %q, not debug, info, warn or error", level)
			}
			if dir == "" {
				return errors.New("--data is empty; name the node's folder")
			}
			cfg, err := config.LoadNode(path)
			if err != nil {
				return err
			}
			if dir, err = filepath.Abs(dir); err != nil {
				return err
			}
			if cfg.Disks, err = diskFolders(disks); err != nil {
				return err
			}
			defer node.TuneRuntime(cfg)()
			options := &slog.HandlerOptions{Level: threshold}
			var handler slog.Handler = slog.NewTextHandler(a.stderr, options)
			if a.json {
				handler = slog.NewJSONHandler(a.stderr, options)
			}
			return node.Run(cmd.Context(), cfg, dir, slog.New(handler).With("self", cfg.Name))
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the node's node.toml `file`, with its credentials beside it")
	cmd.Flags().StringVar(&dir, "data", "", "the `folder` for the node's state, and without --disk for its shards")
	cmd.Flags().StringArrayVar(&disks, "disk", nil, "a `folder` for shards, on a disk of its own; may be repeated")
	cmd.Flags().StringVar(&level, "log-level", cmp.Or(os.Getenv("MESHVAULT_LOG"), "info"),
		"log from this `level` up: debug, info, warn or error (also $MESHVAULT_LOG)")
	require(cmd, "config", "data")
	return cmd
}

func diskFolders(given []string) (folders []string, err error) {
	for _, path := range given {
		folder, err := filepath.Abs(path)
		switch {
		case err != nil:
			return nil, err
		case path == "":
			return nil, errors.New("--disk is empty; name the disk's folder")
		case slices.Contains(folders, folder):
			return nil, fmt.Errorf("--disk %s is given twice", path)
		}
		folders = append(folders, folder)
	}
	return folders, nil
}
