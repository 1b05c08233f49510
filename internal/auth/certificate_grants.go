package auth

// ParseGrants parses the text forms of grants.
func ParseGrants(texts []string) ([]Grant, error) {
	grants := make([]Grant, len(texts))
	for index, text := range texts {
		if err := grants[index].UnmarshalText([]byte(text)); err != nil {
			return nil, err
		}
	}
	return grants, nil
}

// newCertificatePrincipal serves a client whose certificate has its grants, and which therefore needs no user entry.
func newCertificatePrincipal(name string, grantTexts []string) (*Principal, error) {
	grants, err := ParseGrants(grantTexts)
	if err != nil {
		return nil, err
	}
	return &Principal{Name: name, Grants: grants}, nil
}
