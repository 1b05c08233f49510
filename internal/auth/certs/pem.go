package certs

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/kolvana/realmlog/internal/vfs"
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

func readPEM[T any](path, blockType string, parse func([]byte) (*T, error)) (*T, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("%s does not start with a PEM block of type %s", path, blockType)
	}
	value, err := parse(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// ReadCertificate reads a PEM certificate.
func ReadCertificate(path string) (*x509.Certificate, error) {
	return readPEM(path, certificateBlock, x509.ParseCertificate)
}

// EncodeRevocations returns list in the format of ReadRevocations.
func EncodeRevocations(list *x509.RevocationList) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: revocationBlock, Bytes: list.Raw})
}

// ReadRevocations reads a PEM revocation list and checks that ca signed it.
func ReadRevocations(path string, ca *x509.Certificate) (*x509.RevocationList, error) {
	list, err := readPEM(path, revocationBlock, x509.ParseRevocationList)
	if err != nil {
		return nil, err
	}
	if err := list.CheckSignatureFrom(ca); err != nil {
		return nil, fmt.Errorf("%s is not signed by the CA: %w", path, err)
	}
	return list, nil
}
