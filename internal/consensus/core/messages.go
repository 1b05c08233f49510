package core

import (
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

func (c *Core) computeFlags() (flags wire.Flags) {
	setFlag := func(flag wire.Flags, condition bool) {
		if condition {
			flags |= flag
		}
	}
	setFlag(wire.FlagConfirmed, c.recovery.isConfirmed())
	setFlag(wire.FlagContinued, c.recovery.isContinued())
	setFlag(wire.FlagDamaged, c.recovery.isDamaged() || !c.hasRealm())
	setFlag(wire.FlagImpaired, c.recovery.impaired || !c.hasRealm())
	setFlag(wire.FlagDiskFull, c.writer.diskFull)
	setFlag(wire.FlagBacklogged, c.isBacklogged())
	setFlag(wire.FlagDiskStalled, c.writer.measureWriteAge() > campaignWriteCount*c.config.GracePeriod)
	return flags
}

func (c *Core) newHeader() wire.Header {
	header := wire.Header{RealmID: c.state.RealmID, Flags: c.computeFlags(), Version: c.writer.durableVersion, Epochs: c.state.Epochs}
	if c.recovery.phase == phasePersisting {
		// Peers must receive the epoch together with the disk version that has it.
		header.Epochs = header.Epochs.With(c.id, c.recovery.epoch-1)
	}
	return header
}

func (c *Core) sendMessage(receiver *peer, message wire.Message) {
	c.output.Messages = append(c.output.Messages, Envelope{To: receiver.name, Address: receiver.address, Message: message})
}

func (c *Core) sendControl(receiver *peer, control wire.Control) {
	c.sendMessage(receiver, wire.Message{Header: c.newHeader(), Control: &control})
}
