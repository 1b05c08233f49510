package model

import (
	"strconv"

	"github.com/kolvana/realmlog/api"
)

// TypeOperationCreated needs format version 3.
const TypeOperationCreated = "OperationCreated"

// OperationCreated is the only event of an api.Operation. The same append creates its requests, so the State needs no record of it.
type OperationCreated struct {
	OperationParameters
	// Realms is sorted.
	Realms []string `json:"realms"`
	// PartitionCount is the sum for all realms. FirstPartition and LastPartition are those of the first and the last realm.
	PartitionCount int    `json:"partition_count"`
	FirstPartition string `json:"first_partition"`
	LastPartition  string `json:"last_partition"`
	// Refusals has, by realm, why it has no request.
	Refusals map[string]string `json:"refusals,omitempty"`
}

// OperationParameters are those of the client's request.
type OperationParameters struct {
	// Kind is KindWant, KindBackfill or KindTaint.
	Kind      Kind         `json:"kind"`
	Partition string       `json:"partition"`
	Priority  int          `json:"priority,omitempty"`
	TTL       api.Duration `json:"ttl,omitempty"`
	MaxActive int          `json:"max_active,omitempty"`
	Reason    string       `json:"reason,omitempty"`
	NoRebuild bool         `json:"no_rebuild,omitempty"`
}

// FormatRequestID returns the ID of the request of an operation for the realm with realmIndex.
func FormatRequestID(operationID string, realmIndex int) string {
	return operationID + ":" + strconv.Itoa(realmIndex)
}

// CreateRequest adds the request with id and parameters, for partitions within one realm.
func (b *Batch) CreateRequest(id, partitions string, parameters OperationParameters) {
	switch parameters.Kind {
	case KindBackfill:
		b.CreateBackfill(id, BackfillCreated{Partition: partitions, Priority: parameters.Priority, MaxActive: parameters.MaxActive})
	case KindTaint:
		b.CreateTaint(id, TaintCreated{Partition: partitions, Reason: parameters.Reason, NoRebuild: parameters.NoRebuild})
	default:
		b.CreateWant(id, WantCreated{Partition: partitions, Source: SourceUser, Priority: parameters.Priority, TTL: parameters.TTL})
	}
}
