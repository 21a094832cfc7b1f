// Command meshvault is the node, the backup client and the operator's tool.
package main

import (
	"os"

	"github.com/meshvault/meshvault/internal/cli"
)

func main() { os.Exit(cli.Main()) }
