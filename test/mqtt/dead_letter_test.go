package mqtt_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"

	v5 "github.com/eclipse/paho.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

func TestMessageAboveThePacketLimitBecomesDeadLetters(t *testing.T) {
	f := startFleet(t, harness.Options{})
	image := make([]byte, 5<<20)
	_, _ = rand.Read(image)
	bridge, _ := connectV3(t, dial(t, f.address), newV3Connect("bridge", false))
	bridge.publish("camera", string(image))
	bridge.publish("climate", "21.4")
	f.requirePayloads("hq/climate", "21.4")
	var joined []byte
	for index, part := range f.waitForEvents(deadLetterStream, 11) {
		require.Regexp(t, fmt.Sprintf(`^{"topic":"camera",.*"message_id":".+","part":%d,"part_count":11}$`, index+1), string(part.Metadata))
		joined = append(joined, part.Data...)
	}
	require.True(t, bytes.Equal(image, joined))
}

func TestRefusedQoS2MessageNeverEndsInSuccess(t *testing.T) {
	f := startFleet(t, harness.Options{})
	device, _ := connectV5(t, dial(t, f.address), v5.Connect{CleanStart: true})
	for topic, expected := range map[string][]byte{"$invalid": {0x90, 0x92}, "valid": {0, 0}} {
		device.send(&v5.Publish{Topic: topic, QoS: 2, PacketID: 7, Payload: []byte(topic)})
		received := receiveV5[*v5.Pubrec](device)
		device.send(&v5.Pubrel{PacketID: 7})
		require.Equal(t, expected, []byte{received.ReasonCode, receiveV5[*v5.Pubcomp](device).ReasonCode})
	}
	f.requirePayloads(deadLetterStream, "$invalid")
}
