package checkpoint

import "time"

// maxIDAge is how long before its commit a UUIDv7 can plausibly have been generated.
// An older one must not widen an interval, or a writer with a wrong clock would be refused.
const maxIDAge = 24 * time.Hour

// idTime is the time of a UUIDv7 in milliseconds since 1970. It is 0 for any other ID.
type idTime uint64

// parseIDTime requires the form of api.CanonicalEventID. Stored checkpoints depend on its results.
func parseIDTime(id string) (milliseconds idTime) {
	if len(id) != 36 || id[8] != '-' || id[13:15] != "-7" || id[18] != '-' || id[23] != '-' {
		return 0
	}
	for offset := range 13 {
		switch digit := id[offset]; {
		case '0' <= digit && digit <= '9':
			milliseconds = milliseconds<<4 | idTime(digit-'0')
		case 'a' <= digit && digit <= 'f':
			milliseconds = milliseconds<<4 | idTime(digit-'a'+10)
		case offset != 8:
			return 0
		}
	}
	return milliseconds
}

// isPlausible reports whether an interval may cover t. Intervals end before endTime, so they cover no ID that is generated later.
func (t idTime) isPlausible(commitTime, endTime time.Time) bool {
	return t > 0 && int64(t) >= commitTime.UnixMilli()-maxIDAge.Milliseconds() && int64(t) < endTime.UnixMilli()
}

// idInterval is inclusive. Its zero value is empty.
type idInterval struct{ oldest, newest idTime }

func (i idInterval) contains(t idTime) bool { return t > 0 && i.oldest <= t && t <= i.newest }

func (i *idInterval) extend(other idInterval) {
	if i.oldest == 0 {
		*i = other
	} else if other.oldest > 0 {
		*i = idInterval{oldest: min(i.oldest, other.oldest), newest: max(i.newest, other.newest)}
	}
}
