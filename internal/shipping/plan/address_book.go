package plan

import "sync"

// AddressBook has the address at which each node of an uplink was last reached. The zero value is ready for concurrent use.
type AddressBook struct{ addresses sync.Map }

// RecordLink notes that address has led to node.
func (b *AddressBook) RecordLink(node, address string) { b.addresses.Store(node, address) }

// TakeMoveAddresses returns those of all to dial for a move to node. It forgets a known
// address, so if that has become wrong, the next move tries all. The others fail their handshake.
func (b *AddressBook) TakeMoveAddresses(node string, all []string) []string {
	if address, isKnown := b.addresses.LoadAndDelete(node); isKnown {
		return []string{address.(string)}
	}
	return all
}
