// Package kafka reads from real nodes with Kafka clients: franz-go, kcat and confluent-kafka.
//
// The tests of the last two are skipped without kcat on PATH, and without a Python
// interpreter in REALMLOG_TEST_KAFKA_PYTHON that can import confluent_kafka.
package kafka
