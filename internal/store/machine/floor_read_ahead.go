package machine

import (
	"slices"
	"sync"

	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

const maxUplinkResponses = 8

// uplinkResponses keeps the last blocks from the uplink. A transfer asks for a few at a time, and each request costs a slow round trip.
type uplinkResponses struct {
	mutex     sync.Mutex
	responses []uplinkResponse
}

type uplinkResponse struct {
	// floor identifies the log.
	floor  event.Mark
	blocks []byte
}

func (r *uplinkResponses) addResponse(added uplinkResponse) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.responses = append(slices.Delete(r.responses, 0, max(0, len(r.responses)+1-maxUplinkResponses)), added)
}

// findBlocks returns leading whole blocks of positions, or else whether positions directly follows a block of a response.
func (r *uplinkResponses) findBlocks(floor event.Mark, positions eventlog.Range, maxBytes int) (blocks []byte, isSequential bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, response := range r.responses {
		for data := response.blocks; response.floor == floor && len(data) > 0; {
			header, err := eventlog.ParseHeader(data)
			if err != nil || header.Previous.Position >= positions.First || header.End.Position > positions.Last || len(blocks) > 0 && len(blocks)+header.Length > maxBytes {
				break
			}
			if header.End.Position >= positions.First && header.IsSealed {
				blocks, positions.First = append(blocks, data[:header.Length]...), header.End.Position+1
			}
			isSequential, data = isSequential || header.End.Position+1 == positions.First, data[header.Length:]
		}
	}
	return blocks, isSequential
}

func (p upstreamPrefix) ReadBlocks(buffer []byte, positions eventlog.Range, maxBytes int) (_ []byte, err error) {
	blocks, isSequential := p.machine.uplinkResponses.findBlocks(p.floor, positions, maxBytes)
	if blocks == nil && isSequential {
		// Half of the maximum takes 2 s at 2 Mbit/s.
		_, err = p.fetchBlocks(eventlog.Range{First: positions.First, Last: p.floor.Position}, max(maxBytes, eventlog.MaxFetchBytes/2))
		blocks, _ = p.machine.uplinkResponses.findBlocks(p.floor, positions, maxBytes)
	}
	if blocks == nil && err == nil {
		blocks, err = p.fetchBlocks(positions, maxBytes)
	}
	return append(buffer, blocks...), err
}

func (p upstreamPrefix) fetchBlocks(positions eventlog.Range, maxBytes int) ([]byte, error) {
	blocks, err := p.sendRequest(requestBlocks, eventlog.Range{First: positions.First, Last: positions.First}, appendPositions(nil, positions, maxBytes))
	if err == nil {
		p.machine.uplinkResponses.addResponse(uplinkResponse{floor: p.floor, blocks: blocks})
	}
	return blocks, err
}
