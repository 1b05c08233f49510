package cli

import (
	"fmt"
	"io"
)

func (s realmStatus) writePlacement(output io.Writer) {
	placement := s.Placement
	if placement == nil {
		return
	}
	fmt.Fprintf(output, "\n%d placed segments, %d of them under-replicated (%d events)\n", placement.Segments, placement.UnderReplicatedSegments, placement.UnderReplicatedEvents)
	writeRow(output, "NODE", "PLACED EVENTS", "DRAINING")
	for _, node := range placement.Nodes {
		writeRow(output, node.Name, node.Events, node.Draining)
	}
}
