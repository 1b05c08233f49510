package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"
)

// queueSocket is one end of a net.Pipe until queue is set. It then writes to and reads from queue, without blocking.
type queueSocket struct {
	net.Conn
	queue                    *bytes.Buffer
	maxReadBytes, writeCount int
}

func (s *queueSocket) Write(data []byte) (int, error) {
	if s.queue == nil {
		return s.Conn.Write(data)
	}
	s.writeCount++
	return s.queue.Write(data)
}

func (s *queueSocket) Read(buffer []byte) (int, error) {
	if s.queue == nil {
		return s.Conn.Read(buffer)
	}
	if s.queue.Len() == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return s.queue.Read(buffer[:min(len(buffer), s.maxReadBytes)])
}

type securedPair struct {
	writer, reader             net.Conn
	writerSocket, readerSocket queueSocket
}

func newSecuredPair(t require.TestingT) *securedPair {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	require.NoError(t, err)
	config := &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		InsecureSkipVerify: true, SessionTicketsDisabled: true,
	}
	pair := &securedPair{}
	pair.writerSocket.Conn, pair.readerSocket.Conn = net.Pipe()
	var handshakes errgroup.Group
	startHandshake := func(secured *net.Conn, socket net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn) {
		handshakes.Go(func() (err error) {
			*secured, _, err = secureSocket(context.Background(), socket, func(ctx context.Context, records net.Conn) (net.Conn, Identity, error) {
				conn := wrap(records, config)
				return conn, Identity{}, conn.HandshakeContext(ctx)
			})
			return err
		})
	}
	startHandshake(&pair.writer, &pair.writerSocket, tls.Client)
	startHandshake(&pair.reader, &pair.readerSocket, tls.Server)
	require.NoError(t, handshakes.Wait())
	return pair
}

func (p *securedPair) useQueue(maxReadBytes int) *bytes.Buffer {
	queue := new(bytes.Buffer)
	p.writerSocket.queue, p.readerSocket.queue, p.readerSocket.maxReadBytes = queue, queue, maxReadBytes
	return queue
}

func (p *securedPair) writeRandomBytes(t require.TestingT, byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.Read(data)
	writtenBytes, err := p.writer.Write(data)
	require.NoError(t, err)
	require.Equal(t, byteCount, writtenBytes)
	return data
}

func TestBatchOfRecordsTakesOneSocketWriteAndOneRead(t *testing.T) {
	pair, buffer := newSecuredPair(t), make([]byte, batchBytes)
	pair.useQueue(2 * batchBytes)
	data := pair.writeRandomBytes(t, batchBytes)
	require.Equal(t, 1, pair.writerSocket.writeCount)
	byteCount, err := pair.reader.Read(buffer)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, buffer[:byteCount]))
}

func TestBytesArriveIntactWithAnySizesOfWritesReadsAndPackets(t *testing.T) {
	sizes := rapid.SampledFrom([]int{97, 1500, maxRecordBytes, maxRecordBytes + 1, 50_000, batchBytes, 2*batchBytes + 1})
	rapid.Check(t, func(t *rapid.T) {
		pair := newSecuredPair(t)
		pair.useQueue(sizes.Draw(t, "packet bytes"))
		var expected []byte
		buffer := make([]byte, 3*batchBytes)
		readNext := func(bufferBytes int) {
			byteCount, err := pair.reader.Read(buffer[:bufferBytes])
			if len(expected) == 0 {
				require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			} else {
				require.NoError(t, err)
			}
			require.True(t, bytes.HasPrefix(expected, buffer[:byteCount]))
			expected = expected[byteCount:]
		}
		for range 8 {
			if rapid.Bool().Draw(t, "writes") {
				expected = append(expected, pair.writeRandomBytes(t, sizes.Draw(t, "write bytes"))...)
			}
			readNext(sizes.Draw(t, "buffer bytes"))
		}
		for len(expected) > 0 {
			readNext(len(buffer))
		}
		require.Nil(t, pair.reader.(*batchingConn).socket.readBuffer)
	})
}

func TestLargeReadDoesNotWaitForMoreRecordsAndReportsTheEnd(t *testing.T) {
	pair, buffer := newSecuredPair(t), make([]byte, batchBytes)
	var writing errgroup.Group
	writing.Go(func() error {
		_, err := io.WriteString(pair.writer, "live")
		return err
	})
	byteCount, err := pair.reader.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "live", string(buffer[:byteCount]))
	require.NoError(t, writing.Wait())

	require.NoError(t, pair.writerSocket.Close())
	_, err = pair.reader.Read(buffer)
	require.ErrorIs(t, err, io.EOF)
}

func TestDamagedRecordWithinABatchFailsTheRead(t *testing.T) {
	pair := newSecuredPair(t)
	queue := pair.useQueue(2 * batchBytes)
	pair.writeRandomBytes(t, batchBytes)
	queue.Bytes()[batchBytes/2] ^= 1
	byteCount, err := pair.reader.Read(make([]byte, batchBytes))
	require.ErrorContains(t, err, "bad record MAC")
	require.Less(t, byteCount, batchBytes/2)
}

func TestNoWriteSucceedsAfterAFailedBatch(t *testing.T) {
	pair := newSecuredPair(t)
	require.NoError(t, pair.writer.SetWriteDeadline(time.Unix(1, 0)))
	_, err := pair.writer.Write(make([]byte, batchBytes))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	pair.useQueue(batchBytes)
	_, err = io.WriteString(pair.writer, "later")
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
