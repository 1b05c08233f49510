package cli

import (
	"cmp"
	"fmt"
	"io"
)

func (s realmStatus) writeFailover(output io.Writer) {
	failover := s.Failover
	if failover == nil {
		return
	}
	switch {
	case failover.IsFenced:
		fmt.Fprintln(output, "\nALARM: this data centre is fenced and accepts no appends, because its standby takes over")
	case !failover.IsLinked:
		fmt.Fprintln(output, "\nALARM: there is no link to the other data centre")
	}
	if failover.IsStandby {
		fmt.Fprintf(output, "\nstandby, %.1f s and %d events behind\n", failover.LagSeconds, failover.LagEvents)
	}
	for _, lost := range failover.Lost {
		fmt.Fprintf(output, "\nThe current history of %s lacks its former positions %d to %d; read them here with `realmlog replay --realm %s --after %d`\n",
			lost.Realm, lost.First, lost.Last, cmp.Or(lost.Archive, lost.Realm), lost.First-1)
	}
}
