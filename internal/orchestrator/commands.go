package orchestrator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// commandAnswerTimeout bounds the wait for a connected realm to apply a command. After it, the answer has PendingDelivery.
const commandAnswerTimeout = 5 * time.Second

// requireFormatV3 refuses a feature unless the realm of status, and each connected realm for which isAffected is true, has format.V3.
func requireFormatV3(feature string, status api.Status, isAffected func(realm string) bool) error {
	refuse := func(realm string) error {
		return api.Errorf(api.CodeFailedPrecondition, "%s needs format version %d; upgrade every node of realm %q", feature, format.V3, realm)
	}
	if status.FormatVersion < int(format.V3) {
		return refuse(status.Realm)
	}
	for _, link := range status.Links {
		if link.FormatVersion == int(format.V2) && isAffected(link.Realm) {
			return refuse(link.Realm)
		}
	}
	return nil
}

// sendCommand stores a command for a run or worker of owner. If that realm is connected, it also waits for the answer.
func (q *query) sendCommand(owner string, kind model.Kind, command model.Command) error {
	status, err := q.readConfirmedStatus()
	if err != nil {
		return err
	}
	if err := cmp.Or(
		requireFormatV3("a change of another realm's "+string(kind), status, func(realm string) bool { return realm == owner }),
		q.checkOwner(kind, owner),
	); err != nil {
		return err
	}
	sent := model.CommandSent{ID: api.NewID(), Command: command}
	if err := q.appendAfterLast(model.CommandStream(q.config.Realm, owner, kind, command.Name), func(batch *model.Batch, last api.Event) {
		sent.ReplacedIDs = q.listUnansweredCommands(owner, last)
		batch.SendCommand(owner, kind, last.Version, sent)
	}); err != nil {
		return err
	}
	if !slices.ContainsFunc(status.Links, func(link api.LinkStatus) bool { return link.Realm == owner && link.Connected }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(q.ctx, commandAnswerTimeout)
	defer cancel()
	// After an error the command is still stored, and the answer shows it as pending.
	page, _ := q.config.Store.ReadStream(ctx, api.ReadStreamRequest{Stream: model.CommandEndStream(owner, q.config.Realm, sent.ID), Wait: true})
	for _, event := range page.Events {
		if ended, _ := model.Decode[model.CommandEnded](event); ended.Refusal != "" {
			return api.Errorf(api.CodeFailedPrecondition, "%s", ended.Refusal)
		}
	}
	return nil
}

// listUnansweredCommands returns Command.ReplacedIDs for the successor of last, which is the last event of a CommandStream if it has one.
func (q *query) listUnansweredCommands(owner string, last api.Event) []string {
	if last.Type != model.TypeCommandSent {
		return nil
	}
	sent, err := model.Decode[model.CommandSent](last)
	// An answer that cannot be read counts as absent: the owner ignores the ID of a command that has ended.
	if isAnswered, _ := q.reader.Exists(model.CommandEndStream(owner, q.config.Realm, sent.ID)); isAnswered || err != nil {
		return nil
	}
	ids := slices.Concat(sent.ReplacedIDs, []string{sent.ID})
	return ids[max(0, len(ids)-model.MaxReplacedCommands):]
}

// readLastCommand reports whether owner has yet to answer the last command that the local realm has sent for its run or worker name,
// or why it has refused that. Its result must be read before the item, so that an item without a pending command has its effect.
func (q *query) readLastCommand(owner string, kind model.Kind, name string) (isPending bool, refusal string, _ error) {
	if owner == q.config.Realm {
		return false, "", nil
	}
	sent, _, err := model.ReadLatest[model.CommandSent](q.reader, model.CommandStream(q.config.Realm, owner, kind, name), model.TypeCommandSent)
	if sent.ID == "" {
		if model.IsUnreadable(err) {
			err = nil
		}
		return false, "", err
	}
	ended, version, err := model.ReadLatest[model.CommandEnded](q.reader, model.CommandEndStream(owner, q.config.Realm, sent.ID), model.TypeCommandEnded)
	return version == api.NoStream, ended.Refusal, model.IgnoreLost(err)
}
