package mqttapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventjson"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

// The names of the adapter's streams within a realm.
const (
	deadLetterName    = "mqtt/dead-letter"
	sessionNamePrefix = api.MQTTSessionPrefix
	skippedName       = sessionNamePrefix + "skipped"
	// brokerNamePrefix precedes the $SYS topics, in which a bridge reports its state. No stream name starts with $.
	brokerNamePrefix = "mqtt/"
)

// defaultEventType is that of a message for which neither a property nor a rule gives one.
const defaultEventType = "MqttMessage"

// Settings is the mqtt section of a node's configuration. All nodes of a realm need the same.
type Settings struct {
	// Rules are tried in order. A topic that matches none is the name of its stream.
	Rules []Rule `yaml:"rules,omitempty"`
}

// Rule maps the messages whose topic matches the filter Topic to events. The user properties id and type take precedence.
type Rule struct {
	Topic string `yaml:"topic"`
	// Stream is the name within the realm. {1} to {9} are the wildcards of Topic, and {topic}, the default, is the whole topic.
	Stream string `yaml:"stream,omitempty"`
	// IDFields together identify an event within its stream. Each field is as in eventjson.ReadField.
	IDFields  []string `yaml:"id_fields,omitempty"`
	Type      string   `yaml:"type,omitempty"`
	TypeField string   `yaml:"type_field,omitempty"`
}

var placeholderPattern = regexp.MustCompile(`\{[^{}]*\}`)

// Validate returns the first error in the rules of a node of realm.
func (s Settings) Validate(realm string) error {
	for index, rule := range s.Rules {
		if err := rule.validate(realm); err != nil {
			return fmt.Errorf("mqtt.rules[%d]: %w", index, err)
		}
	}
	return nil
}

func (r *Rule) validate(realm string) error {
	if err := validateFilter(r.Topic); err != nil {
		return err
	}
	wildcardCount := strings.Count(r.Topic, "+") + strings.Count(r.Topic, "#")
	for _, placeholder := range placeholderPattern.FindAllString(r.Stream, -1) {
		isNumber := len(placeholder) == 3 && placeholder[1] >= '1' && int(placeholder[1]-'0') <= min(wildcardCount, 9)
		if !isNumber && placeholder != "{topic}" {
			return fmt.Errorf("%s in stream %q must be {topic} or the number of one of the %d wildcards of topic %q", placeholder, r.Stream, wildcardCount, r.Topic)
		}
	}
	if strings.HasPrefix(r.Stream, realm+"/") {
		return fmt.Errorf("stream %q must be a name within the realm, without %q", r.Stream, realm+"/")
	}
	if r.Stream != "" {
		if err := validateName(realm, r.Stream); err != nil {
			return err
		}
	}
	switch {
	case r.Type == "":
		return nil
	case r.TypeField != "":
		return errors.New("type and type_field exclude each other")
	}
	return api.ValidateText("type", r.Type, api.MaxEventTypeBytes)
}

func validateName(realm, name string) error {
	if strings.HasPrefix(name, "$") || strings.HasPrefix(name, sessionNamePrefix) || strings.HasPrefix(name, deadLetterName) {
		return fmt.Errorf("the stream name %.255q is reserved", name)
	}
	return api.ValidateStream(realm + "/" + name)
}

// findRule returns the rule for topic and the name of its stream.
func (s Settings) findRule(topic string) (_ Rule, name string) {
	name = topic
	if strings.HasPrefix(topic, "$SYS/") {
		name = brokerNamePrefix + topic
	}
	for _, rule := range s.Rules {
		captures, matches := matchTopic(rule.Topic, topic, nil)
		if !matches {
			continue
		}
		if rule.Stream != "" {
			name = placeholderPattern.ReplaceAllStringFunc(rule.Stream, func(placeholder string) string {
				if placeholder == "{topic}" {
					return topic
				}
				return captures[placeholder[1]-'1']
			})
		}
		return rule, name
	}
	return Rule{}, name
}

// mapMessage returns the event for publish without its metadata. A message without an ID gets a new one.
func (s Settings) mapMessage(realm string, publish *packet.Publish) (stream string, mapped api.NewEvent, _ *packet.Error) {
	if publish.Topic == "" || strings.ContainsAny(publish.Topic, wildcards) {
		return "", mapped, packet.Errorf(packet.InvalidTopicName, "topic %.255q must not be empty or have a wildcard", publish.Topic)
	}
	rule, name := s.findRule(publish.Topic)
	if err := validateName(realm, name); err != nil {
		return "", mapped, packet.Errorf(packet.InvalidTopicName, "topic %.255q: %v", publish.Topic, err)
	}
	mapped.Data = publish.Payload
	id, hasID := findUserProperty(publish, idProperty)
	eventType, hasType := findUserProperty(publish, typeProperty)
	var idErr, typeErr error
	if !hasID {
		id, idErr = rule.readID(publish.Payload)
	}
	if !hasType {
		eventType, typeErr = rule.readType(publish.Payload)
	}
	if err := errors.Join(idErr, typeErr); err != nil {
		return "", mapped, packet.Errorf(packet.InvalidPayload, "the rule for topic %q: %s", rule.Topic, api.AsError(err, api.CodeInvalidArgument).Message)
	}
	mapped.ID = id
	mapped.Type = eventType
	return realm + "/" + name, mapped, nil
}

var errNotJSON = api.Errorf(api.CodeInvalidArgument, "the payload is not JSON")

func (r *Rule) readID(payload []byte) (_ string, err error) {
	if len(r.IDFields) == 0 {
		return api.NewID(), nil
	}
	if !eventjson.IsJSON(payload) {
		return "", errNotJSON
	}
	values := make([]string, len(r.IDFields))
	for index, name := range r.IDFields {
		if values[index], err = eventjson.ReadField(bytes.TrimSpace(payload), name); err != nil {
			return "", err
		}
	}
	return eventjson.JoinID(values), nil
}

func (r *Rule) readType(payload []byte) (string, error) {
	if r.TypeField == "" {
		return cmp.Or(r.Type, defaultEventType), nil
	}
	if !eventjson.IsJSON(payload) {
		return "", errNotJSON
	}
	return eventjson.ReadField(bytes.TrimSpace(payload), r.TypeField)
}
