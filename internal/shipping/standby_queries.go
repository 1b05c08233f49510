package shipping

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// From format.V4 on, a standby's call can be a query, which does not fence the primary. Its first byte is the kind, with which no realm name starts.
const (
	queryHandover byte = iota
	queryPriorityBatches
	queryRetiredRealms
	queryHandoverDecision
	queryKindCount
)

const retirementPollInterval = time.Second

// errNoQueries is the result of a query over a link before format.V4, whose other end would take it for the request of a handover.
var errNoQueries = errors.New("the link to the other data centre has a format version before 4")

func isQuery(request []byte) bool { return len(request) > 0 && request[0] < queryKindCount }

// answerQuery runs at the primary.
func (s *Shipper) answerQuery(ctx context.Context, request []byte) ([]byte, error) {
	switch request[0] {
	case queryHandover:
		handover, err := s.store.DescribeHandover(ctx)
		return handover.Append(nil), err
	case queryPriorityBatches:
		batches, err := s.store.ReadPriorityBatches(ctx, string(request[1:]))
		return bincodec.AppendList(nil, batches, bincodec.AppendBytes[[]byte]), err
	case queryHandoverDecision:
		finalPosition, _ := binary.Uvarint(request[1:]) // No realm is fenced at position 0.
		return nil, s.store.CommitHandoverDecision(ctx, api.Position(finalPosition))
	default:
		err := s.awaitCommittedEvents(ctx)
		return bincodec.AppendList(nil, s.store.View().ListRetiredRealms(), bincodec.AppendBytes[string]), err
	}
}

// queryPrimary passes the answer to request to read.
func (s *Shipper) queryPrimary(ctx context.Context, request []byte, read func(*bincodec.Reader)) error {
	if connected, found := s.view.Load().FindConnectedLink(s.policy.Failover.Primary); found && connected.Format < format.V4 {
		return errNoQueries
	}
	response, err := s.callOtherDataCentre(ctx, request, false)
	if err != nil {
		return fmt.Errorf("realm %q has not answered: %w", s.policy.Failover.Primary, err)
	}
	reader := bincodec.NewReader(response)
	read(reader)
	return reader.Finish()
}

// FetchHandover implements store.Primary.
func (s *Shipper) FetchHandover(ctx context.Context) (*machine.Handover, error) {
	var handover machine.Handover
	switch err := s.queryPrimary(ctx, []byte{queryHandover}, func(reader *bincodec.Reader) { handover = machine.ReadHandover(reader) }); {
	case errors.Is(err, errNoQueries):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return &handover, nil
}

// FetchPriorityBatches implements store.Primary.
func (s *Shipper) FetchPriorityBatches(ctx context.Context, key string) (batches [][]byte, err error) {
	err = s.queryPrimary(ctx, append([]byte{queryPriorityBatches}, key...), func(reader *bincodec.Reader) {
		batches = bincodec.ReadList(reader, (*bincodec.Reader).Bytes)
	})
	return batches, err
}

// DecideHandover implements store.Primary.
func (s *Shipper) DecideHandover(ctx context.Context, finalPosition api.Position) error {
	return s.queryPrimary(ctx, binary.AppendUvarint([]byte{queryHandoverDecision}, uint64(finalPosition)), func(*bincodec.Reader) {})
}

// followRetirements lets the leader of a standby copy the retired realms of its primary, which are no events.
func (s *Shipper) followRetirements(ctx context.Context) {
	for notify.Sleep(ctx, retirementPollInterval) == nil {
		if s.store.Consensus().Status().State != api.StateLeader || !s.IsPrimaryLinked() {
			continue
		}
		var realms []string
		err := s.queryPrimary(ctx, []byte{queryRetiredRealms}, func(reader *bincodec.Reader) { realms = machine.ReadRealms(reader) })
		if err == nil {
			err = s.store.AdoptRetirements(ctx, realms)
		}
		if err != nil {
			slog.Debug("cannot copy the retired realms of the primary; retrying", "error", err)
		}
	}
}
