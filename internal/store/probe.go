package store

import (
	"bufio"
	"context"
	"encoding/binary"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	// probeChannel carries one probeRequest and its probeResponse.
	probeChannel  transport.Channel = "store.probe"
	probeVersion                    = 1
	maxProbeBytes                   = 1024
	probeTimeout                    = 10 * time.Second // Unlike failoverTimeout, it applies where no other peer can answer instead.
)

// probeRequest asks for the mark of a log at position, or at its end if that is lower.
type probeRequest struct {
	logName  string
	position api.Position
}

type probeResponse struct {
	mark event.Mark
	// isConfirmed is true if the node's own log and merge log are known to be committed.
	isConfirmed bool
	// isStaged is true if the node's logs are the remains of an unfinished restore.
	isStaged bool
	// isBootstrapping and isBootstrapped are those of consensus.Status; the former is also true while the node stages a backup.
	isBootstrapping, isBootstrapped bool
	// format is the highest version that both nodes support. The handshake tells it, not the message.
	format format.Version
	// roleEpoch is Machine.RoleEpoch. It is sent from format.V4 on, unless it is 0.
	roleEpoch uint64
}

func (r probeRequest) encode() []byte {
	return binary.AppendUvarint(bincodec.AppendBytes(nil, r.logName), uint64(r.position))
}

func decodeProbeRequest(reader *bincodec.Reader) probeRequest {
	return probeRequest{logName: reader.Text(), position: api.Position(reader.Uvarint())}
}

func (r probeResponse) encode() []byte {
	buffer := bincodec.AppendBool(bincodec.AppendBool(event.AppendMark(nil, r.mark), r.isConfirmed), r.isStaged)
	buffer = bincodec.AppendBool(bincodec.AppendBool(buffer, r.isBootstrapping), r.isBootstrapped)
	if r.roleEpoch > 0 {
		buffer = binary.AppendUvarint(buffer, r.roleEpoch)
	}
	return buffer
}

func decodeProbeResponse(reader *bincodec.Reader) probeResponse {
	response := probeResponse{
		mark: event.ReadMark(reader), isConfirmed: reader.Bool(), isStaged: reader.Bool(),
		isBootstrapping: reader.Bool(), isBootstrapped: reader.Bool(),
	}
	if reader.Len() > 0 {
		response.roleEpoch = reader.Uvarint()
	}
	return response
}

func frameProbeMessage(payload []byte) []byte {
	return bincodec.AppendBytes(nil, bincodec.EncodeEnvelope(probeVersion, payload))
}

func readProbeMessage[T any](input *bufio.Reader, decode func(*bincodec.Reader) T) (message T, err error) {
	frame, err := bincodec.ReadFrame(input, nil, maxProbeBytes)
	if err != nil {
		return message, err
	}
	payload, err := bincodec.DecodeEnvelope(frame, probeVersion)
	if err != nil {
		return message, err
	}
	reader := bincodec.NewReader(payload)
	return decode(reader), reader.Finish()
}

// serveProbe closes the connection without an answer if the log or the mark cannot be read.
func (s *Store) serveProbe(_ context.Context, conn *transport.Conn) {
	_ = conn.SetDeadline(time.Now().Add(probeTimeout))
	request, err := readProbeMessage(bufio.NewReader(conn), decodeProbeRequest)
	if err != nil {
		return
	}
	if response, err := s.answerProbe(request); err == nil {
		if conn.Format >= format.V4 {
			response.roleEpoch = s.machine.RoleEpoch()
		}
		_, _ = conn.Write(frameProbeMessage(response.encode()))
	}
}

func (s *Store) answerProbe(request probeRequest) (probeResponse, error) {
	status := s.consensus.Status()
	response := probeResponse{isConfirmed: status.Confirmed && !status.Damaged, isStaged: s.isStaged(), format: format.Newest}
	response.isBootstrapping, response.isBootstrapped = status.IsBootstrapping || s.isRestoring.Load(), status.Bootstrapped
	log, err := s.machine.FindStoredLog(request.logName)
	if err == nil {
		response.mark, err = log.MarkAt(min(request.position, log.End()))
	}
	return response, err
}

// probePeer waits up to timeout for the connection, and again for the response.
func (s *Store) probePeer(ctx context.Context, peer api.Member, request probeRequest, timeout time.Duration) (probeResponse, error) {
	conn, err := s.dialPeer(ctx, peer, probeChannel, timeout)
	if err != nil {
		return probeResponse{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(timeout))
	if _, err := conn.Write(frameProbeMessage(request.encode())); err != nil {
		return probeResponse{}, err
	}
	response, err := readProbeMessage(bufio.NewReader(conn), decodeProbeResponse)
	response.format = conn.Format
	return response, err
}
