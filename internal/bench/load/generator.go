package load

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
)

const (
	maxStreamCount  = 20_000_000
	minPayloadBytes = 8
	// sensorPayloadBytes is the typical size of the data of a sensor event.
	sensorPayloadBytes = 251
)

// Values of Workload.Payload and Workload.IDs.
const (
	PayloadVaried  = "varied"
	PayloadUniform = "uniform"
	IDsUUIDv4      = "uuidv4"
	IDsUUIDv7      = "uuidv7"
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
	// Payload is PayloadUniform for readings of one type and shape. The default is PayloadVaried.
	Payload string `json:"payload,omitempty"`
	// IDs replaces the default event IDs: those of Corpus, 128 random bits for PayloadUniform, or else UUIDv7.
	IDs string `json:"ids,omitempty"`
	// Corpus, unless nil, supplies the events in its order and then repeats. It was read from CorpusName.
	Corpus     *Corpus `json:"-"`
	CorpusName string  `json:"corpus,omitempty"`
	// SpreadsCorpus draws the streams as for generated events, instead of keeping those of Corpus.
	SpreadsCorpus bool `json:"spread,omitempty"`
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
	case w.Payload != "" && w.Payload != PayloadVaried && w.Payload != PayloadUniform:
		return fmt.Errorf("--payload %q must be %s or %s", w.Payload, PayloadVaried, PayloadUniform)
	case w.IDs != "" && w.IDs != IDsUUIDv4 && w.IDs != IDsUUIDv7:
		return fmt.Errorf("--ids %q must be %s or %s", w.IDs, IDsUUIDv4, IDsUUIDv7)
	case w.CorpusName != "" && (w.PayloadBytes != 0 || w.Incompressible || w.Payload != ""):
		return errors.New("--corpus cannot be combined with --payload, --payload-bytes or --incompressible")
	case w.SpreadsCorpus && w.CorpusName == "":
		return errors.New("--spread requires --corpus")
	}
	return nil
}

func (w Workload) estimatePayloadBytes() int {
	if w.Corpus != nil {
		return max(w.Corpus.maxPayloadBytes, sensorPayloadBytes)
	}
	return cmp.Or(w.PayloadBytes, sensorPayloadBytes)
}

func (w Workload) keepsCorpusStreams() bool { return w.Corpus != nil && !w.SpreadsCorpus }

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

// generateEvent returns one JSON event by default. The parameter recorded is nil without a corpus.
func (g *generator) generateEvent(recorded *corpusRow, streamIndex int, measuredAt time.Time) (event api.NewEvent) {
	switch {
	case recorded != nil:
		event = recorded.event
	case g.PayloadBytes != 0 || g.Incompressible:
		event = g.generateBinaryEvent(streamIndex, measuredAt)
	case g.Payload == PayloadUniform:
		event = workload.NewSensorEvent(g.random, streamIndex, measuredAt)
	default:
		event = workload.NewVariedEvent(g.random, streamIndex, measuredAt)
	}
	if g.IDs == IDsUUIDv4 {
		event.ID = workload.NewUUID(g.random, 4, measuredAt)
	} else if g.IDs == IDsUUIDv7 || event.ID == "" {
		event.ID = workload.NewUUID(g.random, 7, measuredAt)
	}
	return event
}

// generateBinaryEvent returns random bytes, or as many readings as fit, with the last one truncated.
func (g *generator) generateBinaryEvent(streamIndex int, measuredAt time.Time) api.NewEvent {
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
