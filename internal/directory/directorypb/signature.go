package directorypb

import "encoding/binary"

// signatureContext keeps a node's signature of a record from being valid in another protocol.
const signatureContext = "realmlog directory record\x00"

// FormatSignedMessage returns what Record.Signature signs.
func FormatSignedMessage(entry []byte, signingTime int64) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(signatureContext), uint64(signingTime)), entry...)
}
