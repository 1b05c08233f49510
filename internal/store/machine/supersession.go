package machine

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/history"
)

// The ID of an incarnation tells what has started it. That of a promotion continues with its epoch and
// epochSeparator, except in that of an earlier release, whose epoch is one above that of its parent.
const (
	promotionIDPrefix = history.PromotionIDPrefix
	epochSeparator    = "."
	// RecoveryIDPrefix starts the ID of the incarnation of a recovery.
	RecoveryIDPrefix = "recovery-"
)

// NewPromotionID returns the ID of an incarnation that a promotion starts. The parameter randomID must have no slash.
func NewPromotionID(randomID string) string { return promotionIDPrefix + randomID }

// PlanPromotionID is NewPromotionID with an epoch above that of every history of realm that this standby knows.
func (v *View) PlanPromotionID(realm, randomID string) (string, error) {
	lineage, err := v.Lineage(realm)
	origin, _ := v.Origin(realm)
	epoch := max(lineage.ComputeRank().Epoch, origin.Promotion.Lineage.ComputeRank().Epoch) + 1
	return NewPromotionID(strconv.FormatUint(epoch, 10) + epochSeparator + randomID), err
}

// IsPromotion reports whether the promotion of a standby has started the incarnation.
func (i Incarnation) IsPromotion() bool { return strings.HasPrefix(i.ID, promotionIDPrefix) }

// Supersedes reports whether history id is an ancestor that a later promotion has ended.
func (l Lineage) Supersedes(id api.HistoryID) bool {
	index := slices.IndexFunc(l, func(incarnation Incarnation) bool { return incarnation.HistoryID() == id })
	return index >= 0 && slices.ContainsFunc(l[index+1:], Incarnation.IsPromotion)
}

// ComputeRank returns the rank of the latest history, without FoundedAt.
func (l Lineage) ComputeRank() history.Rank {
	rank := history.Rank{First: l[:min(1, len(l))].HistoryID(), Latest: l.HistoryID(), HistoryCount: len(l)}
	for _, incarnation := range l {
		if suffix, isPromotion := strings.CutPrefix(incarnation.ID, promotionIDPrefix); isPromotion {
			digits, _, _ := strings.Cut(suffix, epochSeparator)
			epoch, _ := strconv.ParseUint(digits, 10, 64) // It is 0 for an ID without an epoch.
			rank.Epoch, rank.Promotion = max(rank.Epoch+1, epoch), incarnation.HistoryID()
		} else if !strings.HasPrefix(incarnation.ID, RecoveryIDPrefix) {
			rank.Base = incarnation.HistoryID()
		}
	}
	return rank
}

// Overrides reports whether the promotions of l end the history of other even if no data centre serves l any more.
// That includes every history that l Supersedes. It excludes those after an init or a restore that l
// lacks, because an operator may have made that when both data centres were lost.
func (l Lineage) Overrides(other history.Rank) bool {
	return l.Contains(other.Base) && l.ComputeRank().Epoch > other.Epoch
}

// Promotion is the latest promotion of an origin that this realm has learned from the origin itself.
type Promotion struct {
	Lineage Lineage
	// Proof is what convinces the superseded data centre. This package does not interpret it.
	Proof []byte
}

// IsNewerThan reports whether p should replace known, which may be zero.
func (p Promotion) IsNewerThan(known Promotion) bool {
	return slices.ContainsFunc(p.Lineage, Incarnation.IsPromotion) && !known.Lineage.Contains(p.Lineage.HistoryID())
}

func (p Promotion) encode() []byte {
	if len(p.Lineage) == 0 {
		return nil
	}
	return p.appendTo(nil)
}

func (p Promotion) appendTo(buffer []byte) []byte {
	return bincodec.AppendBytes(p.Lineage.Append(buffer), p.Proof)
}

func readPromotion(reader *bincodec.Reader) Promotion {
	return Promotion{Lineage: ReadLineage(reader), Proof: []byte(reader.Text())}
}

// EncodePromotion returns the command after which the mirror of origin refuses the histories that promotion supersedes.
func EncodePromotion(origin Origin, promotion Promotion) []byte {
	return promotion.appendTo(appendOriginHeader([]byte{commandPromotion}, origin.Realm, origin.Generation))
}

func (b *batch) applyPromotion(origin string, generation uint64, promotion Promotion) {
	if mirrored, _ := b.editHistory(origin, generation); mirrored != nil && promotion.IsNewerThan(mirrored.Promotion) {
		mirrored.Promotion = promotion
	}
}

// Supersession is the fence of a realm whose standby takes over. Its logs, watermarks and archive no longer change.
type Supersession struct {
	// Successor is the lineage of the other data centre. It is empty from the handover of a planned switch until the promotion is known.
	Successor Lineage
	// IsCancelable is true while the standby needs a decision before it commits its planned switch, which one before format.V4 never does.
	// A cancel excludes that decision, and the reverse, so only one data centre continues the history.
	IsCancelable bool
}

// Supersession returns the fence of the realm, if it has one.
func (v *View) Supersession() (Supersession, bool) {
	if v.state.supersession == nil {
		return Supersession{}, false
	}
	return *v.state.supersession, true
}

// CheckNotSuperseded returns the refusal of every change and every linearizable read in a realm with a Supersession.
func (v *View) CheckNotSuperseded() error { return v.state.checkNotSuperseded(v.machine.realm) }

func (s *state) checkNotSuperseded(realm string) error {
	if s.supersession == nil {
		return nil
	}
	return api.Errorf(api.CodeUnavailable, "this data centre is fenced, because its standby takes over realm %q; send the request to the other data centre", realm)
}

// FindSupersededRange returns the own events that the successor of a fenced realm lacks, if any.
func (v *View) FindSupersededRange() (lost api.LostRange, found bool) {
	supersession, _ := v.Supersession()
	own, err := v.Lineage(v.machine.realm)
	if len(supersession.Successor) == 0 || err != nil {
		return lost, false
	}
	lost = api.LostRange{Realm: v.machine.realm, First: findSharedEnd(own, supersession.Successor) + 1, Last: v.Position()}
	return lost, lost.First <= lost.Last
}

// EncodeSupersession returns the command that fences realm. The proposer must have verified successor, which may be empty.
func EncodeSupersession(realm string, successor Lineage) []byte {
	return successor.Append(bincodec.AppendBytes([]byte{commandSupersession}, realm))
}

// applySupersession ignores a command that was proposed while the nodes served another realm.
func (b *batch) applySupersession(realm string, successor Lineage) {
	if known := b.state.supersession; realm == b.realm && (known == nil || len(known.Successor) == 0) {
		b.state.supersession = &Supersession{Successor: successor}
	}
}

// EncodeCancelableFence is EncodeSupersession without a successor, for a standby that will ask for a decision. It needs format.V4.
func EncodeCancelableFence(realm string) []byte {
	return bincodec.AppendBytes([]byte{commandCancelableFence}, realm)
}

func (b *batch) applyCancelableFence(realm string) {
	if realm == b.realm && b.state.supersession == nil {
		b.state.supersession = &Supersession{IsCancelable: true}
	}
}

// IsHandoverPending reports whether a planned switch has fenced the realm, and no promotion is known.
func (v *View) IsHandoverPending() bool {
	return v.state.supersession != nil && len(v.state.supersession.Successor) == 0
}

// EncodeHandoverCancel returns the command that removes the fence if CheckHandoverCancel succeeds. It needs format.V4.
func EncodeHandoverCancel() []byte { return []byte{commandHandoverCancel} }

// CheckHandoverCancel returns an error if the other data centre may have been promoted.
func (v *View) CheckHandoverCancel() error { return v.state.checkHandoverCancel(v.machine.realm) }

func (s *state) checkHandoverCancel(realm string) error {
	switch known := s.supersession; {
	case known != nil && len(known.Successor) > 0:
		return api.Errorf(api.CodeFailedPrecondition, "the other data centre serves realm %q, so this one stays fenced", realm)
	case known != nil && !known.IsCancelable:
		return api.Errorf(api.CodeFailedPrecondition, "the standby may already serve realm %q, so this data centre stays fenced; repeat `realmlog promote` there, "+
			"or if its disks are lost, back up this data centre and restore it", realm)
	}
	return nil
}

func (b *batch) applyHandoverCancel() error {
	err := b.state.checkHandoverCancel(b.realm)
	if err == nil {
		b.state.supersession = nil
	}
	return err
}

// EncodeHandoverDecision returns the command that clears Supersession.IsCancelable if the realm is fenced at finalPosition. It needs format.V4.
func EncodeHandoverDecision(finalPosition api.Position) []byte {
	return binary.AppendUvarint([]byte{commandHandoverDecision}, uint64(finalPosition))
}

func (b *batch) applyHandoverDecision(finalPosition api.Position) error {
	known := b.state.supersession
	if known == nil || len(known.Successor) > 0 || b.state.ownEnd != finalPosition {
		return api.Errorf(api.CodeFailedPrecondition, "the planned switch of realm %q at position %d has been canceled", b.realm, finalPosition)
	}
	b.state.supersession = &Supersession{}
	return nil
}

// isRefusedWhenSuperseded reports whether a command of kind could add, delete or archive events.
func isRefusedWhenSuperseded(kind byte) bool {
	switch kind {
	case commandAppend, commandSkippingAppend, commandWatermarks, commandPlacedWatermarks, commandClassifiedWatermarks,
		commandFence, commandResolveFork, commandArchived, commandIdentifiedArchived, commandRelease, commandRetirement,
		commandFloor, commandMirrorSkip, commandPriority:
		return true
	}
	return false
}

func (s *Supersession) encode() []byte {
	if s == nil {
		return nil
	}
	return s.Successor.Append(bincodec.AppendBool(nil, !s.IsCancelable))
}

func readSupersession(reader *bincodec.Reader) *Supersession {
	return &Supersession{IsCancelable: !reader.Bool(), Successor: ReadLineage(reader)}
}
