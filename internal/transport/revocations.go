package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
)

// maxRevocationBytes holds about 300,000 entries.
const maxRevocationBytes = 16 << 20

// exchangeRevocations follows the hellos if both have a digest and the two differ. Each end then merges the other's lists.
func (e *Endpoint) exchangeRevocations(stream net.Conn, request, reply hello, isClient bool) error {
	if e.Security == nil || request.Revocations == reply.Revocations || request.Revocations == "" || reply.Revocations == "" {
		return nil
	}
	// The ends take turns, because two large writes would block each other.
	steps := []func(net.Conn) error{e.sendRevocations, e.receiveRevocations}
	if isClient {
		steps[0], steps[1] = steps[1], steps[0]
	}
	if err := steps[0](stream); err != nil {
		return err
	}
	return steps[1](stream)
}

func (e *Endpoint) sendRevocations(stream net.Conn) error {
	lists := e.Security.EncodeRevocations()
	_, err := stream.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(lists))), lists...))
	return err
}

func (e *Endpoint) receiveRevocations(stream net.Conn) error {
	var length uint32
	if err := binary.Read(stream, binary.BigEndian, &length); err != nil {
		return err
	}
	if length > maxRevocationBytes {
		return fmt.Errorf("the revocation list of the other end has %d bytes; the limit is %d", length, maxRevocationBytes)
	}
	lists := make([]byte, length)
	if _, err := io.ReadFull(stream, lists); err != nil {
		return err
	}
	return e.Security.MergeRevocations(lists)
}
