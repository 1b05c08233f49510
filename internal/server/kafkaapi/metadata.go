package kafkaapi

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func (c *connection) readMetadata(ctx context.Context, request *kmsg.MetadataRequest) (kmsg.Response, error) {
	list, err := c.listOrigins(ctx)
	if err != nil {
		return nil, err
	}
	current, err := c.brokers.loadCluster(ctx)
	if err != nil {
		return nil, err
	}
	realmID, err := c.config.Backend.ReadRealmID(ctx)
	if err != nil {
		return nil, err
	}
	response := request.ResponseKind().(*kmsg.MetadataResponse)
	response.ClusterID = &realmID
	response.ControllerID = current.brokers[0].id
	for _, member := range current.brokers {
		response.Brokers = append(response.Brokers, kmsg.MetadataResponseBroker{NodeID: member.id, Host: member.host, Port: member.port})
	}
	partitions := describePartitions(current, len(list.Origins))
	for _, name := range c.selectTopicNames(request) {
		topic := kmsg.NewMetadataResponseTopic()
		topic.Topic = &name
		if _, topic.ErrorCode = c.findTopic(name); topic.ErrorCode == 0 {
			topic.Partitions = partitions
		}
		response.Topics = append(response.Topics, topic)
	}
	return response, nil
}

// selectTopicNames omits repetitions, each of which would add all partitions to the response.
func (c *connection) selectTopicNames(request *kmsg.MetadataRequest) (names []string) {
	if request.Topics == nil || request.Version == 0 && len(request.Topics) == 0 {
		for _, topic := range c.topics {
			if c.views[topic.Name] != nil {
				names = append(names, topic.Name)
			}
		}
		return names
	}
	isListed := map[string]bool{}
	for _, topic := range request.Topics {
		if topic.Topic != nil && !isListed[*topic.Topic] {
			isListed[*topic.Topic] = true
			names = append(names, *topic.Topic)
		}
	}
	return names
}

// describePartitions reports no leader epochs, because offsets tell histories apart.
func describePartitions(current *cluster, count int) []kmsg.MetadataResponseTopicPartition {
	partitions := make([]kmsg.MetadataResponseTopicPartition, count)
	for number := range partitions {
		replicas := []int32{current.findPartitionLeader(number).id}
		partitions[number] = kmsg.MetadataResponseTopicPartition{Partition: int32(number), Leader: replicas[0], LeaderEpoch: -1, Replicas: replicas, ISR: replicas}
	}
	return partitions
}

func (c *connection) findCoordinator(ctx context.Context, request *kmsg.FindCoordinatorRequest) kmsg.Response {
	const groupCoordinator = 0
	response := request.ResponseKind().(*kmsg.FindCoordinatorResponse)
	response.NodeID = -1
	if request.CoordinatorType != groupCoordinator {
		response.ErrorCode = kerr.TransactionalIDAuthorizationFailed.Code
		response.ErrorMessage = new(readOnlyMessage)
		return response
	}
	current, err := c.brokers.loadCluster(ctx)
	if err != nil || current.coordinator == nil {
		response.ErrorCode = kerr.CoordinatorNotAvailable.Code
		return response
	}
	response.NodeID = current.coordinator.id
	response.Host = current.coordinator.host
	response.Port = current.coordinator.port
	return response
}
