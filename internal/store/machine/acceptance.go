package machine

import (
	"encoding/binary"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// Acceptance records that a running realm with the latest history History continues the mirror of
// Origin. It ends a fork that another source has caused. It is applied only if Generation is current.
type Acceptance struct {
	Origin     string
	Generation uint64
	History    api.HistoryID
}

// EncodeAcceptances returns the command that applies acceptances. It requires format.V2.
func EncodeAcceptances(acceptances []Acceptance) []byte {
	return bincodec.AppendList([]byte{commandAcceptances}, acceptances, func(buffer []byte, acceptance Acceptance) []byte {
		return binary.AppendUvarint(appendOriginHeader(buffer, acceptance.Origin, acceptance.Generation), uint64(acceptance.History))
	})
}

func readAcceptance(reader *bincodec.Reader) Acceptance {
	return Acceptance{Origin: reader.Text(), Generation: reader.Uvarint(), History: api.HistoryID(reader.Uvarint())}
}

func (b *batch) applyAcceptances(acceptances []Acceptance) {
	for _, acceptance := range acceptances {
		history, _ := b.editHistory(acceptance.Origin, acceptance.Generation)
		if history != nil && (history.Fork == "" || history.CanResume()) {
			history.SourceHistory, history.Fork, history.ForkLineage = acceptance.History, "", nil
		}
	}
}
