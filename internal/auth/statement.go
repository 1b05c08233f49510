package auth

import (
	"crypto/x509"
	"encoding/json"
	"fmt"
)

// statementPrefix keeps the signature of a statement from being valid in any other protocol.
const statementPrefix = "realmlog statement\x00"

// signedStatement has no Chain and no Signature without TLS.
type signedStatement struct {
	Text      []byte   `json:"text"`
	Chain     [][]byte `json:"chain,omitempty"`
	Signature []byte   `json:"signature,omitempty"`
}

// SignStatement returns text with the node's signature, so that other realms can pass it on but not forge it.
func (a *Authority) SignStatement(text []byte) (_ []byte, err error) {
	statement := signedStatement{Text: text}
	if a.RequiresCredentials() {
		if statement.Signature, statement.Chain, err = a.Sign(append([]byte(statementPrefix), text...)); err != nil {
			return nil, err
		}
	}
	return json.Marshal(statement)
}

// VerifyStatement returns the text of a result of SignStatement. With TLS, its signer must be a node of realm whose certificate is valid now.
func (a *Authority) VerifyStatement(signed []byte, realm string) (text []byte, _ error) {
	var statement signedStatement
	if err := json.Unmarshal(signed, &statement); err != nil || !a.RequiresCredentials() {
		return statement.Text, err
	}
	chain := make([]*x509.Certificate, len(statement.Chain))
	for index, encoded := range statement.Chain {
		var err error
		if chain[index], err = x509.ParseCertificate(encoded); err != nil {
			return nil, err
		}
	}
	if err := a.CheckSigner(realm, chain); err != nil {
		return nil, err
	}
	if err := chain[0].CheckSignature(x509.ECDSAWithSHA256, append([]byte(statementPrefix), statement.Text...), statement.Signature); err != nil {
		return nil, fmt.Errorf("the signature does not match the statement: %w", err)
	}
	return statement.Text, nil
}
