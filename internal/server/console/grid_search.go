package console

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// listingLimit is the count of names up to which one listing is cheaper than a search.
	listingLimit = 500
	// A realm's search covers maxRootCount first path elements, and the last maxDatasetsPerRoot datasets of each.
	maxRootCount       = 100
	maxDatasetsPerRoot = 16
	// lastByte follows every byte of UTF-8.
	lastByte = "\xff"
)

// candidates are the partitions from which a grid is arranged.
type candidates struct {
	// wantStates has stateWaiting, stateBlocked or "" for each partition.
	wantStates  map[string]api.PartitionState
	isTruncated bool
}

// findPartitions searches selectedRealm, or else the realms of status. It skips those that the user cannot read, unless that is all of them.
func (c Config) findPartitions(ctx context.Context, status api.Status, selectedRealm, pathPrefix string) (candidates, error) {
	found := candidates{wantStates: map[string]api.PartitionState{}}
	realms := append(model.NewTopology(status).Mirrored, status.Realm)
	if selectedRealm != "" {
		realms = []string{selectedRealm}
	}
	var mutex sync.Mutex
	var denial error
	isReadable := false
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, realm := range realms {
		group.Go(func() error {
			search := partitionSearch{store: c.Store, streamPrefix: model.KindPartition.Stream(realm, "")}
			active, err := c.listActiveWants(ctx, status.Realm, realm, pathPrefix)
			var failed []api.Want
			if err == nil {
				failed, err = c.listFailedWants(ctx, realm, realm+"/"+pathPrefix)
			}
			if err == nil {
				err = search.searchRoots(ctx, pathPrefix)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if api.CodeOf(err) == api.CodePermissionDenied {
				denial = err
				return nil
			}
			isReadable = true
			found.addRealm(realm, &search, active, failed)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return found, err
	}
	if !isReadable {
		return found, denial
	}
	return found, nil
}

// listActiveWants returns the wants for the partitions of owner with pathPrefix. The realm local has those that have not reached owner.
func (c Config) listActiveWants(ctx context.Context, local, owner, pathPrefix string) (wants []api.Want, _ error) {
	for _, realm := range slices.Compact([]string{owner, local}) {
		list, err := c.Builds.ListWants(ctx, api.BuildListRequest{Realm: realm, State: api.StateActive, PartitionPrefix: owner + "/" + pathPrefix, Limit: api.MaxBuildListLimit})
		if err != nil && (realm == owner || api.CodeOf(err) != api.CodePermissionDenied) {
			return nil, err
		}
		wants = append(wants, list.Wants...)
	}
	return wants, nil
}

func (c *candidates) addRealm(realm string, search *partitionSearch, activeWants, failedWants []api.Want) {
	c.isTruncated = c.isTruncated || search.isTruncated
	for _, partitionPath := range search.paths {
		if name := realm + "/" + partitionPath; c.wantStates[name] == "" {
			c.wantStates[name] = ""
		}
	}
	for _, want := range failedWants {
		c.wantStates[want.Partition] = cmp.Or(c.wantStates[want.Partition], stateBlocked)
	}
	for _, want := range activeWants {
		c.wantStates[want.Partition] = stateWaiting
	}
}

// partitionSearch finds the last paths of each dataset of one realm. The store lists names only in ascending
// order, so it descends by one character at a time. Its cost does not grow with the count of older partitions.
type partitionSearch struct {
	store        api.Store
	streamPrefix string
	paths        []string
	isTruncated  bool
}

// listPaths returns up to limit paths that start with prefix, above after and below before.
func (s *partitionSearch) listPaths(ctx context.Context, prefix, after, before string, limit int) (paths []string, _ error) {
	list, err := s.store.ListStreams(ctx, api.ListStreamsRequest{Prefix: s.streamPrefix + prefix, After: s.streamPrefix + after, Limit: limit, Stale: true})
	for _, listed := range list.Streams {
		if partitionPath := strings.TrimPrefix(listed.Stream, s.streamPrefix); partitionPath < before {
			paths = append(paths, partitionPath)
		}
	}
	return paths, err
}

func (s *partitionSearch) searchRoots(ctx context.Context, prefix string) error {
	after := ""
	for range maxRootCount {
		paths, err := s.listPaths(ctx, prefix, after, lastByte, listingLimit)
		if len(paths) < listingLimit {
			s.paths = append(s.paths, paths...)
			return err
		}
		after = paths[listingLimit-1]
		if name, _, isNested := strings.Cut(after, "/"); isNested {
			root := max(name+"/", prefix)
			paths = slices.DeleteFunc(paths, func(listed string) bool { return strings.HasPrefix(listed, root) })
			if err := s.searchDatasets(ctx, root); err != nil {
				return err
			}
			after = root + lastByte
		}
		s.paths = append(s.paths, paths...)
	}
	s.isTruncated = true
	return nil
}

func (s *partitionSearch) searchDatasets(ctx context.Context, root string) error {
	before := lastByte
	for range maxDatasetsPerRoot {
		paths, err := s.findLastPaths(ctx, root, before, maxGridColumns)
		s.paths = append(s.paths, paths...)
		if len(paths) < maxGridColumns {
			return err
		}
		before = paths[0]
		if dataset, _ := path.Split(paths[0]); path.Dir(paths[0]) == path.Dir(paths[len(paths)-1]) {
			before = dataset
		}
	}
	s.isTruncated = true
	return nil
}

// findLastPaths returns, in ascending order, the last count paths that start with prefix and are below before.
func (s *partitionSearch) findLastPaths(ctx context.Context, prefix, before string, count int) ([]string, error) {
	paths, err := s.listPaths(ctx, prefix, "", before, listingLimit)
	if len(paths) < listingLimit {
		return paths[max(len(paths)-count, 0):], err
	}
	var longerPrefixes, last []string
	for next := slices.DeleteFunc(paths, func(listed string) bool { return listed == prefix }); len(next) > 0; {
		longer := prefix + string([]rune(next[0][len(prefix):])[0])
		longerPrefixes = append(longerPrefixes, longer)
		next, err = s.listPaths(ctx, prefix, longer+lastByte, before, 1)
	}
	for index := len(longerPrefixes) - 1; index >= 0 && err == nil && len(last) < count; index-- {
		paths, err = s.findLastPaths(ctx, longerPrefixes[index], before, count-len(last))
		last = append(paths, last...)
	}
	return last, err
}
