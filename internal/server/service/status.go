package service

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// BriefStatus implements Backend.
func (s *Service) BriefStatus(ctx context.Context) (api.Status, error) {
	return s.ReadStatus(ctx, api.StatusRequest{Brief: true})
}

// Status implements api.Store.
func (s *Service) Status(ctx context.Context) (api.Status, error) {
	return s.ReadStatus(ctx, api.StatusRequest{})
}

// ReadStatus implements api.StatusReader.
func (s *Service) ReadStatus(_ context.Context, request api.StatusRequest) (api.Status, error) {
	if err := request.Validate(); err != nil {
		return api.Status{}, err
	}
	status := s.config.Store.Status()
	status.Release, status.Members = s.config.Release, ensureNonNil(status.Members)
	s.config.Shipper.SetReachability(status.Members)
	if s.config.ListProblems != nil {
		status.Problems = s.config.ListProblems()
	}
	if request.Brief {
		return status, nil
	}
	status.Failover = s.config.Shipper.DescribeFailover()
	mirrors, hasMore := s.config.Shipper.ListMirrors(request)
	if hasMore {
		status.NextAfter = mirrors[len(mirrors)-1].Realm
	}
	isOnPage := func(realm string) bool { return request.SelectsRealm(realm) && (!hasMore || realm <= status.NextAfter) }
	status.Mirrors = ensureNonNil(mirrors)
	status.Links = ensureNonNil(slices.DeleteFunc(s.config.Shipper.Links(), func(link api.LinkStatus) bool { return !isOnPage(link.Realm) }))
	status.Storage.Logs = append(status.Storage.Logs, s.config.Store.ListStoredMirrors(isOnPage)...)
	if request.Health != api.HealthOmitted {
		status.Placement = s.config.Shipper.Placement()
	}
	return status, nil
}

// ensureNonNil makes an empty list encode as [] in JSON.
func ensureNonNil[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}
