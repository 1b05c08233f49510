package worker

import "time"

// WithShutdownTimeout returns c with timeout instead of defaultShutdownTimeout.
func (c Config) WithShutdownTimeout(timeout time.Duration) Config {
	c.shutdownTimeout = timeout
	return c
}
