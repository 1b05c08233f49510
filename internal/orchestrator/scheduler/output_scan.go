package scheduler

import (
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// A promotion can keep the record of an output that the standby had yet to fetch. One pass over the partitions taints each such output.
// A restore gets no pass: it keeps no chunks, so that would rebuild every large output, and all that was built from one.

const (
	// maxRoundScannedOutputs bounds the partitions that one call of scanInheritedOutputs evaluates.
	maxRoundScannedOutputs = 128
	// outputScanName names the stream whose events each end a pass.
	outputScanName     = "outputs"
	typeOutputsChecked = "OutputsChecked"
)

var outputScanKey = model.Key{Kind: model.KindScheduler, Name: outputScanName}

// outputScan is the progress of the pass in this epoch.
type outputScan struct {
	lastStream            string
	isStarted, isComplete bool
}

// isOutputScanDue reports whether a promotion has started the latest history, and no pass has ended since.
func (s *wantScheduler) isOutputScanDue() (bool, error) {
	reader := s.environment.Reader
	start, _, err := reader.ReadEvent(model.HistoryStream(s.state.Realm), api.StreamEnd)
	if !strings.HasPrefix(start.ID, history.PromotionIDPrefix) {
		return false, model.IgnoreDeleted(err)
	}
	checked, _, err := reader.ReadEvent(model.KindScheduler.Stream(s.state.Realm, outputScanName), api.StreamEnd)
	return checked.Position < start.Position, model.IgnoreDeleted(err)
}

// scanInheritedOutputs continues the pass. It repeats a page until each of its outputs is stored or tainted.
func (s *wantScheduler) scanInheritedOutputs() error {
	scan := &s.outputScan
	if s.environment.CheckOutput == nil || scan.isComplete {
		return nil
	}
	if !scan.isStarted {
		isDue, err := s.isOutputScanDue()
		if err != nil {
			return err
		}
		if scan.isStarted, scan.isComplete = true, !isDue; !isDue {
			return nil
		}
	}
	prefix := model.KindPartition.Stream(s.state.Realm, "")
	list, err := s.environment.ListStreams(api.ListStreamsRequest{Prefix: prefix, After: scan.lastStream, Limit: maxRoundScannedOutputs, Stale: true})
	if err != nil {
		return err
	}
	var lostPaths []string
	isPageChecked := true
	for _, listed := range list.Streams {
		path := strings.TrimPrefix(listed.Stream, prefix)
		state, err := s.checkCurrentOutput(s.state.Realm + "/" + path)
		if err != nil {
			return err
		}
		isPageChecked = isPageChecked && state == OutputStored
		if state == OutputLost && len(lostPaths) < maxRebuildsPerTaint {
			lostPaths = append(lostPaths, path)
		}
	}
	switch {
	case len(lostPaths) > 0 && s.countOpen(model.KindTaint) < model.MaxOpenTaints/4:
		s.createLostOutputTaint(lostPaths)
	case !isPageChecked:
	case list.End:
		decision := s.newDecision(outputScanKey)
		decision.Add(model.KindScheduler.Stream(s.state.Realm, outputScanName), api.AnyVersion, typeOutputsChecked, struct{}{})
		decision.onCommit = func() { scan.isComplete = true }
		s.addUnlessEmpty(decision)
	case len(list.Streams) > 0:
		scan.lastStream = list.Streams[len(list.Streams)-1].Stream
	}
	return nil
}

// checkCurrentOutput is checkOutput for the usable instance of the partition name. Without one, or with a run that replaces it, nothing is lost.
func (s *wantScheduler) checkCurrentOutput(name string) (OutputState, error) {
	status, err := s.lineage.EvaluatePartition(name)
	state := OutputStored
	if err == nil && status.Head.Position > s.state.Position {
		state = OutputUnverified
	} else if err == nil && status.IsUsable() && status.Head.State != api.PartitionBuilding {
		state, err = s.checkOutput(name, status.Instance, 0)
	}
	if model.IsDeleted(err) || model.IsUnreadable(err) {
		return OutputStored, nil
	}
	return state, err
}
