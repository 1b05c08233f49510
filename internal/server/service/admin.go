package service

import (
	"cmp"
	"context"
	"net"

	"github.com/kolvana/realmlog/api"
)

const maxMemberNameBytes = 255

// Init implements api.Admin.
func (s *Service) Init(ctx context.Context) error {
	if err := s.config.Shipper.CheckNotServedElsewhere(ctx); err != nil {
		return err
	}
	return classifyWriteError(s.config.Store.Init(ctx))
}

// Adopt implements api.Admin.
func (s *Service) Adopt(ctx context.Context) error {
	return classifyWriteError(s.config.Consensus.Adopt(ctx))
}

// AddMember implements api.Admin.
func (s *Service) AddMember(ctx context.Context, member api.Member) error {
	err := cmp.Or(
		api.ValidateText("name", member.Name, maxMemberNameBytes),
		validateAddress("peer_address", member.PeerAddress),
		validateAddress("grpc_address", member.GRPCAddress),
		validateAddress("http_address", member.HTTPAddress),
	)
	if err != nil {
		return err
	}
	if err := s.config.Store.CheckMemberFormat(ctx, member); err != nil {
		return err
	}
	member.Reachable, member.Serving = false, false
	return classifyWriteError(s.config.Consensus.AddLearner(ctx, member))
}

// RemoveMember implements api.Admin.
func (s *Service) RemoveMember(ctx context.Context, name string) error {
	if err := api.ValidateText("name", name, maxMemberNameBytes); err != nil {
		return err
	}
	return classifyWriteError(s.config.Shipper.RemoveMember(ctx, name))
}

func validateAddress(field, address string) error {
	if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" {
		return api.Errorf(api.CodeInvalidArgument, "%s %.255q must have the form HOST:PORT", field, address)
	}
	return nil
}

// classifyWriteError makes an unclassified error an unknown outcome, never a refusal.
func classifyWriteError(err error) error {
	if err == nil {
		return nil
	}
	return api.AsError(err, api.CodeOutcomeUnknown)
}
