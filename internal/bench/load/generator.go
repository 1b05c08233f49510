package load

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/workload"
)

const (
	maxStreamCount  = 20_000_000
	minPayloadBytes = 8
	// sensorPayloadBytes is the typical size of the data of a sensor event.
	sensorPayloadBytes = 251
)

// Workload describes the generated events.
type Workload struct {
	Seed        uint64 `json:"seed"`
	StreamCount int    `json:"streams"`
	// Skew is the exponent of the Zipf distribution over streams; 0 is uniform.
	Skew float64 `json:"skew"`
	// PayloadBytes is the size of an event's data; 0 is one sensor reading.
	PayloadBytes int `json:"payload_bytes"`
	// Incompressible replaces the readings with random bytes.
	Incompressible bool `json:"incompressible"`
}

// Validate returns an error that names the first invalid field.
func (w Workload) Validate() error {
	isSkewValid := w.Skew == 0 || w.Skew > 1 && w.Skew <= 10
	switch {
	case w.StreamCount < 1 || w.StreamCount > maxStreamCount:
		return fmt.Errorf("--streams %d must be between 1 and %d", w.StreamCount, maxStreamCount)
	case !isSkewValid:
		return fmt.Errorf("--skew %v must be 0, or above 1 and at most 10", w.Skew)
	case w.PayloadBytes != 0 && (w.PayloadBytes < minPayloadBytes || w.PayloadBytes > api.MaxEventBytes):
		return fmt.Errorf("--payload-bytes %d must be 0 or between %d and %d", w.PayloadBytes, minPayloadBytes, api.MaxEventBytes)
	}
	return nil
}

func (w Workload) estimatePayloadBytes() int { return cmp.Or(w.PayloadBytes, sensorPayloadBytes) }

// generator draws streams and events. It is not safe for concurrent use.
type generator struct {
	Workload
	source rand.PCG
	random *rand.Rand
	// zipf is nil for a uniform distribution.
	zipf *rand.Zipf
}

func newGenerator(description Workload, sequence uint64) *generator {
	g := &generator{Workload: description}
	g.selectSequence(sequence)
	g.random = rand.New(&g.source)
	g.zipf = rand.NewZipf(g.random, description.Skew, 1, uint64(description.StreamCount-1))
	return g
}

// selectSequence restarts the generator at one of the independent sequences of its seed.
func (g *generator) selectSequence(sequence uint64) { g.source.Seed(g.Seed, sequence) }

func (g *generator) drawStreamIndex() int {
	if g.zipf == nil {
		return g.random.IntN(g.StreamCount)
	}
	return int(g.zipf.Uint64())
}

// generateEvent returns one JSON reading by default. Data of a given size is
// binary: random bytes, or as many readings as fit, with the last one truncated.
func (g *generator) generateEvent(streamIndex int, measuredAt time.Time) api.NewEvent {
	if g.PayloadBytes == 0 && !g.Incompressible {
		return workload.NewSensorEvent(g.random, streamIndex, measuredAt)
	}
	size := g.estimatePayloadBytes()
	data := make([]byte, 0, size+2*sensorPayloadBytes)
	for len(data) < size {
		if g.Incompressible {
			data = binary.LittleEndian.AppendUint64(data, g.random.Uint64())
		} else {
			data = append(data, workload.NewSensorEvent(g.random, streamIndex, measuredAt).Data...)
		}
	}
	return api.NewEvent{ID: workload.NewEventID(g.random), Type: workload.SensorEventType, Data: data[:size], Binary: true}
}
