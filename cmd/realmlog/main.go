// Command realmlog runs a node, a worker or a local fleet, and is the command-line client.
package main

import (
	"os"

	"github.com/kolvana/realmlog/internal/cli"
)

func main() { os.Exit(cli.Main()) }
