package system

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

var errConnectionClosed = errors.New("the connection is closed")

// fetch is the receiving end of one log transfer.
type fetch struct {
	connection *endpoint
	// link, unless nil, continues connection from the peer that carries it.
	link     *endpoint
	receiver *transfer.Receiver
	// resolve and tailDelay configure the sender.
	resolve   func(name string) (transfer.Source, error)
	tailDelay time.Duration
	// onEnd receives the outcome, unless the fetch is canceled.
	onEnd func(error)

	upload       *upload
	progressTime time.Duration
	hasEnded     bool
}

// upload is the sending end of a fetch.
type upload struct {
	fetch    *fetch
	sender   *transfer.Sender
	wakeAt   time.Time
	hasEnded bool
}

func (f *fetch) start() *fetch {
	remote := cmp.Or(f.link, f.connection).remote
	f.upload, f.progressTime = &upload{fetch: f, sender: transfer.NewSender(f.resolve, f.tailDelay)}, remote.owner.Now()
	remote.owner.uploads = append(remote.owner.uploads, f.upload)
	remote.addCloseHandler(f.upload.cancel)
	f.connection.addCloseHandler(func() { f.finish(errConnectionClosed) })
	f.sendOutput()
	return f
}

// fetchFromPeer runs receiver over a connection of its own.
func (s *server) fetchFromPeer(peer *server, receiver *transfer.Receiver, onEnd func(error)) *fetch {
	return (&fetch{connection: s.openConnection(peer), receiver: receiver, onEnd: onEnd, resolve: func(name string) (transfer.Source, error) {
		log, err := peer.FindLog(name)
		return transfer.Source{Log: log, Encoding: eventlog.Plain}, err
	}}).start()
}

func (f *fetch) sendOutput() {
	if data := slices.Clone(f.receiver.Poll(f.connection.owner.WallTime())); len(data) > 0 {
		f.sendToSender(len(data), func() {
			f.upload.sender.Receive(data)
			f.upload.sendOutput()
		})
	}
}

func (f *fetch) sendToSender(byteCount int, deliver func()) {
	if f.link == nil {
		f.connection.sendPacket(byteCount, deliver)
	} else {
		f.connection.sendPacket(byteCount, func() { f.link.sendPacket(byteCount, deliver) })
	}
}

func (f *fetch) passToReceiver(data []byte) {
	if f.link == nil {
		f.receiveData(data)
	} else {
		f.connection.remote.sendPacket(len(data), func() { f.receiveData(data) })
	}
}

func (f *fetch) receiveData(data []byte) {
	if f.hasEnded {
		return
	}
	owner := f.connection.owner
	sealedBytes, err := f.receiver.Receive(owner.WallTime(), data)
	owner.counts["transferred_block_bytes"] += sealedBytes
	f.progressTime = owner.Now()
	if err != nil || f.receiver.Done() {
		f.finish(err)
	} else {
		f.sendOutput()
	}
}

func (f *fetch) finish(err error) {
	if f.isActive() {
		f.cancel()
		f.onEnd(err)
	}
}

// failWhenStalled ends the fetch once it has received nothing for timeout.
func (f *fetch) failWhenStalled(timeout time.Duration) {
	owner := f.connection.owner
	if delay := f.progressTime + timeout - owner.Now(); delay > 0 && f.isActive() {
		owner.schedule(delay, func() { f.failWhenStalled(timeout) })
	} else {
		f.finish(os.ErrDeadlineExceeded)
	}
}

// isActive and cancel accept a nil fetch.
func (f *fetch) isActive() bool { return f != nil && !f.hasEnded }

func (f *fetch) cancel() {
	if f.isActive() {
		f.hasEnded = true
		f.sendToSender(0, f.upload.cancel)
	}
}

func (u *upload) cancel() { u.hasEnded = true }

// sendOutput splits the data at random offsets, so that a cut can fall anywhere in a block.
func (u *upload) sendOutput() {
	connection := cmp.Or(u.fetch.link, u.fetch.connection).remote
	if connection.owner.realm == u.fetch.connection.owner.realm {
		defer setUntil(&connection.owner.realm.isCutOff)()
	}
	for owner := connection.owner; !u.hasEnded; {
		output, err := u.sender.Poll(owner.WallTime())
		u.hasEnded = err != nil
		if len(output.Data) == 0 {
			if output.WakeAt.After(u.wakeAt) {
				u.wakeAt = output.WakeAt
				owner.schedule(u.wakeAt.Sub(owner.WallTime()), u.sendOutput)
			}
			return
		}
		for data := range slices.Chunk(slices.Clone(output.Data), len(output.Data)/4+1+owner.Random.IntN(2*len(output.Data))) {
			connection.sendPacket(len(data), func() { u.fetch.passToReceiver(data) })
		}
	}
}

// wakeUploads sends what the logs of s have gained.
func (s *server) wakeUploads() {
	s.uploads = slices.DeleteFunc(s.uploads, func(u *upload) bool { return u.hasEnded })
	for _, u := range s.uploads {
		u.sendOutput()
	}
}
