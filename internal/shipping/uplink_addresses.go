package shipping

import "cmp"

// findCurrentUplink returns nil unless the addresses of the uplink to realm can change while the node runs.
func (s *Shipper) findCurrentUplink(realm string) *Uplink {
	if s.config.FindCurrentUplink == nil {
		return nil
	}
	return s.config.FindCurrentUplink(realm)
}

// findUplinkAddresses returns the current addresses of uplink and of its standby.
func (s *Shipper) findUplinkAddresses(uplink *Uplink) (addresses, standbyAddresses []string) {
	uplink = cmp.Or(s.findCurrentUplink(uplink.Realm), uplink)
	return uplink.Addresses, uplink.StandbyAddresses
}
