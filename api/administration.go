package api

import (
	"context"
	"time"
)

// Administration manages the revocations, users and link settings of a fleet. Only headquarters accepts changes, which take
// effect at each site once it is connected. Any node lists what it enforces. Methods return *Error.
//
// A request with an ID is idempotent. Without one, a retry after CodeOutcomeUnknown may be refused as a repetition.
type Administration interface {
	// RevokeCertificates cannot be undone. Certificates that are issued later are valid.
	RevokeCertificates(ctx context.Context, request RevokeRequest) (Revocation, error)
	ListRevocations(ctx context.Context, request PageRequest) (RevocationList, error)
	AddUser(ctx context.Context, request AddUserRequest) (User, error)
	RemoveUser(ctx context.Context, request RemoveUserRequest) (User, error)
	ListUsers(ctx context.Context, request PageRequest) (UserList, error)
	SetLinkSetting(ctx context.Context, request SetLinkRequest) (LinkSetting, error)
	ListLinkSettings(ctx context.Context, request PageRequest) (LinkSettingList, error)
}

// Limits of Administration.
const (
	// MaxUserRules bounds the realm patterns of a user, and its grants.
	MaxUserRules = 100
	// MinSharedPasswordLength applies to a user of several realms, because each has the hash of its password.
	MinSharedPasswordLength = 16
)

// PageRequest selects one page of a list.
type PageRequest struct {
	// After is the Next of the previous page.
	After string `json:"after,omitempty"`
	// Limit is as in ReadStreamRequest.
	Limit int `json:"limit,omitempty"`
}

// RevokeRequest selects the certificates that have been issued for Realm so far. Name and Serial narrow the selection.
type RevokeRequest struct {
	ID    string `json:"id,omitempty"`
	Realm string `json:"realm"`
	// Name is that of a node or user.
	Name string `json:"name,omitempty"`
	// Serial is in hexadecimal.
	Serial string `json:"serial,omitempty"`
	// AllowUnknownRealm accepts a Realm that has never connected.
	AllowUnknownRealm bool `json:"allow_unknown_realm,omitempty"`
}

// Revocation covers the certificate with Serial, or else those that were issued until Time.
type Revocation struct {
	Realm  string    `json:"realm"`
	Name   string    `json:"name,omitempty"`
	Serial string    `json:"serial,omitempty"`
	Time   time.Time `json:"time"`
}

// RevocationList is one page. Next is empty on the last one.
type RevocationList struct {
	Revocations []Revocation `json:"revocations"`
	Next        string       `json:"next,omitempty"`
	// ConfirmedRealms have confirmed to the answering node that they have saved its revocations, users and link settings. Only the first page has them.
	ConfirmedRealms []string `json:"confirmed_realms,omitempty"`
}

// AddUserRequest adds a user, who logs in with Token, with Password, or with a certificate that is issued later.
type AddUserRequest struct {
	ID   string `json:"id,omitempty"`
	Name string `json:"name"`
	// Realms has path.Match patterns of the realms that accept the user.
	Realms []string `json:"realms"`
	// Grants have the form ROLE or ROLE:STREAM_PREFIX.
	Grants []string `json:"grants,omitempty"`
	// Token is "rlt_" and at least 26 random characters of the base32 alphabet.
	Token    string `json:"token,omitempty"`
	Password string `json:"password,omitempty"`
	// Replace allows an existing user, whose token and password become invalid. Its certificates stay valid.
	Replace bool `json:"replace,omitempty"`
}

// RemoveUserRequest removes a user from all its realms.
type RemoveUserRequest struct {
	ID   string `json:"id,omitempty"`
	Name string `json:"name"`
}

// User is a user that headquarters has published.
type User struct {
	Name     string   `json:"name"`
	Realms   []string `json:"realms"`
	Grants   []string `json:"grants"`
	HasToken bool     `json:"has_token"`
	// HasPassword is true if the answering node has the hash of a password.
	HasPassword bool `json:"has_password"`
}

// UserList is one page. Next is empty on the last one.
type UserList struct {
	Users []User `json:"users"`
	Next  string `json:"next,omitempty"`
}

// LinkSetting replaces the bandwidth caps in the configuration of the sites that match the pattern Realms. 0 is no cap.
// A site's own name takes precedence over other patterns, and a longer pattern over a shorter one.
type LinkSetting struct {
	Realms                string  `json:"realms"`
	UploadMbitPerSecond   float64 `json:"upload_mbit_s"`
	DownloadMbitPerSecond float64 `json:"download_mbit_s"`
}

// SetLinkRequest stores or removes the setting of one pattern.
type SetLinkRequest struct {
	ID string `json:"id,omitempty"`
	LinkSetting
	Remove bool `json:"remove,omitempty"`
}

// LinkSettingList is one page. Next is empty on the last one.
type LinkSettingList struct {
	LinkSettings []LinkSetting `json:"link_settings"`
	Next         string        `json:"next,omitempty"`
}
