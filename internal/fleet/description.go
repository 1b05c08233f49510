package fleet

// Description is the answer to GET /v1/fleet.
type Description struct {
	// Ready turns true when Fleet.Start has succeeded, and stays true.
	Ready  bool               `json:"ready"`
	Realms []RealmDescription `json:"realms"`
	Links  []LinkDescription  `json:"links"`
	// Certificates is set if the fleet uses TLS.
	Certificates CertificateDirectory `json:"cert_dir,omitempty"`
}

// RealmDescription lists the processes of a realm.
type RealmDescription struct {
	Name string `json:"name"`
	// ServedRealm is set while the running nodes of a data centre serve another realm than Name, after a promotion.
	ServedRealm string               `json:"served_realm,omitempty"`
	Nodes       []NodeDescription    `json:"nodes"`
	SpareNodes  []NodeDescription    `json:"spare_nodes,omitempty"`
	Workers     []ProcessDescription `json:"workers"`
}

// ProcessDescription describes a node or a worker.
type ProcessDescription struct {
	Name string `json:"name"`
	// PID is 0 while the process is not running.
	PID     int    `json:"pid"`
	Paused  bool   `json:"paused"`
	LogPath string `json:"log_file"`
}

// NodeDescription describes a node.
type NodeDescription struct {
	ProcessDescription
	HTTPAddress   string `json:"http_address"`
	GRPCAddress   string `json:"grpc_address"`
	PeerAddress   string `json:"peer_address"`
	MQTTAddress   string `json:"mqtt_address,omitempty"`
	KafkaAddress  string `json:"kafka_address,omitempty"`
	DataDirectory string `json:"data_dir"`
	ConfigPath    string `json:"config_file"`
}

// LinkDescription describes a link on which realm From dials realm To.
type LinkDescription struct {
	Name string `json:"name"`
	From string `json:"from"`
	To   string `json:"to"`
}

// Describe returns the current state of the fleet.
func (f *Fleet) Describe() Description {
	description := Description{Ready: f.isReady.Load(), Links: []LinkDescription{}, Certificates: f.Certificates()}
	for _, realm := range f.Realms() {
		description.Realms = append(description.Realms, describeRealm(realm))
		for _, uplink := range realm.uplinks {
			description.Links = append(description.Links, LinkDescription{Name: uplink.name, From: realm.Name, To: uplink.realm})
		}
	}
	if f.options.HasStandby {
		description.Links = append(description.Links, LinkDescription{Name: Standby, From: Standby, To: HQ})
	}
	return description
}

func describeRealm(realm *Realm) RealmDescription {
	description := RealmDescription{Name: realm.Name, ServedRealm: realm.findChangedRole(), Nodes: describeNodes(realm.Nodes), SpareNodes: describeNodes(realm.SpareNodes), Workers: []ProcessDescription{}}
	for _, worker := range realm.Workers {
		description.Workers = append(description.Workers, describeProcess(worker.Process))
	}
	return description
}

func describeNodes(nodes []*Node) (descriptions []NodeDescription) {
	for _, node := range nodes {
		descriptions = append(descriptions, NodeDescription{
			ProcessDescription: describeProcess(node.Process),
			HTTPAddress:        node.HTTPAddress,
			GRPCAddress:        node.GRPCAddress,
			PeerAddress:        node.PeerAddress,
			MQTTAddress:        node.MQTTAddress,
			KafkaAddress:       node.KafkaAddress,
			DataDirectory:      node.DataDirectory,
			ConfigPath:         node.ConfigPath,
		})
	}
	return descriptions
}

func describeProcess(process *Process) ProcessDescription {
	return ProcessDescription{Name: process.Name, PID: process.PID(), Paused: process.IsPaused(), LogPath: process.LogPath}
}
