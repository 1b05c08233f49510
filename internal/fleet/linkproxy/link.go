// Package linkproxy is a TCP proxy that behaves like a slow, unreliable network link.
package linkproxy

import (
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
)

const acceptRetryDelay = 100 * time.Millisecond

// Link applies one set of conditions to the connections of all its routes.
// Methods are safe for concurrent use.
type Link struct {
	upload, download shaper
	goroutines       sync.WaitGroup

	mutex       sync.Mutex
	settings    Settings
	listeners   []net.Listener
	nodes       map[string]bool
	connections map[*connection]bool
	isClosed    bool
}

// Status is a link's settings and the bytes that it has delivered.
type Status struct {
	Settings
	UploadBytes     uint64 `json:"upload_bytes"`
	DownloadBytes   uint64 `json:"download_bytes"`
	ConnectionCount int    `json:"connection_count"`
}

// New returns a link that is up and has no routes.
func New() *Link {
	link := &Link{nodes: map[string]bool{}, connections: map[*connection]bool{}}
	link.applySettingsLocked(Settings{})
	return link
}

// AddRoute returns a new loopback address that leads through the link to target.
// The parameter node names its user for Settings.Nodes; it is empty for a shared route.
func (l *Link) AddRoute(node, target string) (address string, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return "", net.ErrClosed
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", err
	}
	l.listeners = append(l.listeners, listener)
	l.nodes[node] = true
	l.goroutines.Go(func() { l.acceptConnections(listener, node, target) })
	return listener.Addr().String(), nil
}

// Dial returns a connection of node through the link to target. Its near end is in memory, so it
// needs one socket instead of three. On a cut link, its first read or write fails.
func (l *Link) Dial(node, target string) net.Conn {
	near, far := net.Pipe()
	l.startConnection(far, node, target)
	return near
}

func (l *Link) acceptConnections(listener *net.TCPListener, node, target string) {
	for {
		client, err := listener.AcceptTCP()
		switch {
		case err == nil:
			l.startConnection(client, node, target)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			slog.Warn("link proxy cannot accept", "target", target, "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (l *Link) startConnection(client net.Conn, node, target string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed || l.settings.isCutFor(node) {
		resetSocket(client)
		return
	}
	connection := newConnection(node, client)
	l.connections[connection] = true
	l.goroutines.Go(func() {
		connection.serve(client, target, &l.upload, &l.download)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.connections, connection)
	})
}

// SetSettings replaces all settings. Invalid settings change nothing.
func (l *Link) SetSettings(settings Settings) error {
	return l.UpdateSettings(func(current *Settings) { *current = settings })
}

// SetState changes the state in both directions and keeps the other settings.
func (l *Link) SetState(state State) error {
	return l.UpdateSettings(func(current *Settings) { current.State, current.Direction = state, DirectionBoth })
}

// UpdateSettings atomically applies update to the settings. An invalid result changes nothing.
func (l *Link) UpdateSettings(update func(*Settings)) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	settings := l.settings.withDefaults()
	update(&settings)
	if err := settings.Validate(); err != nil {
		return err
	}
	for _, node := range settings.Nodes {
		if !l.nodes[node] {
			return api.Errorf(api.CodeInvalidArgument, "node %.80q has no route of its own on this link; nodes requires --proxy-peers and nodes of the dialing realm", node)
		}
	}
	l.applySettingsLocked(settings)
	return nil
}

func (l *Link) applySettingsLocked(settings Settings) {
	l.settings = settings.withDefaults()
	// Resets come first, so that a change from blackhole to cut delivers nothing.
	for connection := range l.connections {
		if l.settings.isCutFor(connection.node) {
			connection.reset()
		}
	}
	l.upload.setConditions(l.settings.selectConditions(DirectionUpload))
	l.download.setConditions(l.settings.selectConditions(DirectionDownload))
}

// Status returns the settings and counters.
func (l *Link) Status() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Status{
		Settings:        l.settings.withDefaults(),
		UploadBytes:     l.upload.deliveredBytes.Load(),
		DownloadBytes:   l.download.deliveredBytes.Load(),
		ConnectionCount: len(l.connections),
	}
}

// ExpireConnections makes the established connections deliver nothing from now
// on, without a reset, as after a NAT timeout. New connections work.
func (l *Link) ExpireConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for connection := range l.connections {
		connection.expire()
	}
}

// Close removes all routes, resets all connections and waits for their goroutines.
func (l *Link) Close() {
	l.mutex.Lock()
	l.isClosed = true
	for _, listener := range l.listeners {
		_ = listener.Close()
	}
	for connection := range l.connections {
		connection.reset()
	}
	l.mutex.Unlock()
	l.goroutines.Wait()
}
