package protoconv

// RealmHeader is the optional gRPC metadata with the realm that the client expects at the node.
const RealmHeader = "realmlog-realm"
