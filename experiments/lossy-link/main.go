// Command lossy-link measures the goodput of a bulk upload over TCP or QUIC. See journal/lossy-links.md.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

var (
	protocols  = []string{"upload"}
	quicConfig = &quic.Config{InitialStreamReceiveWindow: 8 << 20, InitialConnectionReceiveWindow: 8 << 20}
)

func receiveUploads(address string, warmup, duration time.Duration) {
	var received byteCounter
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{}
	certificate := tls.Certificate{PrivateKey: privateKey, Certificate: [][]byte{requireValue(x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey))}}
	quicListener := requireValue(quic.ListenAddr(address, &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: protocols}, quicConfig))
	go func() {
		conn := requireValue(quicListener.Accept(context.Background()))
		_, _ = io.Copy(&received, requireValue(conn.AcceptStream(context.Background())))
	}()
	listener := requireValue(net.Listen("tcp", address))
	go func() {
		for {
			conn := requireValue(listener.Accept())
			go func() { _, _ = io.Copy(&received, conn) }()
		}
	}()
	for received.Load() == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(warmup)
	received.Store(0)
	time.Sleep(duration)
	fmt.Printf("%.2f Mbit/s\n", float64(received.Load())*8/1e6/duration.Seconds())
}

func sendUpload(address, transport string) {
	var writer io.Writer
	if transport == "quic" {
		conn := requireValue(quic.DialAddr(context.Background(), address, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols}, quicConfig))
		writer = requireValue(conn.OpenStream())
	} else {
		dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(descriptor uintptr) {
				requireValue(0, syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, transport))
			})
		}}
		writer = requireValue(dialer.Dial("tcp", address))
	}
	_, _ = io.Copy(writer, rand.Reader)
}

func main() {
	listen := flag.String("listen", "", "address on which to receive")
	connect := flag.String("connect", "", "address to send to")
	transport := flag.String("transport", "cubic", "quic, or the name of a TCP congestion control")
	connectionCount := flag.Int("connections", 1, "parallel TCP connections")
	warmup := flag.Duration("warmup", 15*time.Second, "time before the measurement")
	duration := flag.Duration("duration", time.Minute, "measured time")
	flag.Parse()
	if *listen != "" {
		receiveUploads(*listen, *warmup, *duration)
		return
	}
	for range *connectionCount {
		go sendUpload(*connect, *transport)
	}
	time.Sleep(*warmup + *duration + 5*time.Second)
}
