"""Usage: consume_group.py BROKERS GROUP TOPIC COUNT

Prints the IDs of the next COUNT records of a group, and commits each of them.
"""

import sys

from confluent_kafka import Consumer, KafkaException


def consume_records(brokers: str, group: str, topic: str, record_count: int) -> None:
    consumer = Consumer(
        {
            "bootstrap.servers": brokers,
            "group.id": group,
            "auto.offset.reset": "earliest",
            "enable.auto.commit": False,
            "check.crcs": True,
        }
    )
    consumer.subscribe([topic])
    while record_count > 0:
        message = consumer.poll(1.0)
        if message is None:
            continue
        if message.error():
            raise KafkaException(message.error())
        print(dict(message.headers())["id"].decode(), flush=True)
        consumer.commit(message=message, asynchronous=False)
        record_count -= 1
    consumer.close()


if __name__ == "__main__":
    consume_records(sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4]))
