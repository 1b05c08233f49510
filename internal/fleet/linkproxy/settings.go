package linkproxy

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

// State says whether a link delivers.
type State string

// Link states.
const (
	StateUp State = "up"
	// StateCut resets existing and new connections.
	StateCut State = "cut"
	// StateBlackhole delivers nothing and reports nothing. Connections that
	// outlast it continue without loss, as TCP does by retransmission.
	StateBlackhole State = "blackhole"
)

// Direction selects the traffic that a blackhole affects.
type Direction string

// Directions, as seen from the end that dials.
const (
	DirectionBoth     Direction = "both"
	DirectionUpload   Direction = "upload"
	DirectionDownload Direction = "download"
)

const (
	defaultQueueMilliseconds = 500
	maxMilliseconds          = 60_000
	minMbitPerSecond         = 0.001
	maxMbitPerSecond         = 1_000_000
)

// Settings are the conditions of a link. The zero value is up, uncapped and without delay.
type Settings struct {
	State     State     `json:"state"`
	Direction Direction `json:"direction"`
	// UploadMbitPerSecond and DownloadMbitPerSecond are shared by all connections; 0 is no cap.
	UploadMbitPerSecond   float64 `json:"upload_mbit_s"`
	DownloadMbitPerSecond float64 `json:"download_mbit_s"`
	RTTMilliseconds       float64 `json:"rtt_ms"`
	// JitterMilliseconds is the largest random addition to a round trip.
	JitterMilliseconds float64 `json:"jitter_ms"`
	// QueueMilliseconds is the capacity of a capped direction's queue, in transmission time; 0 selects 500.
	QueueMilliseconds float64 `json:"queue_ms,omitempty"`
	// MTUBytes stalls a connection that sends more bytes at once, until the
	// setting is removed (a path MTU blackhole); 0 is no limit.
	MTUBytes int `json:"mtu_bytes,omitempty"`
	// Nodes, if not empty, are the only nodes that can use the link. It is cut for the others.
	Nodes []string `json:"nodes,omitempty"`
}

func (s Settings) withDefaults() Settings {
	s.State = cmp.Or(s.State, StateUp)
	s.Direction = cmp.Or(s.Direction, DirectionBoth)
	s.Nodes = slices.Clone(s.Nodes)
	return s
}

// Validate returns an invalid_argument error that names the first invalid field.
func (s Settings) Validate() error {
	s = s.withDefaults()
	if !slices.Contains([]State{StateUp, StateCut, StateBlackhole}, s.State) {
		return api.Errorf(api.CodeInvalidArgument, "state %.40q must be up, cut or blackhole", s.State)
	}
	if !slices.Contains([]Direction{DirectionBoth, DirectionUpload, DirectionDownload}, s.Direction) {
		return api.Errorf(api.CodeInvalidArgument, "direction %.40q must be both, upload or download", s.Direction)
	}
	for _, field := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"upload_mbit_s", s.UploadMbitPerSecond, minMbitPerSecond, maxMbitPerSecond},
		{"download_mbit_s", s.DownloadMbitPerSecond, minMbitPerSecond, maxMbitPerSecond},
		{"rtt_ms", s.RTTMilliseconds, 0, maxMilliseconds},
		{"jitter_ms", s.JitterMilliseconds, 0, maxMilliseconds},
		{"queue_ms", s.QueueMilliseconds, 0, maxMilliseconds},
		{"mtu_bytes", float64(s.MTUBytes), 0, 65_535},
	} {
		isInRange := field.value >= field.minimum && field.value <= field.maximum
		if field.value != 0 && !isInRange {
			return api.Errorf(api.CodeInvalidArgument, "%s %v must be between %v and %.0f", field.name, field.value, field.minimum, field.maximum)
		}
	}
	return nil
}

func (s Settings) isCutFor(node string) bool {
	return s.State == StateCut || len(s.Nodes) > 0 && !slices.Contains(s.Nodes, node)
}

// selectConditions returns the part of s for DirectionUpload or DirectionDownload.
func (s Settings) selectConditions(direction Direction) conditions {
	mbitPerSecond := s.UploadMbitPerSecond
	if direction == DirectionDownload {
		mbitPerSecond = s.DownloadMbitPerSecond
	}
	return conditions{
		isBlackholed:   s.State == StateBlackhole && (s.Direction == DirectionBoth || s.Direction == direction),
		bytesPerSecond: mbitPerSecond * 1e6 / 8,
		delay:          convertMilliseconds(s.RTTMilliseconds / 2),
		jitter:         convertMilliseconds(s.JitterMilliseconds / 2),
		queueCapacity:  convertMilliseconds(cmp.Or(s.QueueMilliseconds, defaultQueueMilliseconds)),
		mtuBytes:       s.MTUBytes,
	}
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
