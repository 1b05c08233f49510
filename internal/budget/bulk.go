package budget

import "context"

// ReadBulk is ReadPage in the class Replay, for a result of about maxBytes at most.
func ReadBulk(ctx context.Context, maxBytes int, read func() (byteCount int, err error)) error {
	c := findCall(ctx)
	if c == nil {
		_, err := read()
		return err
	}
	c.releasePage()
	result := c.owner.NewReservation(Replay)
	if result.Reserve(ctx, maxBytes) != nil {
		return newWaitError(ctx)
	}
	c.page = result
	byteCount, err := read()
	c.holdPage(byteCount)
	return err
}
