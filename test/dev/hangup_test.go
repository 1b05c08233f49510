package dev_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDevShutsDownWhenItsTerminalCloses(t *testing.T) {
	t.Parallel()
	dev := startDev(t, createDirectory(t), "--sites=0", "--hq-nodes=1", "--workers=0")
	dev.waitForReady()
	dev.SendSignal(syscall.SIGHUP)
	result := dev.WaitForExit()
	require.Zero(t, result.ExitCode, result.Stderr)
}
