package store

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// Verify implements api.Maintenance. It needs no majority.
func (s *Store) Verify(ctx context.Context) (api.VerifyReport, error) {
	report := api.VerifyReport{Node: s.config.Node, Problems: []string{}}
	if !s.verifyMutex.TryLock() {
		return report, api.Errorf(api.CodeOverloaded, "node %s is already being verified", s.config.Node)
	}
	defer s.verifyMutex.Unlock()
	if status := s.consensus.Status(); !status.Confirmed || status.Damaged {
		report.Problems = append(report.Problems, "the node is not confirmed by its realm: "+status.Detail)
	}
	if err := s.checkFiles(); err != nil {
		report.Problems = append(report.Problems, err.Error())
	}
	isWALRepaired, err := s.repairWAL(ctx)
	if err != nil {
		report.Problems = append(report.Problems, "WAL: "+err.Error())
	}
	view, repairedBefore := s.machine.View(), s.RepairedRanges()
	logs, _ := view.OpenLogs() // CheckMirrorsCaughtUp reports a mirror that cannot be opened.
	timedOutPeers := map[string]bool{}
	for _, log := range logs {
		logReport, err := s.verifyLog(ctx, view, log, timedOutPeers)
		report.Logs = append(report.Logs, logReport)
		if err != nil {
			report.Problems = append(report.Problems, fmt.Sprintf("log %s: %v", log.Name, err))
		}
	}
	if err := s.retryWhileBlocked(ctx, s.config.ReadTimeout, view.CheckMirrorsCaughtUp); err != nil {
		report.Problems = append(report.Problems, err.Error())
	}
	if err := s.verifyArchive(ctx); err != nil {
		report.Problems = append(report.Problems, "archive: "+err.Error())
	}
	report.RepairedRanges = s.RepairedRanges() - repairedBefore
	if isWALRepaired {
		report.RepairedRanges++
	}
	return report, s.convertError(ctx, ctx.Err())
}

func (s *Store) verifyLog(ctx context.Context, view *machine.View, log machine.Log, timedOutPeers map[string]bool) (api.LogReport, error) {
	// The repair precedes the scrub, which needs intact blocks to rebuild an index.
	err := cmp.Or(log.Events.VerifyChain(ctx), s.repairFromAnySource(ctx, log), s.scrubLog(ctx, log, 0))
	position := log.Committed
	if log.History != nil {
		position, _ = view.ReadablePosition(log.Name)
		err = cmp.Or(err, log.VerifySegmentEnds())
	}
	mark, markErr := log.Events.MarkAt(position)
	result := s.compareWithPeers(ctx, log, position, timedOutPeers)
	if len(result.conflicting) > 0 {
		err = cmp.Or(err, fmt.Errorf("peers have other chain hashes: %v", result.conflicting))
	}
	return api.LogReport{
		Name: log.Name, Position: position, Hash: hex.EncodeToString(mark.Hash[:]),
		AgreeingPeers: append([]string{}, result.agreeing...),
	}, cmp.Or(err, markErr)
}
