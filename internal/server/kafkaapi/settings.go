package kafkaapi

import (
	"fmt"
	"regexp"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// DefaultTopic has every stream. It exists unless Settings has topics.
const DefaultTopic = "events"

var topicNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-][A-Za-z0-9._-]{0,248}$`)

// Settings is the section kafka of a node's configuration.
type Settings struct {
	// AdvertisedAddress is the HOST:PORT at which clients reach this node.
	AdvertisedAddress string `yaml:"advertised_address,omitempty"`
	// Topics must be the same on all nodes of a realm.
	Topics []Topic `yaml:"topics,omitempty"`
}

// Topic is a named api.Filter.
type Topic struct {
	Name         string   `yaml:"name"`
	StreamPrefix string   `yaml:"stream_prefix,omitempty"`
	Origins      []string `yaml:"origins,omitempty"`
	Types        []string `yaml:"types,omitempty"`
}

func (t Topic) newFilter() api.Filter {
	return api.Filter{StreamPrefix: t.StreamPrefix, Origins: t.Origins, Types: t.Types}
}

// Validate returns an error that names the first invalid value.
func (s Settings) Validate() error {
	if s.AdvertisedAddress != "" {
		if _, err := newBroker("", s.AdvertisedAddress); err != nil {
			return fmt.Errorf("kafka: advertised_address: %w", err)
		}
	}
	isDefined := map[string]bool{}
	for _, topic := range s.Topics {
		if !topicNamePattern.MatchString(topic.Name) {
			return fmt.Errorf("kafka: topic name %q must match %s", topic.Name, topicNamePattern)
		}
		if isDefined[topic.Name] {
			return fmt.Errorf("kafka: topic %q appears twice", topic.Name)
		}
		isDefined[topic.Name] = true
		if err := machine.ResolveEventsRequest(&api.ReadEventsRequest{Filter: topic.newFilter()}); err != nil {
			return fmt.Errorf("kafka: topic %q: %w", topic.Name, err)
		}
	}
	return nil
}

func (s Settings) resolveTopics() []Topic {
	if len(s.Topics) == 0 {
		return []Topic{{Name: DefaultTopic}}
	}
	return s.Topics
}
