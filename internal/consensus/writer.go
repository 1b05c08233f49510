package consensus

import (
	"context"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

func (n *Node) runWriter(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case record := <-n.writes:
			if err := n.writeRecord(ctx, record); err != nil {
				return err
			}
			n.step(n.core.FinishWrite)
			if n.disk.NeedsMaintenance() {
				notify.Signal(n.maintenanceSignal)
			}
		}
	}
}

func (n *Node) writeRecord(ctx context.Context, record *wire.Record) error {
	for {
		if err := n.disk.Write(record); !isDiskFull(err) {
			return err
		}
		n.step(n.core.ReportDiskFull)
		if err := notify.Sleep(ctx, diskFullRetryInterval); err != nil {
			return err
		}
	}
}
