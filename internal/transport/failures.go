package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// connectionLosses end a handshake without implying a wrong certificate or configuration.
var connectionLosses = []error{
	io.EOF, io.ErrUnexpectedEOF, io.ErrClosedPipe, net.ErrClosed, os.ErrDeadlineExceeded,
	context.Canceled, context.DeadlineExceeded, syscall.ECONNRESET, syscall.EPIPE,
}

// warningLimiter bounds the handshake warnings of the process, because a refused node keeps dialing.
var warningLimiter = rate.NewLimiter(rate.Every(10*time.Second), 5)

func logHandshakeFailure(direction, remoteAddress string, err error) {
	level := slog.LevelDebug
	if !slices.ContainsFunc(connectionLosses, func(loss error) bool { return errors.Is(err, loss) }) && warningLimiter.Allow() {
		level = slog.LevelWarn
	}
	slog.Log(context.Background(), level, "handshake with another node failed", "direction", direction, "remote_address", remoteAddress, "error", err)
}
