package certs

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"strings"
)

const (
	certificateBlock = "CERTIFICATE"
	revocationBlock  = "X509 CRL"
	keyBlock         = "PRIVATE KEY"
)

// WritePublicFile replaces path atomically with content that every user may read.
func WritePublicFile(path string, content []byte) error {
	if err := writeFileAtomic(path, content); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}

// WriteKeys replaces path atomically. Only its owner can read it.
func WriteKeys(path string, keys ...crypto.Signer) error {
	content, err := EncodeKeys(keys...)
	if err != nil {
		return err
	}
	return writeFileAtomic(path, content)
}

// EncodeKeys returns keys in the format of ParseKeys.
func EncodeKeys(keys ...crypto.Signer) (content []byte, err error) {
	for _, key := range keys {
		der, err := x509.MarshalPKCS8PrivateKey(key)
		if err != nil {
			return nil, err
		}
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: der})...)
	}
	return content, nil
}

// ParseKeys parses all PEM private keys in content. It returns at least one, or an error.
func ParseKeys(content []byte) ([]crypto.Signer, error) {
	return parsePEM(content, keyBlock, parseKey)
}

// parseKey accepts the encodings that crypto/tls does, because another tool may have created the CA.
func parseKey(der []byte) (crypto.Signer, error) {
	if key, err := x509.ParseECPrivateKey(der); err == nil {
		return key, nil
	}
	if key, err := x509.ParsePKCS1PrivateKey(der); err == nil {
		return key, nil
	}
	key, err := x509.ParsePKCS8PrivateKey(der)
	if signer, isSigner := key.(crypto.Signer); isSigner || err != nil {
		return signer, err
	}
	return nil, fmt.Errorf("a key of type %T cannot sign", key)
}

func writeKeyPair(files Files, chain []*x509.Certificate, key crypto.Signer) error {
	if err := WriteKeys(files.Key, key); err != nil {
		return err
	}
	return WritePublicFile(files.Certificate, EncodeCertificates(chain...))
}

// parsePEM parses every block of content whose type ends with blockType. It returns at least one value, or an error.
func parsePEM[T any](content []byte, blockType string, parse func([]byte) (T, error)) (values []T, err error) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if !strings.HasSuffix(block.Type, blockType) {
			continue
		}
		value, err := parse(block.Bytes)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("there is no PEM block of type %s", blockType)
	}
	return values, nil
}

// ParseCertificates parses all PEM certificates in content. It returns at least one, or an error.
func ParseCertificates(content []byte) ([]*x509.Certificate, error) {
	return parsePEM(content, certificateBlock, x509.ParseCertificate)
}

// EncodeCertificates returns certificates in the format of ParseCertificates.
func EncodeCertificates(certificates ...*x509.Certificate) (content []byte) {
	for _, certificate := range certificates {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: certificate.Raw})...)
	}
	return content
}

// ReadCertificate reads the first certificate of a PEM file.
func ReadCertificate(path string) (*x509.Certificate, error) {
	certificates, err := ReadRoots(path)
	if err != nil {
		return nil, err
	}
	return certificates[0], nil
}
