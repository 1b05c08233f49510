package budget

import (
	"context"
)

const (
	// Small pages may exceed the class Read by 1/overdraftShare of its maximum.
	overdraftShare = 16
	// A page is small below 1/smallPageShare of the unused overdraft, so stalled ones leave room for smaller ones.
	smallPageShare = 32
	// Single reads of larger pages may use 1/largePageShare of the overdraft, and leave as much for small pages. Stalled subscribers would exhaust that.
	largePageShare = 4
	// maxTrialReads bounds the reads whose pages are not charged yet. Each has at most one event more than a small page.
	maxTrialReads = 4
)

// ReadRepeatablePage is ReadPage for a read that may be called twice. The size of a page is known only once it is read. So instead
// of waiting for memory, it first tries whether the page is small, or is a single read that fits the overdraft if it ends early. If not, it calls discard, which must drop every reference to the page.
func ReadRepeatablePage(ctx context.Context, maxItems int, read func(PageLimit) (byteCount int, err error), discard func()) error {
	if c := findCall(ctx); c != nil {
		c.releasePage()
		if isComplete, err := c.trySmallPage(ctx, maxItems, read, discard); isComplete || err != nil {
			return err
		}
	}
	return ReadPage(ctx, maxItems, read)
}

func (c *call) trySmallPage(ctx context.Context, maxItems int, read func(PageLimit) (int, error), discard func()) (isComplete bool, _ error) {
	b := c.owner.budget
	limit := b.selectPageLimit(maxItems, c.isSubscription)
	if !b.needsTrialRead(limit.countReservedBytes()) {
		return false, nil
	}
	if b.trialReads.Acquire(ctx, 1) != nil {
		return false, newWaitError(ctx)
	}
	defer b.trialReads.Release(1)
	smallPageBytes := b.computeSmallPageBytes()
	// A page below this size was not cut by it.
	limit.MaxBytes = min(limit.MaxBytes, smallPageBytes)
	byteCount, err := read(limit)
	if err == nil && (byteCount < smallPageBytes || !c.isSubscription && b.admitsLargePage(byteCount)) {
		c.page = c.owner.NewReservation(Read)
		c.page.isOverdraft, c.page.isLargePage = true, byteCount >= smallPageBytes
		c.holdPage(byteCount)
		return true, nil
	}
	discard()
	return false, err
}

// needsTrialRead reports whether a reservation of byteCount would wait.
func (b *Budget) needsTrialRead(byteCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := &b.classes[Read]
	return state.turns.Len() > 0 || !b.hasRoom(state, int64(byteCount))
}

func (b *Budget) computeSmallPageBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := &b.classes[Read]
	return int(max(1, (state.maxBytes/overdraftShare-state.overdraftBytes)/smallPageShare))
}

func (b *Budget) admitsLargePage(byteCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := &b.classes[Read]
	maxOverdraftBytes := state.maxBytes / overdraftShare
	shareBytes := maxOverdraftBytes / largePageShare
	return state.largePageBytes+int64(byteCount) < shareBytes && state.overdraftBytes+int64(byteCount) < maxOverdraftBytes-shareBytes
}
