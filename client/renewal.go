package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"
)

// minRenewalCheckInterval ends the checks of a certificate that is about to expire.
const minRenewalCheckInterval = 100 * time.Millisecond

// newRenewingCredentials is credentials.NewTLS. A node refuses the calls of a connection once its certificate has expired, so each
// connection calls config.GetClientCertificate whenever half of the remaining validity has passed, and closes if the result lasts longer.
func newRenewingCredentials(config *tls.Config) credentials.TransportCredentials {
	if !canRenewCertificate(config) {
		return credentials.NewTLS(config)
	}
	return renewingCredentials{TransportCredentials: credentials.NewTLS(config), config: config}
}

// canRenewCertificate accepts a nil config.
func canRenewCertificate(config *tls.Config) bool {
	return config != nil && config.GetClientCertificate != nil
}

type renewingCredentials struct {
	credentials.TransportCredentials
	config *tls.Config
}

// Clone implements credentials.TransportCredentials.
func (c renewingCredentials) Clone() credentials.TransportCredentials {
	return newRenewingCredentials(c.config)
}

// ClientHandshake implements credentials.TransportCredentials.
func (c renewingCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn := &renewingConn{getCertificate: c.config.GetClientCertificate}
	config := c.config.Clone()
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := conn.getCertificate(request)
		conn.request, conn.expiry = request, findExpiry(pair, err)
		return pair, err
	}
	secured, info, err := credentials.NewTLS(config).ClientHandshake(ctx, authority, socket)
	if err != nil {
		return nil, nil, err
	}
	conn.Conn = secured
	conn.scheduleCheck()
	return conn, info, nil
}

// findExpiry returns the zero time without a parsed certificate.
func findExpiry(pair *tls.Certificate, err error) time.Time {
	if err != nil || pair == nil || pair.Leaf == nil {
		return time.Time{}
	}
	return pair.Leaf.NotAfter
}

type renewingConn struct {
	net.Conn
	getCertificate func(*tls.CertificateRequestInfo) (*tls.Certificate, error)
	// request and expiry are those of the handshake.
	request *tls.CertificateRequestInfo
	expiry  time.Time

	mutex    sync.Mutex
	timer    *time.Timer
	isClosed bool
}

func (c *renewingConn) scheduleCheck() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delay := time.Until(c.expiry) / 2; delay >= minRenewalCheckInterval && !c.isClosed {
		c.timer = time.AfterFunc(delay, c.closeIfRenewed)
	}
}

func (c *renewingConn) closeIfRenewed() {
	if findExpiry(c.getCertificate(c.request)).After(c.expiry) {
		_ = c.Close()
	} else {
		c.scheduleCheck()
	}
}

// Close implements net.Conn.
func (c *renewingConn) Close() error {
	c.mutex.Lock()
	if c.isClosed = true; c.timer != nil {
		c.timer.Stop()
	}
	c.mutex.Unlock()
	return c.Conn.Close()
}
