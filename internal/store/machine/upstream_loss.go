package machine

import (
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// CheckUpstreamLoss asks the uplink whether its archive has lost own events that this realm has not deleted. An earlier release answers with an error.
func (v *View) CheckUpstreamLoss() (hasLoss bool, _ error) {
	response, err := upstreamPrefix{machine: v.machine, realm: v.machine.realm, floor: v.Floor()}.sendRequest(requestLossCheck, nil)
	if err != nil {
		return false, err
	}
	reader := bincodec.NewReader(response)
	return reader.Bool(), reader.Finish()
}

// serveLossCheck answers the CheckUpstreamLoss of origin, which has deleted its events up to position floor.
func (v *View) serveLossCheck(origin string, floor api.Position) ([]byte, error) {
	mirrored, _ := v.Origin(origin)
	archived := v.machine.openArchived(mirrored.LogName())
	if archived.reader == nil || v.ArchivedLog(mirrored.LogName()).Mark.Position == 0 {
		return nil, fmt.Errorf("realm %s has no archive of realm %s", v.machine.realm, origin)
	}
	hasLoss, err := archived.reader.HasUnacceptedLoss(archived.log.Catalog, floor)
	return bincodec.AppendBool(nil, hasLoss), archived.convertError(err)
}
