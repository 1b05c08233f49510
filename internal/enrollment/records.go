package enrollment

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
)

// The last event of a stream is the whole state of its site or machine.
const (
	siteStreamInfix    = "/$enrollment/site/"
	machineStreamInfix = "/$enrollment/machine/"

	typeSiteChanged     = "SiteEnrollmentChanged"
	typeMachineReported = "MachineReported"
	typeMachineReplaced = "MachineReplaced"
)

func newAppend(stream string, expected api.Version, eventType string, data any) api.StreamAppend {
	// All types of data can be encoded.
	encoded, _ := json.Marshal(data)
	return api.StreamAppend{
		Stream: stream, ExpectedVersion: expected, ExpectedHistory: api.CurrentHistory,
		Events: []api.NewEvent{{ID: api.NewID(), Type: eventType, Data: encoded}},
	}
}

// machineRecord is the data of a machine's events.
type machineRecord struct {
	api.Machine
	// Issuer is the subject of its intermediate. Format version 3 omits it.
	Issuer       certs.Subject `json:"issuer,omitzero"`
	IssuerSerial string        `json:"issuer_serial,omitempty"`
}

func (s *Service) newMachineAppend(eventType string, described machineRecord) api.StreamAppend {
	return newAppend(s.config.Realm+machineStreamInfix+described.Realm+"/"+described.Name, api.AnyVersion, eventType, described)
}

// updateSite commits what change does to the record of realm, together with the appends that it returns. It calls
// change again after a concurrent update. After an error of change, nothing is committed.
func (s *Service) updateSite(ctx context.Context, realm string, change func(*site) ([]api.StreamAppend, error)) error {
	if err := api.ValidateRealm(realm); err != nil {
		return err
	}
	stream := s.config.Realm + siteStreamInfix + realm
	for {
		record, version, err := s.readSite(ctx, stream)
		if err != nil {
			return err
		}
		record.Realm = realm
		unchanged := newAppend(stream, version, typeSiteChanged, record)
		appends, err := change(&record)
		if err != nil {
			return err
		}
		update := newAppend(stream, version, typeSiteChanged, record)
		if bytes.Equal(update.Events[0].Data, unchanged.Events[0].Data) {
			if len(appends) == 0 {
				return nil
			}
			update.Events = nil
		}
		if err := s.config.Log.Commit(ctx, append(appends, update)...); api.CodeOf(err) != api.CodeWrongExpectedVersion {
			return err
		}
	}
}

// readLastEvent returns the version api.NoStream for a stream without events.
func (s *Service) readLastEvent(ctx context.Context, stream string) (api.Event, error) {
	page, err := s.config.Log.ReadStream(ctx, api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1, History: api.CurrentHistory})
	switch {
	case api.CodeOf(err) == api.CodeNotFound:
		return api.Event{Version: api.NoStream}, nil
	case err != nil:
		return api.Event{}, err
	case len(page.Events) == 0:
		return api.Event{}, api.Errorf(api.CodeUnavailable, "the last event of stream %q cannot be read", stream)
	}
	return page.Events[0], nil
}

func (s *Service) readSite(ctx context.Context, stream string) (record site, _ api.Version, _ error) {
	last, err := s.readLastEvent(ctx, stream)
	if err == nil && last.Version != api.NoStream {
		if err = json.Unmarshal(last.Data, &record); err != nil {
			return record, 0, fmt.Errorf("stream %q: %w", stream, err)
		}
		var lossPosition api.Position
		if lossPosition, err = s.config.FindLossPosition(); last.Position <= lossPosition {
			record.Invitations = nil
		}
	}
	return record, last.Version, err
}

// ListMachines implements api.Enrollment.
func (s *Service) ListMachines(ctx context.Context, request api.MachineListRequest) (list api.MachineList, err error) {
	prefix := s.config.Realm + machineStreamInfix
	read := api.ReadLatestRequest{StreamPrefix: prefix, Limit: api.MaxPageEvents}
	if request.Realm != "" {
		if err := api.ValidateRealm(request.Realm); err != nil {
			return list, err
		}
		read.StreamPrefix += request.Realm + "/"
	}
	if request.After != "" {
		read.After = prefix + request.After
	}
	page, err := s.config.Log.ReadLatest(ctx, read)
	if err != nil {
		return list, err
	}
	list.Next = request.After
	for _, latest := range page.Events {
		list.Next = strings.TrimPrefix(latest.Stream, prefix)
		if latest.Type != typeMachineReported {
			continue
		}
		var described machineRecord
		if err := json.Unmarshal(latest.Data, &described); err != nil {
			return api.MachineList{}, fmt.Errorf("stream %q: %w", latest.Stream, err)
		}
		leaf := certs.Leaf{Subject: certs.Subject{Realm: described.Realm, Kind: certs.KindNode, Name: described.Name}, IssueTime: described.Invited}
		issuer := certs.Leaf{Subject: described.Issuer, IssueTime: described.Delegated}
		described.Revoked = s.config.Authority.IsRevoked(leaf.NewUnsigned(described.Serial)) || s.config.Authority.IsRevoked(issuer.NewUnsigned(described.IssuerSerial))
		list.Machines = append(list.Machines, described.Machine)
	}
	if page.End {
		list.Next = ""
	}
	return list, nil
}

// FindRevocationTarget returns the name of the enrolled machine that a revocation selects, or "" for none or a whole site.
// It also returns the latest issue time that the revocation must cover, whatever the clocks were.
func (s *Service) FindRevocationTarget(ctx context.Context, target auth.RevocationTarget) (name string, lastIssueTime time.Time, _ error) {
	record, _, err := s.readSite(ctx, s.config.Realm+siteStreamInfix+target.Realm)
	issueTimes := []time.Time{{}}
	for _, open := range record.Invitations {
		issueTimes = append(issueTimes, open.IssueTime)
	}
	isWholeSite := target.Name == "" && target.Serial == ""
	for request, hasMore := (api.MachineListRequest{Realm: target.Realm}), len(record.Machines) > 0; hasMore && err == nil; {
		var page api.MachineList
		page, err = s.ListMachines(ctx, request)
		for _, listed := range page.Machines {
			if listed.Name == target.Name || target.Name == "" && listed.Serial == target.Serial {
				name = listed.Name
			}
			if isWholeSite || listed.Name == name {
				issueTimes = append(issueTimes, listed.Invited)
			}
		}
		request.After, hasMore = page.Next, page.Next != ""
	}
	if name == "" && !isWholeSite {
		return "", time.Time{}, err
	}
	return name, slices.MaxFunc(issueTimes, time.Time.Compare), err
}

// differsFromRecord keeps a machine that repeats its report from growing the log.
func (s *Service) differsFromRecord(ctx context.Context, described machineRecord) (bool, error) {
	report := s.newMachineAppend(typeMachineReported, described)
	last, err := s.readLastEvent(ctx, report.Stream)
	return !bytes.Equal(last.Data, report.Events[0].Data), err
}
