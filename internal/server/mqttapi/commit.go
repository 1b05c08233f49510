package mqttapi

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

const (
	attemptTimeout = 30 * time.Second
	// maxOutage covers an election. Afterwards the connection ends, so that the client can resend to another node.
	maxOutage     = 10 * time.Second
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

var errUnknownPacketID = packet.Errorf(packet.PacketIDNotFound, "no stored message with this packet identifier awaits its release")

// commitRequests is the committer's step. It ends the connection if it cannot answer all requests in order.
func (c *connection) commitRequests(requests []*request) (isAnswered bool) {
	err := c.answerRequests(requests)
	if err == nil {
		err = c.recordDueWill()
	}
	if err == nil && c.subscriptions.takeDueSave() {
		err = c.saveSession(c.subscriptions.listStates())
	}
	if err != nil && c.userContext.Err() == nil {
		c.disconnect(convertError(err))
	}
	return err == nil
}

func (c *connection) answerRequests(requests []*request) error {
	for len(requests) > 0 {
		count := slices.IndexFunc(requests, func(candidate *request) bool { return candidate.subscribe.Filters != nil || candidate.isWill })
		if count < 0 {
			count = len(requests)
		}
		count = max(count, 1)
		var err error
		first := requests[0]
		if first.isWill {
			c.unrecordedWill.Store(nil)
		}
		if first.subscribe.Filters != nil {
			err = c.changeSubscriptions(first)
		} else if !first.isWill || !c.isWillSuperseded() {
			c.mapMessages(requests[:count])
			err = c.commitMessages(requests[:count])
		}
		if err != nil {
			return err
		}
		requests = requests[count:]
	}
	return nil
}

func (c *connection) mapMessages(requests []*request) {
	var user, clientID string
	if c.subscriptions.hasNoLocal() {
		user, clientID = c.session.user, c.session.clientID
	}
	for _, message := range requests {
		if message.packetType == packet.TypePublish && message.refusal == nil {
			message.stream, message.event, message.refusal = c.server.mapMessage(c.server.Realm, &message.publish)
			message.event.Metadata = encodeMetadata(&message.publish, user, clientID)
		}
	}
}

// commitMessages stores and acknowledges PUBLISH and PUBREL packets with one append.
// If the store refuses that for its content, it bisects requests until it has found the cause.
func (c *connection) commitMessages(requests []*request) error {
	batch := messageBatch{connection: c, pending: c.session.pending}
	for _, added := range requests {
		batch.addRequest(added)
	}
	var err error
	switch {
	case requests[0].isWill:
		err = c.commitSession(batch.appends, batch.pending, c.subscriptions.listStates(), nil)
	case batch.hasChangedPending:
		err = c.commitSession(batch.appends, batch.pending, c.subscriptions.listStates(), c.session.will)
	default:
		err = c.session.appendMessages(c.appendContext, batch.appends)
	}
	switch first := requests[0]; {
	case err == nil:
		c.writePackets(batch.answers)
		return nil
	case !isContentRefusal(err):
		return err
	case len(requests) > 1:
		if err := c.commitMessages(requests[:len(requests)/2]); err != nil {
			return err
		}
		return c.commitMessages(requests[len(requests)/2:])
	case first.packetType == packet.TypePublish && first.refusal == nil:
		first.refusal = convertError(err)
		return c.commitMessages(requests)
	case isSealRefusal(err, c.formatDeadLetterStream()):
		c.sealedDeadLetterStreamCount++
		return c.commitMessages(requests)
	case first.refusal != nil && c.canRefuse(&first.publish) && !first.omitsDeadLetter:
		first.omitsDeadLetter = true
		return c.commitMessages(requests)
	case first.refusal != nil:
		return packet.Errorf(first.refusal.Reason, "%v; the dead letter was refused too: %v", first.refusal, err)
	}
	return err
}

// canRefuse reports whether the acknowledgement of publish has a reason code.
func (c *connection) canRefuse(publish *packet.Publish) bool {
	return publish.QoS > 0 && c.encoder.Version == packet.V5
}

// isSealRefusal reports whether err says that stream is sealed. Once retention has deleted its events, every ID counts as expired.
func isSealRefusal(err error, stream string) bool {
	refusal := api.AsError(err, api.CodeInternal)
	return (refusal.Code == api.CodeStreamSealed || refusal.Code == api.CodeEventIDExpired) && refusal.Stream == stream
}

// saveSession commits subscriptions as those of the session.
func (c *connection) saveSession(subscriptions []subscriptionState) error {
	return c.commitSession(nil, c.session.pending, subscriptions, c.session.will)
}

// commitSession appends messages, and atomically replaces the state of the session.
func (c *connection) commitSession(messages []api.StreamAppend, pending pendingMessages, subscriptions []subscriptionState, will *recordedWill) error {
	state := c.buildDeliveryState(subscriptions)
	err := c.session.commit(c.appendContext, messages, pending, state, will)
	if err == nil {
		c.subscriptions.setSequenceLimit(state.PacketSequenceLimit)
	}
	return err
}

func (c *connection) buildDeliveryState(subscriptions []subscriptionState) deliveryState {
	return deliveryState{Subscriptions: subscriptions, PacketSequenceLimit: c.subscriptions.proposeSequenceLimit()}
}

// formatDeadLetterStream returns the first stream for dead letters that is not known to be sealed.
func (c *connection) formatDeadLetterStream() string {
	stream := c.server.Realm + "/" + deadLetterName
	if c.sealedDeadLetterStreamCount > 0 {
		stream += "-" + strconv.Itoa(c.sealedDeadLetterStreamCount+1)
	}
	return stream
}

// messageBatch is the effect of requests if their append commits.
type messageBatch struct {
	*connection
	appends []api.StreamAppend
	// partIndexes has the index in appends of each stream, once there are several.
	partIndexes map[string]int
	answers     []byte
	// pending is the session's own map until hasChangedPending.
	pending           pendingMessages
	hasChangedPending bool
}

func (b *messageBatch) addRequest(added *request) {
	publish := &added.publish
	if added.packetType == packet.TypePubrel {
		// Some clients release a refused message too, and report the reason code of the PUBCOMP.
		refusal := errUnknownPacketID
		if _, isPending := b.pending[publish.PacketID]; isPending {
			delete(b.editPending(), publish.PacketID)
			refusal = nil
		}
		b.answers = b.encoder.AppendAcknowledgement(b.answers, packet.TypePubcomp, publish.PacketID, refusal)
		return
	}
	answerType := packet.TypePuback
	if publish.QoS == 2 {
		answerType = packet.TypePubrec
	}
	var refusal *packet.Error
	switch {
	case publish.QoS == 2 && b.pending.contains(publish):
	case added.refusal != nil && b.canRefuse(publish):
		refusal = added.refusal
		b.addDeadLetters(added)
	default:
		b.addMessage(added)
	}
	if publish.QoS > 0 {
		b.answers = b.encoder.AppendAcknowledgement(b.answers, answerType, publish.PacketID, refusal)
	}
}

func (b *messageBatch) addMessage(added *request) {
	if added.publish.QoS == 2 {
		b.editPending()[added.publish.PacketID] = computeChecksum(&added.publish)
	}
	if added.refusal == nil {
		b.addEvents(added.stream, added.event)
	} else {
		b.addDeadLetters(added)
	}
}

// addDeadLetters is also for a message whose acknowledgement refuses it, because bridges and many clients drop that.
func (b *messageBatch) addDeadLetters(added *request) {
	if added.omitsDeadLetter {
		return
	}
	stream := b.formatDeadLetterStream()
	b.server.logWarning("an MQTT message cannot be stored in its stream", "client_id", b.session.clientID, "dead_letter_stream", stream, "error", added.refusal)
	b.addEvents(stream, b.buildDeadLetters(added)...)
}

func (b *messageBatch) editPending() pendingMessages {
	if !b.hasChangedPending {
		copied := pendingMessages{}
		maps.Copy(copied, b.pending)
		b.pending = copied
		b.hasChangedPending = true
	}
	return b.pending
}

func (b *messageBatch) addEvents(stream string, events ...api.NewEvent) {
	part := &b.appends[b.findOrAddPart(stream)]
	part.Events = append(part.Events, events...)
}

func (b *messageBatch) findOrAddPart(stream string) int {
	if len(b.appends) > 0 && b.appends[0].Stream == stream {
		return 0
	}
	if index, found := b.partIndexes[stream]; found {
		return index
	}
	index := len(b.appends)
	b.appends = append(b.appends, api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, SkipDuplicates: true})
	if index == 1 {
		b.partIndexes = map[string]int{}
	}
	if index > 0 {
		b.partIndexes[stream] = index
	}
	return index
}

// isContentRefusal reports whether a message would get err again, from any node.
func isContentRefusal(err error) bool {
	switch api.CodeOf(err) {
	case api.CodeInvalidArgument, api.CodeTooLarge, api.CodePermissionDenied, api.CodeEventIDConflict, api.CodeEventIDExpired, api.CodeStreamSealed:
		return true
	default:
		return false
	}
}

// retryDuringOutage calls attempt until it succeeds, is refused for good, or has failed for maxOutage.
func retryDuringOutage(ctx context.Context, attempt func(context.Context) error) error {
	var firstFailure time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		bounded, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(bounded)
		cancel()
		if !api.IsTransient(err) && api.CodeOf(err) != api.CodeOutcomeUnknown && api.CodeOf(err) != api.CodeDiskFull {
			return err
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		}
		if time.Since(firstFailure) > maxOutage || notify.Sleep(ctx, delay) != nil {
			return err
		}
	}
}
