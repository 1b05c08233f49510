package priority

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/internal/priority/prioritypb"
)

// ListEncodedBatches returns the Encoded of each batch, oldest first.
func (c Chain) ListEncodedBatches() (encoded [][]byte) {
	for _, batch := range c.batches {
		encoded = append(encoded, batch.Encoded)
	}
	return encoded
}

// RebaseBatches returns a chain with the events of encoded, a result of ListEncodedBatches in another realm, that continues a mirror in generation.
func RebaseBatches(encoded [][]byte, generation uint64) (batches []*Batch, _ error) {
	for _, data := range encoded {
		var message prioritypb.Batch
		if err := proto.Unmarshal(data, &message); err != nil {
			return nil, err
		}
		message.Generation = generation
		if len(batches) > 0 {
			message.Previous = slices.Clone(batches[len(batches)-1].ID[:])
		}
		rebased, err := proto.Marshal(&message)
		if err != nil {
			return nil, err
		}
		batch, err := DecodeBatch(rebased)
		if err != nil {
			return nil, err
		}
		batches = append(batches, batch)
	}
	return batches, nil
}
