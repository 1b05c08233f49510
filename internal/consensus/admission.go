package consensus

// CheckAdmission returns api.CodeOverloaded if Propose would now. It lets a server refuse a request before decoding it.
func (n *Node) CheckAdmission() error {
	n.lockForRequest(n.mutex.Lock)
	defer n.mutex.Unlock()
	if refusal := n.core.CheckAdmission(); refusal != nil {
		return new(*refusal)
	}
	return nil
}
