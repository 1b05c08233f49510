package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

const (
	layoutFileName = "fleet.json"
	layoutVersion  = 1
)

// layout is what a fleet must remember to resume: ports are part of each realm's
// replicated membership, and a realm must not be bootstrapped twice.
type layout struct {
	Version int   `json:"version"`
	Shape   Shape `json:"shape"`
	// Ports has, by realm, one entry per node.
	Ports        map[string][]nodePorts `json:"ports"`
	Bootstrapped map[string]bool        `json:"founded"`
	// HQExports is kept so that resuming without the option does not export everything.
	HQExports        []string `json:"hq_exports,omitzero"`
	PriorityPrefixes []string `json:"priority_prefixes,omitempty"`
	// ArchiveURL is kept because the nodes may have deleted what that archive has.
	ArchiveURL string `json:"archive_url,omitempty"`
}

type nodePorts struct {
	HTTP int `json:"http"`
	GRPC int `json:"grpc"`
	Peer int `json:"peer"`
	// Link is 0 for a node that has never accepted links.
	Link int `json:"link,omitempty"`
	// MQTT and Kafka are 0 for a node that has never served the protocol.
	MQTT  int `json:"mqtt,omitempty"`
	Kafka int `json:"kafka,omitempty"`
}

// ReadShape returns the shape of the fleet in directory, if there is one.
func ReadShape(directory string) (shape Shape, found bool, err error) {
	saved, err := readLayout(directory)
	return saved.Shape, len(saved.Ports) > 0, err
}

// readLayout returns an empty layout if directory has none.
func readLayout(directory string) (layout, error) {
	saved := layout{Version: layoutVersion, Ports: map[string][]nodePorts{}, Bootstrapped: map[string]bool{}}
	path := filepath.Join(directory, layoutFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	switch {
	case saved.Version > layoutVersion:
		return saved, fmt.Errorf("%s has version %d: %w", path, saved.Version, bincodec.ErrNewerFormat)
	case err != nil:
		return saved, fmt.Errorf("read %s: %w", path, err)
	case saved.Ports == nil || saved.Bootstrapped == nil:
		return saved, fmt.Errorf("read %s: ports and founded must be objects", path)
	}
	return saved, nil
}

func (l *layout) write(directory string) error {
	data, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(new(vfs.OS), filepath.Join(directory, layoutFileName), data)
}

// resume adopts shape, which may add sites and change the count of workers, and reserves the saved ports.
func (l *layout) resume(shape Shape, reserver *portReserver) error {
	saved := l.Shape
	if len(l.Ports) > 0 && (shape.Sites < saved.Sites || shape.HQNodes != saved.HQNodes || shape.HQStorageNodes != saved.HQStorageNodes || saved.Sites > 0 && shape.Nodes != saved.Nodes) {
		return fmt.Errorf("the directory holds a fleet with --sites %d --nodes %d --hq-nodes %d --hq-storage-nodes %d, which can only gain sites; use these values or another --data-dir",
			saved.Sites, saved.Nodes, saved.HQNodes, saved.HQStorageNodes)
	}
	if saved.HasStandby && !shape.HasStandby {
		return errors.New("the directory holds a fleet with --standby, whose nodes may serve headquarters; keep that flag or use another --data-dir")
	}
	l.Shape = shape
	for realm, nodes := range l.Ports {
		for _, ports := range nodes {
			for _, port := range []int{ports.HTTP, ports.GRPC, ports.Peer, ports.Link, ports.MQTT, ports.Kafka} {
				if port == 0 {
					continue
				}
				if err := reserver.reservePort(port, true); err != nil {
					return fmt.Errorf("realm %s cannot resume until another program frees its port: %w", realm, err)
				}
			}
		}
	}
	return nil
}

// assignPorts gives realm at least nodeCount nodes, and reserves the ports that they lack.
func (l *layout) assignPorts(realm string, nodeCount int, acceptsLinks bool, options *Options, reserver *portReserver) (err error) {
	nodes := make([]nodePorts, max(nodeCount, len(l.Ports[realm])))
	copy(nodes, l.Ports[realm])
	for index := range nodes {
		ports := &nodes[index]
		required := []*int{&ports.HTTP, &ports.GRPC, &ports.Peer}
		if acceptsLinks {
			required = append(required, &ports.Link)
		}
		if options.MQTT {
			required = append(required, &ports.MQTT)
		}
		if options.Kafka {
			required = append(required, &ports.Kafka)
		}
		for _, port := range required {
			if *port != 0 {
				continue
			}
			if *port, err = reserver.reserveFreePort(); err != nil {
				return err
			}
		}
	}
	l.Ports[realm] = nodes
	return nil
}

func (l *layout) listMembers(realm string) []api.Member {
	var members []api.Member
	for index, ports := range l.Ports[realm] {
		member := NewMember(realm, index, l.Shape.Nodes, 0)
		if isDataCentre(realm) {
			member = NewMember(realm, index, l.Shape.HQNodes, l.Shape.HQStorageNodes)
		}
		member.PeerAddress = formatLoopbackAddress(ports.Peer)
		member.GRPCAddress = formatLoopbackAddress(ports.GRPC)
		member.HTTPAddress = formatLoopbackAddress(ports.HTTP)
		members = append(members, member)
	}
	return members
}

func (l *layout) listLinkAddresses(realm string) []string {
	var addresses []string
	for _, ports := range l.Ports[realm] {
		addresses = append(addresses, formatLoopbackAddress(ports.Link))
	}
	return addresses
}
