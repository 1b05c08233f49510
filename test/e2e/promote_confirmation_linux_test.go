package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// openPseudoTerminal returns a terminal, and the file whose writes are its input.
func openPseudoTerminal(t *testing.T) (terminal, input *os.File) {
	input, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = input.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(input.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(input.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = terminal.Close() })
	return terminal, input
}

func TestConfirmedLosslessPromotionFailsIfTheLinkHasFailedSinceThePrompt(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: standbyShape})
	local.WaitForMirror(fleet.Standby, "hq")
	terminal, input := openPseudoTerminal(t)
	harness.WaitUntil(t, func(context.Context) error {
		command := harness.NewCommand(t.Context(), t, "promote", "--endpoint="+local.Node("standby-1").GRPCAddress)
		command.Stdin = terminal
		pipe, err := command.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		stderr := bufio.NewReader(pipe)
		if prompt, _ := stderr.ReadString('?'); !strings.Contains(prompt, "no event is lost") {
			_ = command.Process.Kill()
			return fmt.Errorf("the prompt has no lossless plan (%w): %s", command.Wait(), prompt)
		}
		local.cutStandbyOff()
		_, err = input.WriteString("y\n")
		require.NoError(t, err)
		refusal, _ := io.ReadAll(stderr)
		require.Error(t, command.Wait())
		require.Contains(t, string(refusal), "a planned switch needs a working link")
		return nil
	})
	require.Equal(t, fleet.Standby, local.FetchStatus("standby-1").Realm)
}
