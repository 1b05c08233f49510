package mirroring

import (
	"bufio"
	"context"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/transport"
)

// The next link of an origin usually ends at another node. So nodes report their partial blocks, and the next receiver takes the longest.
// The sender checks its hash, so an outdated one costs only a retransmission.

// partialBlockChannel carries an origin, and in return the partial block of the accepting node, which gives that up.
const partialBlockChannel transport.Channel = "shipping.partial"

const (
	// minReportedPartialBytes is the least that is worth a report and a connection.
	minReportedPartialBytes = 4 << 10
	maxPartialBlockBytes    = 2 * api.MaxAppendBytes
	// partialBlockTimeout bounds the delay of a transfer by an unresponsive peer.
	partialBlockTimeout = 500 * time.Millisecond
)

// savedBlock is the start of the block that follows position after. It is never modified.
type savedBlock struct {
	after api.Position
	data  []byte
}

// addToReport accepts a nil block.
func (b *savedBlock) addToReport(report *plan.MirrorReport) {
	if b != nil && len(b.data) >= minReportedPartialBytes && b.after >= report.End {
		report.PartialBytes, report.PartialAfter = uint64(len(b.data)), b.after
	}
}

// savePartialBlock keeps the result of a transfer that has ended at position end.
func (m *Mirror) savePartialBlock(data []byte, end api.Position) {
	if len(data) > 0 {
		m.partialBlock.Store(&savedBlock{after: end, data: data})
		m.markChanged()
	}
}

// takePartialBlock returns the longest start of the block after position end that this node or a peer has.
func (m *Mirror) takePartialBlock(ctx context.Context, end api.Position) (longest []byte) {
	if saved := m.partialBlock.Swap(nil); saved != nil && saved.after == end {
		longest = saved.data
	}
	holder, maxBytes := "", uint64(len(longest))
	for _, report := range m.set.config.LoadView().Reports {
		if mirror := report.FindMirror(m.Origin); mirror != nil && mirror.PartialAfter == end && mirror.PartialBytes > maxBytes && report.Node != m.set.config.Node {
			holder, maxBytes = report.Node, mirror.PartialBytes
		}
	}
	if holder != "" {
		if data, err := m.set.fetchPartialBlock(ctx, holder, m.Origin); err == nil && len(data) > len(longest) {
			longest = data
		}
	}
	return longest
}

func (s *Set) fetchPartialBlock(ctx context.Context, node, origin string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, partialBlockTimeout)
	defer cancel()
	conn, err := s.config.DialPeer(ctx, node, partialBlockChannel)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err := conn.Write(bincodec.AppendBytes(nil, origin)); err != nil {
		return nil, err
	}
	return bincodec.ReadFrame(bufio.NewReader(conn), nil, maxPartialBlockBytes)
}

func (s *Set) servePartialBlock(_ context.Context, conn *transport.Conn) {
	origin, err := bincodec.ReadFrame(bufio.NewReader(conn), nil, api.MaxRealmBytes)
	if err != nil {
		return
	}
	if mirror := s.FindMirror(string(origin)); mirror != nil {
		if saved := mirror.partialBlock.Swap(nil); saved != nil {
			mirror.markChanged()
			_, _ = conn.Write(bincodec.AppendBytes(nil, saved.data))
		}
	}
}
