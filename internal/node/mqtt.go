package node

import (
	"context"

	"github.com/kolvana/realmlog/internal/server/mqttapi"
)

func (n *node) serveMQTT(ctx context.Context) error {
	config := mqttapi.Config{Settings: n.config.MQTT, Realm: n.config.Realm, Backend: n.backend, Authority: n.authority}
	if n.listeners.mqtt == nil {
		mqttapi.CollectWills(ctx, config)
		return nil
	}
	return mqttapi.Serve(ctx, n.wrapProtocolListener(n.listeners.mqtt), config)
}
