package builds

import (
	"flag"
	"slices"
	"strings"
)

// feature is a part of the workload or a kind of fault. Each seed uses a random subset, so that some runs are simple.
type feature string

const (
	featureSites            feature = "sites"
	featureHiddenLineage    feature = "hidden_lineage"
	featureSources          feature = "sources"
	featureRemoteSources    feature = "remote_sources"
	featureOptionalInputs   feature = "optional_inputs"
	featureDiscoveredInputs feature = "discovered_inputs"
	featureTaints           feature = "taints"
	featureFailures         feature = "failures"
	featureCancels          feature = "cancels"
	featureJobChanges       feature = "job_changes"
	featureDefaultVersions  feature = "default_versions"
	featureCuts             feature = "cuts"
	featureFailovers        feature = "failovers"
	// featurePlacedMirrors makes the scheduler of headquarters read its mirrors in the background, as from other nodes.
	featurePlacedMirrors feature = "placed_mirrors"
	featureRetention     feature = "retention"
	featureRestores      feature = "restores"
	featureRetirement    feature = "retirement"
	featureClockErrors   feature = "clock_errors"
	// featureOperations adds requests for all sites and cancels of their runs, and featureCanaries staged definitions and rollbacks. No seed draws them.
	featureOperations feature = "operations"
	featureCanaries   feature = "canaries"
	// featureFinalCut ends the workload with a long cut, and with featureLargeOutputs the outputs of headquarters arrive after their records. No seed draws them.
	featureFinalCut     feature = "final_cut"
	featureLargeOutputs feature = "large_outputs"
)

var featureProbabilities = []struct {
	feature
	probability float64
}{
	{featureSites, 0.85}, {featureHiddenLineage, 0.7}, {featureSources, 0.8}, {featureRemoteSources, 0.4},
	{featureOptionalInputs, 0.5}, {featureDiscoveredInputs, 0.25}, {featureTaints, 0.6}, {featureFailures, 0.5},
	{featureCancels, 0.3}, {featureJobChanges, 0.4}, {featureDefaultVersions, 0.7}, {featureCuts, 0.6},
	{featureFailovers, 0.4}, {featureRetention, 0.15}, {featureRestores, 0.2}, {featureRetirement, 0.15},
	{featureClockErrors, 0.15}, {featurePlacedMirrors, 0.3},
}

var (
	disabledFeatures = flag.String("builds.disable", "", "comma-separated features that no seed uses, to reduce a failure")
	requiredFeatures = flag.String("builds.require", "", "comma-separated features that every seed uses")
)

func (f *fleet) drawFeatures() {
	isListed := func(list string, name feature) bool { return slices.Contains(strings.Split(list, ","), string(name)) }
	for _, candidate := range featureProbabilities {
		isDrawn := f.DrawBool(candidate.probability) || isListed(*requiredFeatures, candidate.feature)
		if isDrawn && !isListed(*disabledFeatures, candidate.feature) {
			f.features = append(f.features, candidate.feature)
		}
	}
}

func (f *fleet) isActive(name feature) bool { return slices.Contains(f.features, name) }
