package client_test

import (
	"testing"

	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueOneOfTwoConsumersOfDifferentNodesThatOverlapForUnderASecondStops(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		knownissue.ExpectFailure(t, f.runOverlappingConsumers(t, "a", "b") != nil,
			"a save through another node within 1 s of a start counts as the late save of a killed predecessor")
	})
}
