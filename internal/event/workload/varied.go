package workload

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/api"
)

var (
	crops     = []string{"tomato", "cherry tomato", "cucumber", "lettuce", "sweet pepper", "basil", "strawberry"}
	statuses  = []string{"ok", "ok", "ok", "ok", "ok", "ok", "calibrating", "low_battery", "weak_signal", "out_of_range"}
	actuators = []string{"irrigation_valve", "roof_vent", "heating_pipe", "shade_screen", "grow_light"}
	reasons   = []string{"schedule", "schedule", "threshold", "forecast", "manual override"}
	symptoms  = []string{"no answer from the probe", "reading outside the plausible range", "checksum mismatch on the bus", "supply voltage dropped", "drift against neighbouring sensors"}
	remedies  = []string{"retrying", "restarting the device", "using the last valid value", "an inspection is needed"}
)

func drawText(random *rand.Rand, choices []string) string { return choices[random.IntN(len(choices))] }

// NewUUID returns a UUID of version 4 or 7 whose random bits come from random.
func NewUUID(random *rand.Rand, version int, createdAt time.Time) string {
	high := random.Uint64()&^0xf000 | uint64(version)<<12
	if version == 7 {
		high = uint64(createdAt.UnixMilli())<<16 | high&0xffff
	}
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], high)
	binary.BigEndian.PutUint64(id[8:], random.Uint64()>>2|1<<63)
	return id.String()
}

// NewVariedEvent returns an event without an ID: mostly a reading whose values drift and have
// noise, and otherwise one of three other types. Some fields and the metadata are optional.
func NewVariedEvent(random *rand.Rand, sensorIndex int, measuredAt time.Time) (event api.NewEvent) {
	data := appendPadded(append(make([]byte, 0, 320), `{"sensor":"sensor-`...), sensorIndex, 6)
	data = appendPadded(append(data, `","zone":"zone-`...), sensorIndex%24, 2)
	data = measuredAt.UTC().AppendFormat(append(data, `","measured_at":"`...), "2006-01-02T15:04:05.000Z")
	switch percentile := random.IntN(100); {
	case percentile < 80:
		event.Type, data = SensorEventType, appendReading(data, random, sensorIndex, measuredAt)
	case percentile < 92:
		data = append(append(data, `","actuator":"`...), drawText(random, actuators)...)
		data = append(append(data, `","reason":"`...), drawText(random, reasons)...)
		data = appendPadded(append(data, `","target":{"percent":`...), 5*random.IntN(21), 1)
		data = append(appendPadded(append(data, `,"duration_s":`...), 30*(1+random.IntN(40)), 1), '}')
		traceID := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Uint64())
		event.Type, event.Metadata = "ActuatorCommanded", append(hex.AppendEncode([]byte(`{"trace_id":"`), traceID), `"}`...)
	case percentile < 97:
		data = strconv.AppendFloat(append(data, `","gain":`...), 1+random.NormFloat64()/50, 'g', -1, 64)
		data = append(data, `,"residuals":[0`...)
		for range random.IntN(6) {
			data = appendRounded(append(data, ','), random.NormFloat64()/10, 1000)
		}
		event.Type, data = "SensorCalibrated", append(data, ']')
	default:
		data = append(append(data, `","message":"`...), drawText(random, symptoms)...)
		data = appendPadded(append(data, " after "...), int(300*random.ExpFloat64()), 1)
		data = append(append(data, " ms; "...), drawText(random, remedies)...)
		event.Type, data = "AlarmRaised", strconv.AppendBool(append(data, `","acknowledged":`...), random.IntN(4) == 0)
	}
	event.Data = append(data, '}')
	return event
}

func appendReading(data []byte, random *rand.Rand, sensorIndex int, measuredAt time.Time) []byte {
	drift := math.Sin(float64(measuredAt.Unix()%86_400)*2*math.Pi/86_400 + float64(sensorIndex))
	data = append(append(data, `","crop":"`...), crops[sensorIndex%len(crops)]...)
	data = append(append(data, `","status":"`...), drawText(random, statuses)...)
	data = appendRounded(append(data, `","temperature_c":`...), 22+6*drift+random.NormFloat64()/4, 100)
	data = appendRounded(append(data, `,"humidity_pct":`...), 65-20*drift+random.NormFloat64(), 10)
	data = appendRounded(append(data, `,"co2_ppm":`...), 700-200*drift+15*random.NormFloat64(), 1)
	data = appendRounded(append(data, `,"light_umol":`...), max(0, 1200*drift+30*random.NormFloat64()), 1)
	if sensorIndex%3 != 0 {
		data = strconv.AppendFloat(append(data, `,"soil_moisture":`...), 0.4+drift/5+random.NormFloat64()/100, 'g', -1, 32)
	}
	if random.IntN(4) == 0 {
		data = appendPadded(append(data, `,"battery_mv":`...), 3000+sensorIndex%600+random.IntN(20), 1)
	}
	return data
}

// appendRounded appends the multiple of 1/divisor that is nearest to value, without trailing zeros.
func appendRounded(buffer []byte, value, divisor float64) []byte {
	return strconv.AppendFloat(buffer, math.Round(value*divisor)/divisor, 'f', -1, 64)
}
