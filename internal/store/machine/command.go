package machine

import (
	"encoding/binary"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
)

// The first byte of a command is its kind. A changed encoding gets a new kind.
const (
	commandAppend byte = iota + 1
	commandWatermarks
	commandFork
	commandFence
	commandResolveFork
	commandDiskState
	commandAcceptances
	commandPlacedWatermarks
	commandCopysets
	commandRelocation
	commandDraining
	commandDeletionFence
	commandArchived
	commandRelease
	commandUpstreamArchived
	commandRetirement
	commandFloor
	commandClassifiedWatermarks
	commandIdentifiedArchived
	commandMirrorSkip
	commandSkippingAppend
	commandPriority
	commandPromotion
	commandSupersession
	commandRoleChange
	commandHandover
	commandHandoverCancel
	commandHandoverDecision
	commandCancelableFence
)

func isAppendCommand(command []byte) bool {
	return len(command) > 0 && (command[0] == commandAppend || command[0] == commandSkippingAppend)
}

// These are the lowest kinds that require each format version.
const (
	firstV2Command = commandDiskState + 1
	firstV3Command = commandFloor + 1
	firstV4Command = commandRoleChange + 1
)

// CheckCommandFormat refuses command if a member of the realm might be unable to apply it.
func (v *View) CheckCommandFormat(command []byte) error {
	if required := FindCommandFormat(command); v.state.format < required {
		return api.Errorf(api.CodeFailedPrecondition, "the request needs format version %d, but realm %q has version %d; upgrade every node that `realmlog status` lists",
			required, v.machine.realm, v.state.format)
	}
	return nil
}

// CheckAppendFormat is CheckCommandFormat for the command of appends.
func (v *View) CheckAppendFormat(appends []api.StreamAppend) error {
	// A node that has applied nothing does not know the realm's version.
	if v.Position() == 0 && api.HasSkippingPart(appends) {
		return api.Errorf(api.CodeUnavailable, "this node does not have the log of realm %q yet", v.machine.realm)
	}
	return v.CheckCommandFormat([]byte{selectAppendKind(appends)})
}

func selectAppendKind(appends []api.StreamAppend) byte {
	if api.HasSkippingPart(appends) {
		return commandSkippingAppend
	}
	return commandAppend
}

// FindCommandFormat returns the lowest format version whose nodes can apply command.
func FindCommandFormat(command []byte) format.Version {
	switch {
	case command[0] >= firstV4Command:
		return format.V4
	case command[0] >= firstV3Command:
		return format.V3
	case command[0] >= firstV2Command:
		return format.V2
	}
	return format.V1
}

// Proposal is a command with the receiver of its outcome. It implements consensus.Proposal.
type Proposal struct {
	command  []byte
	tag      uint64
	done     event.OutcomeHandler
	priority event.Priority
	caller   event.Caller
}

// NewProposal returns a proposal of command. The Machine calls done after the
// effects of command are readable. Only an append has results.
func NewProposal(command []byte, done api.AppendCallback) *Proposal {
	return &Proposal{command: command, done: event.IgnoreTag(done), priority: event.PriorityControl}
}

// NewAppendProposals returns a proposal for each request, which ValidateAppend must
// have accepted. The count of allocations is independent of the count of requests.
func NewAppendProposals(requests []event.AppendRequest, done event.OutcomeHandler) []core.Proposal {
	byteCount := 0
	for _, request := range requests {
		byteCount += estimateCommandBytes(request.Appends)
	}
	buffer, storage, proposals := make([]byte, 0, byteCount), make([]Proposal, len(requests)), make([]core.Proposal, len(requests))
	for index, request := range requests {
		command := encodeAppendInto(buffer, request.Appends)
		storage[index] = Proposal{command: slices.Clip(command), tag: request.Tag, done: done, priority: request.Priority, caller: request.Caller}
		if event.IsControlAppend(request.Appends) {
			storage[index].priority = event.PriorityControl
		}
		proposals[index], buffer = &storage[index], command[len(command):]
	}
	return proposals
}

// Command implements consensus.Proposal.
func (p *Proposal) Command() []byte { return p.command }

// Priority implements core.RankedProposal.
func (p *Proposal) Priority() event.Priority { return p.priority }

// IsAbandoned implements core.RankedProposal.
func (p *Proposal) IsAbandoned() bool { return p.caller != nil && p.caller.Err() != nil }

// Fail implements consensus.Proposal.
func (p *Proposal) Fail(err error) { p.done(p.tag, nil, err) }

// EncodeAppend returns the command for an append that ValidateAppend has accepted.
func EncodeAppend(appends []api.StreamAppend) []byte {
	return encodeAppendInto(make([]byte, 0, estimateCommandBytes(appends)), appends)
}

func encodeAppendInto(buffer []byte, appends []api.StreamAppend) []byte {
	return event.EncodeAppends(append(buffer, selectAppendKind(appends)), appends)
}

// estimateCommandBytes returns an upper bound of the size of the command for appends.
func estimateCommandBytes(appends []api.StreamAppend) int {
	const framingBytes = 14
	size := framingBytes
	for partIndex := range appends {
		part := &appends[partIndex]
		size += framingBytes + len(part.Stream)
		for index := range part.Events {
			item := &part.Events[index]
			size += framingBytes + len(item.ID) + len(item.Type) + len(item.Data) + len(item.Metadata)
		}
	}
	return size
}

// ValidateAppend is api.ValidateAppend, and also checks that realm owns the
// streams and that no event goes to a system stream.
func ValidateAppend(realm string, appends []api.StreamAppend) error {
	if err := api.ValidateAppend(appends); err != nil {
		return err
	}
	for index := range appends {
		part := &appends[index]
		owner, name := api.SplitStream(part.Stream)
		if owner != realm {
			return api.Errorf(api.CodeUnknownRealm, "stream %q is not owned by realm %q", part.Stream, realm)
		}
		if name[0] == '$' && len(part.Events) > 0 {
			return api.Errorf(api.CodeInvalidArgument, "stream %q is reserved: a name that starts with $ cannot be appended to", part.Stream)
		}
	}
	return nil
}

// EncodeWatermarks returns the command that applies each watermark whose conditions hold.
func EncodeWatermarks(watermarks []Watermark) []byte {
	switch {
	case slices.ContainsFunc(watermarks, func(watermark Watermark) bool { return watermark.unwatchedCount > 0 }):
		return encodeClassifiedWatermarks(watermarks)
	case slices.ContainsFunc(watermarks, func(watermark Watermark) bool { return watermark.Epoch > 0 }):
		return bincodec.AppendList([]byte{commandPlacedWatermarks}, watermarks, appendPlacedWatermark)
	}
	return bincodec.AppendList([]byte{commandWatermarks}, watermarks, appendWatermark)
}

// DecodeWatermarks decodes what EncodeWatermarks returned.
func DecodeWatermarks(command []byte) ([]Watermark, error) {
	reader := bincodec.NewReader(command)
	watermarks := readWatermarks(reader.Byte(), reader)
	return watermarks, reader.Finish()
}

func readWatermarks(kind byte, reader *bincodec.Reader) []Watermark {
	switch kind {
	case commandWatermarks:
		return bincodec.ReadList(reader, readWatermark)
	case commandPlacedWatermarks:
		return bincodec.ReadList(reader, readPlacedWatermark)
	case commandClassifiedWatermarks:
		return bincodec.ReadList(reader, readClassifiedWatermark)
	}
	reader.Fail()
	return nil
}

func appendPlacedWatermark(buffer []byte, watermark Watermark) []byte {
	return appendWatermark(binary.AppendUvarint(buffer, watermark.Epoch), watermark)
}

func appendWatermark(buffer []byte, watermark Watermark) []byte {
	buffer = appendOriginHeader(buffer, watermark.Origin, watermark.Generation)
	buffer = event.AppendMark(event.AppendMark(buffer, watermark.Previous), watermark.Mark)
	if watermark.shared.Position == 0 {
		return bincodec.AppendBool(buffer, false)
	}
	return event.AppendMark(bincodec.AppendBool(buffer, true), watermark.shared)
}

func readPlacedWatermark(reader *bincodec.Reader) Watermark {
	epoch, watermark := reader.Uvarint(), readWatermark(reader)
	watermark.Epoch = epoch
	return watermark
}

func readWatermark(reader *bincodec.Reader) Watermark {
	watermark := Watermark{Origin: reader.Text(), Generation: reader.Uvarint(), Previous: event.ReadMark(reader), Mark: event.ReadMark(reader)}
	if reader.Bool() {
		watermark.shared = event.ReadMark(reader)
	}
	if watermark.shared.Position > watermark.Mark.Position {
		reader.Fail()
	}
	return watermark
}

// EncodeFork returns the command that stops the mirror of origin, which
// conflicts with a source of lineage remote. It has no effect in another generation.
func EncodeFork(origin string, generation uint64, description string, remote Lineage) []byte {
	return remote.Append(bincodec.AppendBytes(appendOriginHeader([]byte{commandFork}, origin, generation), description))
}

func encodeFence(origin Origin, fence Fence) []byte {
	return appendFence(appendOriginHeader([]byte{commandFence}, origin.Realm, origin.Generation), fence)
}

func encodeResolveFork(origin Origin, archive string, base event.Mark) []byte {
	buffer := appendOriginHeader([]byte{commandResolveFork}, origin.Realm, origin.Generation)
	return event.AppendMark(bincodec.AppendBytes(buffer, archive), base)
}

// EncodeDiskState returns the command that records whether the disk of node is nearly full.
func EncodeDiskState(node string, isFull bool) []byte {
	return bincodec.AppendBool(bincodec.AppendBytes([]byte{commandDiskState}, node), isFull)
}

func appendOriginHeader(buffer []byte, origin string, generation uint64) []byte {
	return binary.AppendUvarint(bincodec.AppendBytes(buffer, origin), generation)
}
