package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// release is set by `make dist`.
var release string

// readRelease returns release, or else the module version that the Go toolchain recorded in the binary.
func readRelease() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release of this binary",
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			result := map[string]string{"version": readRelease(), "go_version": runtime.Version(), "platform": platform}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintln(output, "realmlog", readRelease(), runtime.Version(), platform)
			})
		},
	}
}
