package auth

import (
	"context"
	"crypto/sha256"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/crypto/bcrypt"

	"github.com/kolvana/realmlog/api"
)

// maxWrongPasswords bounds the remembered failures of all users.
const maxWrongPasswords = 4096

// passwordVerifier runs bcrypt once per hash and password. The users take turns, so the attempts of one delay another by at most one run.
type passwordVerifier struct {
	// slot bounds the CPU that wrong passwords can use.
	slot chan struct{}
	// userSlots has a channel per user name, whose holder may wait for slot.
	userSlots sync.Map
	// right has the digest of the last right attempt per user name. A digest covers the hash, so it outlasts no change of the password.
	right sync.Map
	wrong *lru.Cache[[sha256.Size]byte, struct{}]
	// compare is bcrypt.CompareHashAndPassword.
	compare func(hash, password []byte) error
}

func newPasswordVerifier() *passwordVerifier {
	wrong, _ := lru.New[[sha256.Size]byte, struct{}](maxWrongPasswords) // It fails only for a size below 1.
	return &passwordVerifier{slot: make(chan struct{}, 1), wrong: wrong, compare: bcrypt.CompareHashAndPassword}
}

// verifyPassword accepts a nil user.
func (v *passwordVerifier) verifyPassword(ctx context.Context, user *User, password string) error {
	if user == nil {
		return errWrongPassword
	}
	digest := sha256.Sum256([]byte(user.PasswordBcrypt + "\x00" + password))
	findResult := func() (isKnown bool, _ error) {
		if right, _ := v.right.Load(user.Name); right == digest {
			return true, nil
		}
		_, isKnown = v.wrong.Get(digest)
		return isKnown, errWrongPassword
	}
	if isKnown, err := findResult(); isKnown {
		return err
	}
	userSlot, _ := v.userSlots.LoadOrStore(user.Name, make(chan struct{}, 1))
	for _, slot := range []chan struct{}{userSlot.(chan struct{}), v.slot} {
		select {
		case slot <- struct{}{}:
			defer func() { <-slot }()
		case <-ctx.Done():
			return api.Errorf(api.CodeOverloaded, "the password check did not start: %v", ctx.Err())
		}
		if isKnown, err := findResult(); isKnown {
			return err
		}
	}
	if v.compare([]byte(user.PasswordBcrypt), []byte(password)) != nil {
		v.wrong.Add(digest, struct{}{})
		return errWrongPassword
	}
	v.right.Store(user.Name, digest)
	return nil
}
