package mirroring

import (
	"bufio"
	"context"
	"fmt"
	"io"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/transport"
)

// proxyChannel carries the ID of a link of the accepting node, and then one transfer over that link.
const proxyChannel transport.Channel = "shipping.proxy"

const maxLinkIDBytes = 1024

// openLinkTransfer returns a connection for one transfer over the link of source, which another node may carry.
func (s *Set) openLinkTransfer(ctx context.Context, source plan.Source, check func(machine.Lineage) error) (*LineageConn, error) {
	stream, err := s.openLinkStream(ctx, source)
	return &LineageConn{ReadWriteCloser: stream, check: check}, err
}

func (s *Set) openLinkStream(ctx context.Context, source plan.Source) (io.ReadWriteCloser, error) {
	if source.Carrier == "" {
		return s.openLocalStream(source.Link)
	}
	conn, err := s.config.DialPeer(ctx, source.Carrier, proxyChannel)
	if err != nil {
		return nil, err
	}
	// If the write fails, so does the transfer.
	_, _ = conn.Write(bincodec.AppendBytes(nil, source.Link.Encode()))
	return conn, nil
}

// openLocalStream returns a connection for one transfer over the link id of this node.
func (s *Set) openLocalStream(id plan.LinkID) (io.ReadWriteCloser, error) {
	carried := s.config.FindLink(id)
	if carried == nil {
		return nil, fmt.Errorf("the link to realm %q has closed", id.Realm)
	}
	return carried.OpenTransfer()
}

// serveProxy connects the primary of a mirror with a link of this node. Placement so never waits for a link to move.
func (s *Set) serveProxy(_ context.Context, conn *transport.Conn) {
	input := bufio.NewReader(conn)
	frame, err := bincodec.ReadFrame(input, nil, maxLinkIDBytes)
	if err != nil {
		return
	}
	stream, err := s.openLocalStream(plan.DecodeLinkID(frame))
	if err != nil {
		return
	}
	go func() {
		defer stream.Close()
		_, _ = io.Copy(stream, input)
	}()
	_, _ = io.Copy(conn, stream)
}
