# A site that is deployed without enrollment. All nodes of a realm have the same file, except for the key node.
realm: site-01
node: site-01-1
data_dir: /var/lib/realmlog
members:
  - {name: site-01-1, grpc_address: "10.0.1.11:7401", peer_address: "10.0.1.11:7402", http_address: "10.0.1.11:7480"}
  - {name: site-01-2, grpc_address: "10.0.1.12:7401", peer_address: "10.0.1.12:7402", http_address: "10.0.1.12:7480"}
  - {name: site-01-3, grpc_address: "10.0.1.13:7401", peer_address: "10.0.1.13:7402", http_address: "10.0.1.13:7480"}
  - {name: site-01-4, grpc_address: "10.0.1.14:7401", peer_address: "10.0.1.14:7402", http_address: "10.0.1.14:7480"}
  - {name: site-01-5, grpc_address: "10.0.1.15:7401", peer_address: "10.0.1.15:7402", http_address: "10.0.1.15:7480"}
tls:
  ca: ca.crt
  certificate: node.crt
  key: node.key
users_file: users.yaml
uplinks:
  - realm: hq
    addresses: ["10.0.0.11:7403", "10.0.0.12:7403", "10.0.0.13:7403", "10.0.0.14:7403", "10.0.0.15:7403"]
remote_appends:
  - {realms: [hq], prefixes: ["site-01/"]}
builds:
  # The admins of these realms can run commands on this site's workers.
  trusted_realms: [hq]
# Deletes the oldest events once headquarters has archived them. See docs/retention.md.
# retention: {max_bytes: 150000000000}
