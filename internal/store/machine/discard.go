package machine

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// DecodeAppendCommand returns nil if command is not an append.
func DecodeAppendCommand(command []byte) []api.StreamAppend {
	if !isAppendCommand(command) {
		return nil
	}
	appends, err := event.DecodeAppends(command[1:], nil)
	if err != nil {
		return nil
	}
	return appends
}

// announceDiscard precedes the truncation of log, which has another history after the position keep.
func (m *Machine) announceDiscard(log WritableLog, keep api.Position) error {
	if log == WritableLog(m.own) && m.config.BeforeDiscard != nil {
		return m.config.BeforeDiscard(keep)
	}
	return nil
}
