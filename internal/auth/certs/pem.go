package certs

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

const (
	certificateBlock = "CERTIFICATE"
	revocationBlock  = "X509 CRL"
	keyBlock         = "PRIVATE KEY"
)

// writePEM replaces path atomically. Only the owner can read a private key.
func writePEM(path, blockType string, der []byte) error {
	err := vfs.WriteFileAtomic(new(vfs.OS), path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der}))
	if err != nil || blockType == keyBlock {
		return err
	}
	return os.Chmod(path, 0o644)
}

func writeKeyPair(files Files, certificateDER []byte, key crypto.Signer) error {
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(files.Key, keyBlock, keyDER); err != nil {
		return err
	}
	return writePEM(files.Certificate, certificateBlock, certificateDER)
}

// readPEM parses every block of blockType in the file at path. It returns at least one value, or an error.
func readPEM[T any](path, blockType string, parse func([]byte) (*T, error)) (values []*T, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType {
			continue
		}
		value, err := parse(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		values = append(values, value)
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("%s has no PEM block of type %s", path, blockType)
	}
	return values, nil
}

// ReadCertificate reads the first certificate of a PEM file.
func ReadCertificate(path string) (*x509.Certificate, error) {
	certificates, err := readPEM(path, certificateBlock, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	return certificates[0], nil
}
