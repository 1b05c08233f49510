package checkpoint

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// The pages of a mirror's checkpoint have events of one realm in the log of another, whose readers may
// have no right to them. So they are encrypted with a key from the mirror's chain hash, which only a holder of that log knows.

func (r Root) deriveKey(purpose string, content []byte) []byte {
	digest := hmac.New(sha256.New, r.Floor.Hash[:])
	digest.Write([]byte(purpose))
	digest.Write(content)
	return digest.Sum(nil)
}

func (r Root) newCipher() cipher.AEAD {
	// Both calls fail only for a wrong key size or block size.
	block, _ := aes.NewCipher(r.deriveKey("key", nil))
	pageCipher, _ := cipher.NewGCM(block)
	return pageCipher
}

// encryptPage derives the nonce from the page, so that the result is deterministic.
func (r Root) encryptPage(encoded []byte) []byte {
	if !r.isEncrypted {
		return encoded
	}
	pageCipher, compressed := r.newCipher(), zstd.EncodeTo(nil, encoded)
	nonce := r.deriveKey("nonce", compressed)[:pageCipher.NonceSize()]
	return pageCipher.Seal(nonce, nonce, compressed, nil)
}

// decryptPage returns memory that stored does not share.
func (r Root) decryptPage(stored []byte) ([]byte, error) {
	if !r.isEncrypted {
		return append([]byte(nil), stored...), nil
	}
	pageCipher := r.newCipher()
	if len(stored) < pageCipher.NonceSize() {
		return nil, fmt.Errorf("%w: encrypted page of %d bytes", bincodec.ErrMalformed, len(stored))
	}
	compressed, err := pageCipher.Open(nil, stored[:pageCipher.NonceSize()], stored[pageCipher.NonceSize():], nil)
	if err != nil {
		return nil, err
	}
	return zstd.DecodeTo(nil, compressed)
}
