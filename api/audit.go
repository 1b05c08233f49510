package api

import "encoding/json"

// AuditStream returns the stream with the audit trail of realm. No client can append to it.
// The type of each event is the action, and its data is an AuditRecord as JSON.
func AuditStream(realm string) string { return realm + "/$audit" }

// AuditRecord says who has requested an administrative action.
type AuditRecord struct {
	User string `json:"user"`
	// Node has received the request.
	Node   string `json:"node"`
	Target string `json:"target,omitempty"`
	// Details has the parameters of the request, without secrets.
	Details json.RawMessage `json:"details,omitempty"`
	// Error is set in a second record if the action has then failed, or its outcome is unknown.
	Error string `json:"error,omitempty"`
}
