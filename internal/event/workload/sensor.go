// Package workload generates greenhouse sensor events for the demo, benchmarks and tests.
package workload

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/api"
)

// SensorEventType is the type of the events of NewSensorEvent.
const SensorEventType = "SensorReading"

// NewSensorSelector returns a Zipf distribution over sensorCount sensor indexes.
func NewSensorSelector(random *rand.Rand, sensorCount int) *rand.Zipf {
	return rand.NewZipf(random, 1.1, 1, uint64(sensorCount-1))
}

// FormatSensorName returns the stream name of a sensor, without the realm.
func FormatSensorName(sensorIndex int) string {
	return string(appendPadded([]byte("sensor-"), sensorIndex, 6))
}

// NewEventID returns 128 bits from random, formatted as a UUID.
func NewEventID(random *rand.Rand) string {
	var id uuid.UUID
	binary.LittleEndian.PutUint64(id[:], random.Uint64())
	binary.LittleEndian.PutUint64(id[8:], random.Uint64())
	return id.String()
}

// NewSensorEvent returns a reading with uniformly random measurements. With its
// stream name, binary ID and type it takes about 293 bytes.
func NewSensorEvent(random *rand.Rand, sensorIndex int, measuredAt time.Time) api.NewEvent {
	data := appendPadded(append(make([]byte, 0, 256), `{"sensor":"sensor-`...), sensorIndex, 6)
	data = appendPadded(append(data, `","zone":"zone-`...), sensorIndex%24, 2)
	data = appendPadded(append(data, `","crop":"tomato","firmware":"2.4.`...), sensorIndex%3, 1)
	data = measuredAt.UTC().AppendFormat(append(data, `","measured_at":"`...), "2006-01-02T15:04:05.000Z")
	data = appendDecimal(append(data, `","temperature_c":`...), 15+random.IntN(15), random.IntN(100), 2)
	data = appendDecimal(append(data, `,"humidity_pct":`...), 40+random.IntN(50), random.IntN(10), 1)
	data = appendPadded(append(data, `,"co2_ppm":`...), 400+random.IntN(600), 1)
	data = appendPadded(append(data, `,"light_umol":`...), random.IntN(1500), 1)
	data = appendDecimal(append(data, `,"soil_moisture":`...), 0, random.IntN(1000), 3)
	data = appendPadded(append(data, `,"battery_mv":`...), 3000+random.IntN(600), 1)
	return api.NewEvent{ID: NewEventID(random), Type: SensorEventType, Data: append(data, `,"status":"ok"}`...)}
}

func appendDecimal(buffer []byte, whole, fraction, fractionDigits int) []byte {
	return appendPadded(append(appendPadded(buffer, whole, 1), '.'), fraction, fractionDigits)
}

// appendPadded appends value in decimal with leading zeros up to width digits.
func appendPadded(buffer []byte, value, width int) []byte {
	for limit := 10; width > 1; limit, width = limit*10, width-1 {
		if value < limit {
			buffer = append(buffer, '0')
		}
	}
	return strconv.AppendInt(buffer, int64(value), 10)
}
