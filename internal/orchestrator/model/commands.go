package model

import "github.com/kolvana/realmlog/api"

// A Command changes a run or a worker of another realm. The requester appends it to the outbox and to the
// CommandStream of that item. The owner appends its effect together with a CommandEnded event, so it takes effect once.

// Event types of a Command. TypeCommandSent has a CommandSent, and TypeCommandEnded a CommandEnded.
const (
	TypeCommandSent  = "CommandSent"
	TypeCommandEnded = "CommandEnded"
)

// CommandAction says what a Command does.
type CommandAction string

// Actions of a Command.
const (
	ActionCancelRun    CommandAction = "cancel_run"
	ActionDrainWorker  CommandAction = "drain_worker"
	ActionResumeWorker CommandAction = "resume_worker"
)

// Command needs format version 3 in both realms.
type Command struct {
	Action CommandAction `json:"action"`
	// Name is a run ID or a worker name.
	Name   string `json:"name"`
	Reason string `json:"reason,omitempty"`
	// ReplacedIDs are the last MaxReplacedCommands earlier commands for the item that had no answer. The owner ends them without
	// an effect if it has not seen them, because one that it dropped with format version 2 returns when it reads the outbox again.
	ReplacedIDs []string `json:"replaced_ids,omitempty"`
}

// MaxReplacedCommands bounds Command.ReplacedIDs.
const MaxReplacedCommands = 100

// CommandSent is the requester's record of the Command in the Message with ID.
type CommandSent struct {
	ID string `json:"id"`
	Command
}

// CommandEnded is the owner's record of a Command. Refusal is empty if it has taken effect.
type CommandEnded struct {
	Command
	Refusal string `json:"refusal,omitempty"`
}

// CommandStream returns the stream of the commands that requester has sent for the run or worker name of owner.
func CommandStream(requester, owner string, kind Kind, name string) string {
	return KindCommand.Stream(requester, owner+"/"+string(kind)+"/"+name)
}

// CommandEndStream returns the stream in which owner records the command of requester with id.
func CommandEndStream(owner, requester, id string) string {
	return KindCommand.Stream(owner, ImportedID(requester, id))
}

// SendCommand adds a command for an item of owner, whose CommandStream must have the expected version.
func (b *Batch) SendCommand(owner string, kind Kind, expected api.Version, sent CommandSent) {
	b.Add(CommandStream(b.realm, owner, kind, sent.Name), expected, TypeCommandSent, sent)
	b.SendMessage(owner, Message{ID: sent.ID, Command: &sent.Command})
}
