package machine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/placement"
)

const (
	// maxBatchResponseBytes bounds the results of one batch. A node declines the remaining requests.
	maxBatchResponseBytes = 8 << 20
	// maxBatchConcurrency bounds the goroutines that answer one batch.
	maxBatchConcurrency = 4
)

// holderCall is a segment request that each of nodes can answer.
type holderCall struct {
	nodes   placement.Copyset
	request []byte
	// response is valid if isAnswered.
	response   []byte
	isAnswered bool
	// isUnreachable is true once none of nodes has responded.
	isUnreachable bool
}

// callHolders sends calls, which need format version 3, in one request for each node. Those that
// a node does not answer go to the next of their nodes. So the round trips do not depend on the count of logs.
// The responses have at most maxBytes in total, or before format version 4 one batch per node more. Earlier calls have precedence.
func (v *View) callHolders(calls []holderCall, maxBytes int) {
	for rank := range placement.CopyCount {
		var batches [][]*holderCall
		remainingBytes, pendingCount := maxBytes, 0
		batchIndexes := map[string]int{}
		for index := range calls {
			call := &calls[index]
			remainingBytes -= len(call.response)
			if call.isAnswered || call.isUnreachable || rank >= len(call.nodes) {
				continue
			}
			if _, isFound := batchIndexes[call.nodes[rank]]; !isFound {
				batchIndexes[call.nodes[rank]], batches = len(batches), append(batches, nil)
			}
			batch := &batches[batchIndexes[call.nodes[rank]]]
			*batch, pendingCount = append(*batch, call), pendingCount+1
		}
		if remainingBytes <= 0 {
			return
		}
		v.machine.config.Resources.RunRemoteReads(len(batches), func(index int) {
			v.sendBatch(batches[index], rank, remainingBytes/pendingCount*len(batches[index]))
		})
	}
}

// sendBatch asks the node that has rank in each call. If that node is unresponsive, another one answers the calls that it can.
func (v *View) sendBatch(batch []*holderCall, rank, maxBytes int) {
	request := []byte{requestBatch}
	if v.state.format >= format.V4 {
		request = binary.AppendUvarint([]byte{requestLimitedBatch}, uint64(maxBytes))
	}
	request = bincodec.AppendList(request, batch, func(buffer []byte, call *holderCall) []byte { return bincodec.AppendBytes(buffer, call.request) })
	response, err := v.machine.config.CallPeers(slices.Concat(batch[0].nodes[rank:], batch[0].nodes[:rank]), request)
	if err != nil {
		for _, call := range batch {
			call.isUnreachable = call.nodes.HasSameNodes(batch[0].nodes)
		}
		return
	}
	reader := bincodec.NewReader(response)
	for _, call := range batch {
		call.isAnswered, call.response = reader.Bool(), reader.Bytes()
		call.isAnswered = call.isAnswered && reader.Err() == nil
	}
}

// serveBatch answers requestBatch and requestLimitedBatch. For each request, the response says whether it has succeeded, and has its result.
func (m *Machine) serveBatch(body *bincodec.Reader) (response []byte, _ error) {
	maxBytes := int64(maxBatchResponseBytes)
	if body.Byte() == requestLimitedBatch {
		maxBytes = int64(min(body.Uvarint(), maxBatchResponseBytes))
	}
	calls := bincodec.ReadList(body, func(reader *bincodec.Reader) holderCall { return holderCall{request: reader.Bytes()} })
	if err := body.Finish(); err != nil {
		return nil, fmt.Errorf("batch of segment requests: %w", err)
	}
	var byteCount atomic.Int64
	m.runWorkers(len(calls), maxBatchConcurrency, func(index int) {
		if byteCount.Load() >= maxBytes {
			return
		}
		if result, err := m.serveLogRequest(calls[index].request); err == nil {
			calls[index].response, calls[index].isAnswered = result, true
			byteCount.Add(int64(len(result)))
		}
	})
	const maxFramingBytes = 8
	response = make([]byte, 0, int(min(byteCount.Load(), maxBytes))+maxFramingBytes*(len(calls)+1))
	for _, call := range calls {
		if int64(len(call.response)) > maxBytes {
			call = holderCall{}
		}
		maxBytes -= int64(len(call.response))
		response = bincodec.AppendBytes(bincodec.AppendBool(response, call.isAnswered), call.response)
	}
	return response, nil
}

// runWorkers calls run for each index below count, on up to maxWorkers goroutines. A simulation starts none.
func (m *Machine) runWorkers(count, maxWorkers int, run func(index int)) {
	var startedCount atomic.Int64
	m.config.Resources.RunRemoteReads(min(count, maxWorkers), func(int) {
		for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
			run(index)
		}
	})
}
