package columnar

const hexadecimalDigits = "0123456789abcdef"

// digitValues has 1 more than the value of each of hexadecimalDigits, and 0 for other characters.
var digitValues = func() (values [256]uint8) {
	for index, digit := range hexadecimalDigits {
		values[digit] = uint8(index) + 1
	}
	return values
}()

// measureHexadecimal returns the count of hexadecimal digits at the start of text, or 0 if the first
// maxNumericBytes are decimal. Without that limit, each step in a long decimal text would scan all of its rest.
func measureHexadecimal(text string) (count int) {
	var highest uint8
	for ; count < len(text) && digitValues[text[count]] != 0 && (count < maxNumericBytes || highest > digitValues['9']); count++ {
		highest = max(highest, digitValues[text[count]])
	}
	if highest <= digitValues['9'] {
		return 0
	}
	return count
}

func hasUUIDPrefix(text string) bool {
	if len(text) < uuidBytes || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return false
	}
	digitCount := 0
	for index := range uuidBytes {
		digitCount += convertFlag(digitValues[text[index]] != 0)
	}
	return digitCount == 32
}

// parseHexadecimal returns the number that has count digits from text[offset], or 0 if text is empty.
func parseHexadecimal(text string, offset, count int) (number uint64) {
	for index := offset; index < min(offset+count, len(text)); index++ {
		number = number<<4 | uint64(digitValues[text[index]]-1)
	}
	return number
}

// appendHexadecimal appends the lowest count digits of number.
func appendHexadecimal(buffer []byte, number uint64, count int) []byte {
	for shift := 4 * (count - 1); shift >= 0; shift -= 4 {
		buffer = append(buffer, hexadecimalDigits[number>>shift&15])
	}
	return buffer
}

// codeHexadecimal codes the first digitCount characters of text, and appends them to buffer.
func (c *coder) codeHexadecimal(buffer []byte, text string, digitCount int) []byte {
	for offset := 0; offset < digitCount; offset += 8 {
		count := min(8, digitCount-offset)
		buffer = appendHexadecimal(buffer, c.codeRaw(parseHexadecimal(text, offset, count), 4*count), count)
	}
	return buffer
}

// uuidModel is the distribution of the fields of a UUID that are not random.
type uuidModel struct {
	versions [16]probability
	variants [4]probability
	// ages has the change of the time from a UUIDv7 to its event's commit, and steps the time since the previous UUIDv7.
	ages, steps               integerModel
	ageCost, stepCost         averageCost
	lastAge, lastMilliseconds int64
}

// codeUUID codes the UUID at the start of text, and appends it to buffer.
func (m *model) codeUUID(buffer []byte, model *uuidModel, text string) []byte {
	const timeOrderedVersion = 7
	first48 := parseHexadecimal(text, 0, 8)<<16 | parseHexadecimal(text, 9, 4)
	versionGroup, variantGroup := parseHexadecimal(text, 14, 4), parseHexadecimal(text, 19, 4)
	version := m.codeSymbol(model.versions[:], int(versionGroup>>12))
	variant := m.codeSymbol(model.variants[:], int(variantGroup>>14))
	if version == timeOrderedVersion {
		first48 = uint64(m.codeUUIDTime(model, int64(first48)))
	} else {
		first48 = m.codeRaw(first48, 48)
	}
	buffer = appendHexadecimal(buffer, first48>>16, 8)
	buffer = appendHexadecimal(append(buffer, '-'), first48, 4)
	buffer = appendHexadecimal(append(buffer, '-'), uint64(version)<<12|m.codeRaw(versionGroup, 12), 4)
	buffer = appendHexadecimal(append(buffer, '-'), uint64(variant)<<14|m.codeRaw(variantGroup, 14), 4)
	return appendHexadecimal(append(buffer, '-'), m.codeRaw(parseHexadecimal(text, 24, 12), 48), 12)
}

func (m *model) codeUUIDTime(model *uuidModel, milliseconds int64) int64 {
	commitMilliseconds := m.commitMicros / 1000
	base, differences := commitMilliseconds-model.lastAge, &model.ages
	if model.stepCost < model.ageCost {
		base, differences = model.lastMilliseconds, &model.steps
	}
	milliseconds = base + m.codeSigned(differences, 0, 0, milliseconds-base)
	model.ageCost.add(countBits(milliseconds - commitMilliseconds + model.lastAge))
	model.stepCost.add(countBits(milliseconds - model.lastMilliseconds))
	model.lastAge, model.lastMilliseconds = commitMilliseconds-milliseconds, milliseconds
	return milliseconds
}
