package mirroring

import (
	"context"
	"sync"
)

// onDemand runs a function in one goroutine at a time, and has none while no run is requested.
type onDemand struct {
	mutex            sync.Mutex
	isRunning, isDue bool
}

// request calls run at least once more from its start, unless ctx ends. The caller must itself count in tasks.
func (d *onDemand) request(ctx context.Context, tasks *sync.WaitGroup, run func(context.Context)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isDue = true
	if d.isRunning {
		return
	}
	d.isRunning = true
	tasks.Go(func() {
		for d.takeRequest() && ctx.Err() == nil {
			run(ctx)
		}
	})
}

func (d *onDemand) takeRequest() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isRunning = d.isDue
	d.isDue = false
	return d.isRunning
}
