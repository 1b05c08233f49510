package dev_test

import (
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDevShutsDownWhenItsTerminalCloses(t *testing.T) {
	t.Parallel()
	// Under nohup, the command would inherit that SIGHUP is ignored. A handled signal gets its default action in a child.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	dev := startDev(t, createDirectory(t), "--sites=0", "--hq-nodes=1", "--workers=0")
	dev.waitForReady()
	dev.SendSignal(syscall.SIGHUP)
	result := dev.WaitForExit()
	require.Zero(t, result.ExitCode, result.Stderr)
}
