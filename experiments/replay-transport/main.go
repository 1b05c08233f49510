// Command replay-transport compares gRPC with plain HTTP/1.1 for groups of blocks. See journal/bulk-replay.md.
//
//	replay-transport -listen HOST    on each server; it stops after -lifetime
//	replay-transport HOST...         on the client
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const (
	grpcPort, httpPort = ":7601", ":7602"
	groupBytes         = 512 << 10
	windowBytes        = 4 << 20
	concurrency        = 16
)

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	listenHost := flag.String("listen", "", "host to serve on")
	lifetime := flag.Duration("lifetime", time.Minute, "time after which a server exits")
	duration := flag.Duration("duration", 2*time.Second, "time per measurement")
	flag.Parse()
	if *listenHost != "" {
		serveGroups(*listenHost)
		time.Sleep(*lifetime)
		return
	}
	for range 2 {
		for _, hosts := range [][]string{flag.Args()[:1], flag.Args()} {
			for _, connectionCount := range []int{1, 4} {
				measureRate(fmt.Sprintf("%d nodes, gRPC, %d connections each", len(hosts), connectionCount), *duration, dialGRPC(hosts, connectionCount))
			}
			measureRate(fmt.Sprintf("%d nodes, HTTP, %d connections in all", len(hosts), concurrency), *duration, dialHTTP(hosts))
		}
	}
}

func serveGroups(host string) {
	group := make([]byte, groupBytes)
	_, _ = rand.Read(group)
	listener, err := net.Listen("tcp", host+grpcPort)
	requireSuccess(err)
	server := grpc.NewServer(grpc.WriteBufferSize(128<<10), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return stream.SendMsg(wrapperspb.Bytes(group))
	}))
	go func() { requireSuccess(server.Serve(listener)) }()
	go func() {
		requireSuccess(http.ListenAndServe(host+httpPort, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", strconv.Itoa(groupBytes))
			_, _ = writer.Write(group)
		})))
	}()
}

func dialGRPC(hosts []string, connectionCount int) func(worker int) error {
	connections := make([]*grpc.ClientConn, len(hosts)*connectionCount)
	for index := range connections {
		var err error
		connections[index], err = grpc.NewClient("passthrough:///"+hosts[index%len(hosts)]+grpcPort, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes), grpc.WithReadBufferSize(128<<10))
		requireSuccess(err)
	}
	return func(worker int) error {
		return connections[worker%len(connections)].Invoke(context.Background(), "/Replay/FetchGroup", new(wrapperspb.BytesValue), new(wrapperspb.BytesValue))
	}
}

func dialHTTP(hosts []string) func(worker int) error {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: concurrency}}
	return func(worker int) error {
		response, err := client.Get("http://" + hosts[worker%len(hosts)] + httpPort)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, err = io.ReadFull(response.Body, make([]byte, groupBytes))
		return err
	}
}

func readCPUNanoseconds() int64 {
	var usage syscall.Rusage
	requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func measureRate(name string, duration time.Duration, fetchGroup func(worker int) error) {
	var byteCount atomic.Int64
	var workers sync.WaitGroup
	start, startCPU := time.Now(), readCPUNanoseconds()
	for worker := range concurrency {
		workers.Go(func() {
			for time.Since(start) < duration {
				requireSuccess(fetchGroup(worker))
				byteCount.Add(groupBytes)
			}
		})
	}
	workers.Wait()
	total := float64(byteCount.Load())
	fmt.Printf("%s: %.0f MB/s, %.2f ns of client CPU per byte\n", name, total/time.Since(start).Seconds()/1e6, float64(readCPUNanoseconds()-startCPU)/total)
}
