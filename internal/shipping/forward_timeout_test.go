package shipping

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/budget"
)

func TestForwardTimeoutOutlastsTheTransferOverASharedSlowLink(t *testing.T) {
	// Four appends share 64 kbit/s.
	const bytesPerSecond = 64_000 / 8 / 4
	synctest.Test(t, func(t *testing.T) {
		for _, byteCount := range []int{150_000, 8 << 20} {
			var err error
			response := newForwarder(&Shipper{config: Config{Budget: budget.New(budget.DefaultCapacity)}}).runAdmitted(t.Context(), "hq", byteCount, func(ctx context.Context) forwardResponse {
				err = notify.Sleep(ctx, time.Duration(byteCount/bytesPerSecond)*time.Second)
				return forwardResponse{}
			})
			require.Nil(t, response.Error)
			require.NoError(t, err, "%d bytes", byteCount)
		}
	})
}
