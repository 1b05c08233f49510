package service

import "github.com/kolvana/realmlog/api"

// Admission refuses appends before they are decoded, which would take much of an
// overloaded node's time. The zero value admits all.
type Admission struct {
	// CheckNode returns the node's refusal for overload, or nil.
	CheckNode     func() error
	CountRefusals func(appendCount int)
}

// AdmitAppends returns nil or the refusal of appendCount appends. The parameter
// isBacklogged is true if their client queues appends faster than the node takes them.
func (a Admission) AdmitAppends(appendCount int, isBacklogged bool) (refusal error) {
	if a.CheckNode == nil {
		return nil
	}
	if isBacklogged {
		refusal = api.Errorf(api.CodeOverloaded, "the client sends faster than the node commits; retry later")
	} else if refusal = a.CheckNode(); refusal == nil {
		return nil
	}
	a.CountRefusals(appendCount)
	return refusal
}
