package auth

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWrongPasswordsOfOneUserDoNotDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		verifier := newPasswordVerifier()
		var runCount atomic.Int32
		verifier.compare = func(hash, password []byte) error {
			runCount.Add(1)
			if time.Sleep(time.Second); string(hash) != string(password) {
				return errors.New("mismatch")
			}
			return nil
		}
		sensors, gateway := &User{Name: "sensors", PasswordBcrypt: "new"}, &User{Name: "gateway", PasswordBcrypt: "right"}
		var devices sync.WaitGroup
		for index := range 200 {
			devices.Go(func() {
				assert.ErrorIs(t, verifier.verifyPassword(t.Context(), sensors, fmt.Sprint("old-", index%50)), errWrongPassword)
			})
		}
		synctest.Wait()
		start := time.Now()
		require.NoError(t, verifier.verifyPassword(t.Context(), gateway, "right"))
		require.Equal(t, 2*time.Second, time.Since(start))
		devices.Wait()
		require.NoError(t, verifier.verifyPassword(t.Context(), gateway, "right"))
		require.EqualValues(t, 51, runCount.Load())

		require.ErrorIs(t, verifier.verifyPassword(t.Context(), &User{Name: "gateway", PasswordBcrypt: "changed"}, "right"), errWrongPassword)
		require.NoError(t, verifier.verifyPassword(t.Context(), &User{Name: "sensors", PasswordBcrypt: "old-1"}, "old-1"))
	})
}
