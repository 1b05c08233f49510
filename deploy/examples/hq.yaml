# All nodes of a realm have the same file, except for node and listen.
realm: hq
node: hq-1
data_dir: /var/lib/realmlog
members:
  - {name: hq-1, grpc_address: "10.0.0.11:7401", peer_address: "10.0.0.11:7402", http_address: "10.0.0.11:7480"}
  - {name: hq-2, grpc_address: "10.0.0.12:7401", peer_address: "10.0.0.12:7402", http_address: "10.0.0.12:7480"}
  - {name: hq-3, grpc_address: "10.0.0.13:7401", peer_address: "10.0.0.13:7402", http_address: "10.0.0.13:7480"}
  - {name: hq-4, grpc_address: "10.0.0.14:7401", peer_address: "10.0.0.14:7402", http_address: "10.0.0.14:7480"}
  - {name: hq-5, grpc_address: "10.0.0.15:7401", peer_address: "10.0.0.15:7402", http_address: "10.0.0.15:7480"}
tls:
  ca: ca.crt
  certificate: node.crt
  key: node.key
users_file: users.yaml
remote_appends:
  # Each site can append under its own name only.
  - {realms: ["site-*"], prefixes: ["hq/inbox/{realm}/"]}
exports:
  # A site receives what its builds need, and of the other streams only these.
  - {realms: ["site-*"], prefixes: ["hq/inbox/{realm}/"]}
listen:
  link: 10.0.0.11:7403
enrollment:
  addresses: ["10.0.0.11:7403", "10.0.0.12:7403", "10.0.0.13:7403", "10.0.0.14:7403", "10.0.0.15:7403"]
  # Keys for the configuration of every enrolled node. See docs/enrollment.md.
  site:
    remote_appends:
      - {realms: [hq], prefixes: ["{site}/"]}
# Without these keys, nothing is deleted. See docs/archive.md.
# archive: {url: "s3://realmlog-archive/production"}
# retention: {max_bytes: 6000000000000}
