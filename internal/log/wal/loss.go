package wal

import "slices"

// Loss is the evidence that Open found for synced records after the last visited one.
// A crash or a torn write leaves none.
type Loss struct {
	// HasDamagedTail means that what follows the last valid record is damaged.
	HasDamagedTail bool
	// Summary is set if the summary of the last record written has survived that damage.
	Summary []byte
	// IsOutdated means that the progress file is ahead of the log, missing or overwritten.
	IsOutdated bool
	// IsTouched means that another program has restored the timestamps of the last file, or changed its owner, mode or links.
	IsTouched bool
}

// IsPossible reports whether the log may lack synced records.
func (l Loss) IsPossible() bool { return l.HasDamagedTail || l.IsOutdated || l.IsTouched }

// Loss returns what Open found. If it is possible, so does every Open until the next
// record is written, in which the caller must therefore preserve it.
func (l *Log) Loss() Loss { return l.loss }

// detectLoss examines tailFiles: the file with the last record, and the empty ones after it.
func (l *Log) detectLoss(tailFiles []scannedFile) (loss Loss, err error) {
	lostCount, hasProgress, err := l.countLostRecords()
	if err != nil {
		return Loss{}, err
	}
	for _, file := range tailFiles {
		if file.hasTrailer {
			continue
		}
		// A record that looks torn although its sync had ended was lost by the disk.
		loss.HasDamagedTail = loss.HasDamagedTail || file.hasDamagedTail || file.hasRecordRemains && lostCount > 0
		loss.Summary = nil
		if file.laterSequence >= l.lastSequence+max(lostCount, 1) {
			loss.Summary = file.laterSummary
		}
	}
	expectsProgress := slices.ContainsFunc(tailFiles, func(file scannedFile) bool { return file.version != legacyVersion })
	loss.IsOutdated = expectsProgress && !hasProgress || lostCount > 0 && !loss.HasDamagedTail
	if last := tailFiles[0]; last.hasRecord() && last.version != legacyVersion {
		times, err := l.fs.Times(l.formatPath(last.number, fileSuffix))
		if err != nil {
			return Loss{}, err
		}
		loss.IsTouched = times.ChangedAfterWrite
	}
	return loss, nil
}
