package machine

// EncodeArchivedLogs returns the command that records logs as archived.
func EncodeArchivedLogs(logs []ArchivedLog) []byte {
	return uploadedState{logs: logs}.append([]byte{commandArchived})
}
