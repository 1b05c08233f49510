package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"path/filepath"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kolvana/realmlog/api"
)

const etcdVersionBytes = 4

// etcdCluster stores one key per event: the stream name and the big-endian
// version. The value is the event ID, a space and the data. An append is a
// transaction that requires the previous key to exist and its own key not to,
// so it needs one put and no key for the stream's head.
type etcdCluster struct {
	withoutStreamReads
	isSpread    bool
	connections [nodeCount][]*grpc.ClientConn
	routeIndex  int
	// eventCounts assigns versions to unconditional appends, by stream index.
	eventCounts []atomic.Int64
}

func startEtcd(ctx context.Context, servers *serverGroup, isDurable bool) (*etcdCluster, error) {
	addresses, err := servers.reserveAddresses(2 * nodeCount)
	if err != nil {
		return nil, err
	}
	var members []string
	for index, address := range addresses[nodeCount:] {
		members = append(members, formatServerName(index)+"=http://"+address)
	}
	cluster := &etcdCluster{isSpread: servers.isSpread, eventCounts: make([]atomic.Int64, servers.workload.StreamCount)}
	for index := range nodeCount {
		name, clientURL, peerURL := formatServerName(index), "http://"+addresses[index], "http://"+addresses[nodeCount+index]
		err := servers.startServer(name, servers.etcdExecutable,
			"--name", name, "--data-dir", filepath.Join(servers.directory, name), "--log-level", "error",
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(members, ","),
			"--election-timeout", fmt.Sprint(servers.electionTimeout.Milliseconds()),
			"--heartbeat-interval", fmt.Sprint(servers.electionTimeout.Milliseconds()/10),
			"--quota-backend-bytes", fmt.Sprint(int64(8<<30)), fmt.Sprint("--unsafe-no-fsync=", !isDurable))
		if err != nil {
			return nil, err
		}
		for range servers.connectionCount {
			connection, err := grpc.NewClient("passthrough:///"+addresses[index], grpc.WithNoProxy(),
				grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
			if err != nil {
				return nil, err
			}
			servers.addCleanup(func() { _ = connection.Close() })
			cluster.connections[index] = append(cluster.connections[index], connection)
		}
	}
	cluster.routeIndex, err = retryRequest(ctx, cluster.findLeader)
	return cluster, err
}

func (c *etcdCluster) routeRequests(serverIndex int) { c.routeIndex = serverIndex }

// findLeader requires an answer from every server.
func (c *etcdCluster) findLeader(ctx context.Context) (leaderIndex int, err error) {
	err = errors.New("no etcd member reports itself as leader")
	for index, connections := range c.connections {
		status, statusErr := etcdserverpb.NewMaintenanceClient(connections[0]).Status(ctx, &etcdserverpb.StatusRequest{})
		if statusErr != nil {
			return 0, statusErr
		}
		if status.Leader == status.Header.MemberId {
			leaderIndex, err = index, nil
		}
	}
	return leaderIndex, err
}

// measureStoreBytes defragments each database and counts only its pages in use.
func (c *etcdCluster) measureStoreBytes(ctx context.Context) (int64, error) {
	var byteCount atomic.Int64
	var group errgroup.Group
	for _, connections := range c.connections {
		group.Go(func() error {
			client := etcdserverpb.NewMaintenanceClient(connections[0])
			if _, err := client.Defragment(ctx, &etcdserverpb.DefragmentRequest{}); err != nil {
				return err
			}
			status, err := client.Status(ctx, &etcdserverpb.StatusRequest{})
			byteCount.Add(status.GetDbSizeInUse())
			return err
		})
	}
	err := group.Wait()
	return byteCount.Load(), err
}

func (c *etcdCluster) selectClient(streamIndex int) etcdserverpb.KVClient {
	connections := c.connections[c.routeIndex]
	if c.isSpread {
		connections, streamIndex = c.connections[streamIndex%nodeCount], streamIndex/nodeCount
	}
	return etcdserverpb.NewKVClient(connections[streamIndex%len(connections)])
}

func encodeEtcdKey(stream string, version api.Version) []byte {
	return binary.BigEndian.AppendUint32([]byte(stream), uint32(version))
}

// computeEtcdPosition returns a position that rises in key order.
func computeEtcdPosition(streamIndex int, version api.Version) api.Position {
	return api.Position(streamIndex)<<partitionShift + api.Position(version) + 1
}

func newEtcdPut(key []byte, event api.NewEvent) *etcdserverpb.RequestOp {
	put := &etcdserverpb.PutRequest{Key: key, Value: append([]byte(event.ID+" "), event.Data...)}
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}}
}

// newPutCountCondition holds if key has been put exactly putCount times.
func newPutCountCondition(key []byte, putCount int64) *etcdserverpb.Compare {
	return &etcdserverpb.Compare{Key: key, Target: etcdserverpb.Compare_VERSION, TargetUnion: &etcdserverpb.Compare_Version{Version: putCount}}
}

// Append takes one conditional event, or an unconditional batch of load.Writer.Fill.
func (c *etcdCluster) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	request := appends[0]
	if request.ExpectedVersion == api.AnyVersion {
		return c.appendBatch(ctx, appends)
	}
	streamIndex, err := parseStreamIndex(request.Stream)
	if err != nil {
		return nil, err
	}
	version := request.ExpectedVersion + 1
	key := encodeEtcdKey(request.Stream, version)
	transaction := &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{newPutCountCondition(key, 0)},
		Success: []*etcdserverpb.RequestOp{newEtcdPut(key, request.Events[0])},
		Failure: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: key}}}},
	}
	if version > 0 {
		transaction.Compare = append(transaction.Compare, newPutCountCondition(encodeEtcdKey(request.Stream, version-1), 1))
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	response, err := c.selectClient(streamIndex).Txn(ctx, transaction)
	if err != nil {
		return nil, api.AsError(err, api.CodeOutcomeUnknown)
	}
	if !response.Succeeded {
		stored := response.Responses[0].GetResponseRange().GetKvs()
		if len(stored) != 1 || !bytes.HasPrefix(stored[0].Value, []byte(request.Events[0].ID+" ")) {
			return nil, api.Errorf(api.CodeWrongExpectedVersion, "stream %s is not at version %d", request.Stream, request.ExpectedVersion)
		}
	}
	return []api.AppendResult{newAppendResult(request, version, computeEtcdPosition(streamIndex, version))}, nil
}

func (c *etcdCluster) appendBatch(ctx context.Context, appends []api.StreamAppend) (results []api.AppendResult, err error) {
	var transaction etcdserverpb.TxnRequest
	for _, request := range appends {
		streamIndex, err := parseStreamIndex(request.Stream)
		if err != nil {
			return nil, err
		}
		nextVersion := api.Version(c.eventCounts[streamIndex].Add(int64(len(request.Events))))
		firstVersion := nextVersion - api.Version(len(request.Events))
		for offset, event := range request.Events {
			transaction.Success = append(transaction.Success, newEtcdPut(encodeEtcdKey(request.Stream, firstVersion+api.Version(offset)), event))
		}
		results = append(results, newAppendResult(request, firstVersion, computeEtcdPosition(streamIndex, nextVersion-1)))
	}
	_, err = c.selectClient(0).Txn(ctx, &transaction)
	return results, err
}

// ReadEvents replays in key order, which is ordered within each stream only.
func (c *etcdCluster) ReadEvents(ctx context.Context, _ api.ReadEventsRequest) iter.Seq2[api.Event, error] {
	return newReplay(func(visit func(api.Event) error) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages, err := c.selectClient(0).RangeStream(ctx, &etcdserverpb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
		for err == nil {
			var page *etcdserverpb.RangeStreamResponse
			if page, err = pages.Recv(); err == nil {
				err = visitEtcdPage(page.GetRangeResponse(), visit)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
}

func visitEtcdPage(page *etcdserverpb.RangeResponse, visit func(api.Event) error) error {
	for _, pair := range page.GetKvs() {
		nameLength := len(pair.Key) - etcdVersionBytes
		stream, version := string(pair.Key[:nameLength]), api.Version(binary.BigEndian.Uint32(pair.Key[nameLength:]))
		streamIndex, err := parseStreamIndex(stream)
		if err != nil {
			return err
		}
		id, data, _ := bytes.Cut(pair.Value, []byte(" "))
		event := api.Event{NewEvent: api.NewEvent{ID: string(id), Data: data}, Stream: stream, Version: version, Position: computeEtcdPosition(streamIndex, version)}
		if err := visit(event); err != nil {
			return err
		}
	}
	return nil
}
