package node

import (
	"crypto/tls"
	"net"
)

// wrapProtocolListener gives the MQTT or Kafka port the budget, the connection limit and the TLS of the other client ports.
func (n *node) wrapProtocolListener(listener net.Listener) net.Listener {
	limited := n.budget.WrapListener(listener, n.listeners.selectConnectionLimit())
	if tlsConfig := n.authority.ClientPortTLS(); tlsConfig != nil {
		return tls.NewListener(limited, tlsConfig)
	}
	return limited
}
