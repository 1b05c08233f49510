package consumergroup

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"os"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/log/history"
)

// retryInterval separates attempts after a transient error, and the reads of the state while shards move.
const retryInterval = 100 * time.Millisecond

var errClosed = errors.New("the group member is closed")

// Options configures a Member.
type Options struct {
	api.GroupSettings
	// MemberName starts the member's ID, and need not be unique. The default is the host name.
	MemberName string
	// Progress has the Page.Processed that the application stored last. The member is refused with the exact range if one of its events is lost.
	// Once the connected realm was restored or the group has passed a loss, a member needs Progress, LoadTokens or History.
	api.Progress
	// History is the one that such a refusal names. An operator passes it to confirm that the application has no result of a lost event.
	History api.HistoryID
	// Wait continues with live events. Without it, ReadPages ends once the member has its share of the shards and has read them to the head.
	Wait bool
	// Limit and ReuseBuffers are as in api.ReadEventsRequest.
	Limit        int
	ReuseBuffers bool
	// LoadTokens, unless it is nil, returns the Page.Tokens that the application has stored with its results. They replace
	// the group's saved tokens whenever the member starts to read. A shard without an entry starts at the beginning.
	// A call for all shards may precede the one for those of the member.
	LoadTokens func(ctx context.Context, shardIndexes []int) (map[int]api.Token, error)
}

// Page has consecutive events of the shards of one member, in the merged order. It is never empty.
type Page struct {
	Events []api.Event
	// StartsAssignment is true for the first page since the member's shards may have changed. Others may then have processed its streams.
	StartsAssignment bool
	token            api.Token
	processed        history.Token
	reader           *reader
}

// Processed returns the Options.Processed of the application's next run, once it has processed the page. It also covers all earlier pages and runs.
func (p Page) Processed() api.Token { return p.processed.Encode() }

// Tokens returns, by shard index, the tokens that resume the member's shards after the page. Only LoadTokens accepts them.
func (p Page) Tokens() map[int]api.Token {
	tokens, reached := map[int]api.Token{}, decodeToken(p.token)
	for _, index := range p.reader.indexes {
		start := p.reader.starts[index]
		tokens[index] = p.reader.layout + layoutSeparator + advanceToken(start.token, reached, start.origins)
	}
	return tokens
}

// Member is one member of a consumer group. A goroutine saves its progress, renews its lease and joins again after an eviction.
type Member struct {
	id      string
	store   api.Store
	options Options
	// group belongs to the goroutine of reportContinuously, and then to Close.
	group *group
	// lifetime is canceled by Close, or with the error that ends the membership.
	lifetime       context.Context
	cancelLifetime context.CancelCauseFunc
	reporter       sync.WaitGroup
	reportNeeded   chan struct{}
	// changed reports a change of session or leaseExpiry, and the first acknowledgement of a session.
	changed notify.Broadcaster

	mutex       sync.Mutex
	session     *session
	leaseExpiry time.Time
	// processed covers every event that the application has received. Its points are never modified.
	processed history.Token
	// lastAcknowledged outlasts a session, because the application may repeat that call of Acknowledge in the next one.
	lastAcknowledged eventKey
}

// eventKey identifies a delivered event.
type eventKey struct {
	Cursor   api.Cursor
	History  api.HistoryID
	Position api.Position
}

func newEventKey(event *api.Event) eventKey {
	return eventKey{event.Cursor, event.History, event.Position}
}

// session is the time in which the shards of a member do not change. Member.mutex guards the fields from isStarted on.
type session struct {
	state state
	// ctx is canceled under Member.mutex. The session then delivers no further page.
	ctx  context.Context
	stop context.CancelFunc

	isStarted, isAwaitingLease bool
	tracker                    history.Tracker
	// loadedTokens is the result of Options.LoadTokens until the group has it.
	loadedTokens map[int]api.Token
	// lastToken is that of the last page, whose predecessors have skipCount skipped events.
	lastToken                 api.Token
	skipCount, savedSkipCount int
	delivered, saved          api.Cursor
	acknowledged              eventKey
	// hasRedelivered is true if the session has delivered Member.lastAcknowledged as its first event.
	hasRedelivered bool
}

func (s *session) isAcknowledged() bool { return s.acknowledged.Cursor == s.delivered }

// Join adds a member to the group name, which it creates if necessary. The caller must Close it.
func Join(ctx context.Context, store api.Store, name string, options Options) (*Member, error) {
	hostName, _ := os.Hostname() // An empty name has a default.
	options.MemberName = cmp.Or(options.MemberName, hostName)
	joined, id, err := joinGroup(ctx, store, name, &options)
	if err != nil {
		return nil, err
	}
	options.GroupSettings = *joined.state.settings
	m := &Member{id: id, store: store, options: options, group: joined, reportNeeded: make(chan struct{}, 1)}
	m.processed = joined.state.findProcessed(options.Progress)
	m.lifetime, m.cancelLifetime = context.WithCancelCause(context.WithoutCancel(ctx))
	m.startSession()
	m.reporter.Go(m.reportContinuously)
	return m, nil
}

// ID returns the member's ID in the group's status.
func (m *Member) ID() string { return m.id }

// Processed is Page.Processed for the last delivered page, or for the start of the member.
func (m *Member) Processed() api.Token {
	processed := m.getProcessed()
	return processed.Encode()
}

func (m *Member) getProcessed() history.Token {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.processed
}

// ReadPages yields the events of the member's shards, in order per stream. With Wait it retries transient errors. Shards move only
// when every delivered event is acknowledged, so an acknowledgement must not wait for a further page. A further call also waits for that.
func (m *Member) ReadPages(ctx context.Context) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(m.lifetime, func() { cancel(context.Cause(m.lifetime)) })()
		for current := (*session)(nil); m.changed.WaitUntil(ctx, func() bool { return m.takeSession(&current) }) == nil; {
			isFinished, err := m.deliverSession(ctx, current, yield)
			isInterrupted := current.ctx.Err() != nil || ctx.Err() != nil
			m.updateSession(current.stop)
			if isFinished {
				return
			}
			if err != nil && !isInterrupted && !m.shouldRetry(err) {
				yield(Page{}, err)
				return
			}
			if !isInterrupted {
				_ = notify.Sleep(ctx, retryInterval)
			}
			if ctx.Err() != nil {
				break
			}
		}
		yield(Page{}, context.Cause(ctx))
	}
}

func (m *Member) takeSession(taken **session) (isNew bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*taken, isNew = m.session, !m.session.isStarted
	m.session.isStarted = true
	return isNew
}

// updateSession calls change under the mutex, and requests a report once a stopped session is drained.
func (m *Member) updateSession(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	if m.session.ctx.Err() != nil && m.session.isAcknowledged() {
		notify.Signal(m.reportNeeded)
	}
}

func (m *Member) openReader(ctx context.Context, current *session) (*reader, error) {
	start, indexes := current.state.clone(), current.state.listShards(m.id)
	if m.options.LoadTokens != nil {
		tokens, err := m.loadStartTokens(ctx, &start, indexes)
		if err != nil {
			return nil, err
		}
		for _, index := range indexes {
			start.shards[index].Token = tokens[index]
		}
		m.updateSession(func() { current.loadedTokens = tokens })
	}
	opened := newStrictReader(&start, indexes)
	opened.request.Wait, opened.request.Limit, opened.request.ReuseBuffers = m.options.Wait, m.options.Limit, m.options.ReuseBuffers
	m.updateSession(func() { current.tracker.Token = decodeToken(opened.request.Token) })
	if err := opened.checkStarts(ctx, m.store); err != nil {
		return nil, err
	}
	// A reset starts a session, and the group's tokens then no longer show the loss.
	return opened, CheckProcessed(ctx, m.store, m.options.Filter(), m.Processed())
}

// deliverSession reports whether ReadPages has to end without an error.
func (m *Member) deliverSession(ctx context.Context, current *session, yield func(Page, error) bool) (isFinished bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	opened, err := m.openReader(ctx, current)
	if err != nil {
		return false, err
	}
	if len(opened.indexes) > 0 {
		var eventCount uint64
		for page, err := range api.ReplayPages(ctx, m.store, opened.request) {
			start := opened.request.Token
			if err == nil {
				err = opened.selectEvents(ctx, m.store, &page)
			}
			if err != nil {
				return false, err
			}
			for _, part := range m.splitAtRedelivery(current, page, start) {
				processed, err := advanceProcessed(ctx, m.store, m.options.Filter(), m.getProcessed(), &part)
				if err == nil {
					err = m.changed.WaitUntil(ctx, func() bool { return m.admitPage(current, &part, opened.skipCount) })
				}
				if err != nil {
					return false, err
				}
				m.updateSession(func() { m.processed = processed })
				if len(part.Events) > 0 && !yield(Page{part.Events, eventCount == 0, part.Token, processed, opened}, nil) {
					return true, nil
				}
				eventCount += uint64(len(part.Events))
			}
		}
	}
	if !m.options.Wait && !current.state.mayGainShards(m.id) {
		return current.ctx.Err() == nil, nil
	}
	<-ctx.Done()
	return false, nil
}

// splitAtRedelivery divides page, which follows the token start, before the last acknowledged event of an earlier session. A repetition of that
// acknowledgement equals the one of the redelivery, so admitPage withholds that event while it would cover unprocessed predecessors.
func (m *Member) splitAtRedelivery(current *session, page api.EventPage, start api.Token) []api.EventPage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := 1; index < len(page.Events) && current.acknowledged.Cursor == 0; index++ {
		if newEventKey(&page.Events[index]) == m.lastAcknowledged {
			rest := page
			rest.Events = page.Events[index:]
			return []api.EventPage{history.TruncatePage(page, start, index), rest}
		}
	}
	return []api.EventPage{page}
}

// admitPage records the delivery of page, unless the session has stopped, or a renewal of the lease or an acknowledgement must come first.
func (m *Member) admitPage(current *session, page *api.EventPage, skipCount int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if current.ctx.Err() != nil {
		return false
	}
	if len(page.Events) > 0 {
		isRedelivery := newEventKey(&page.Events[0]) == m.lastAcknowledged
		if isRedelivery && !current.isAcknowledged() {
			return false
		}
		// The monotonic clock does not count a suspension of the host.
		now := time.Now()
		current.isAwaitingLease = !now.Before(m.leaseExpiry) || !now.Round(0).Before(m.leaseExpiry)
		if current.isAwaitingLease {
			notify.Signal(m.reportNeeded)
			return false
		}
		current.tracker.AddPage(page)
		current.hasRedelivered = current.hasRedelivered || isRedelivery
		current.delivered = page.Events[len(page.Events)-1].Cursor
	}
	current.lastToken, current.skipCount = page.Token, skipCount
	return true
}

// Acknowledge records that event, and every event that the member received before it, has been processed.
// Calls must be in the order of delivery, from any goroutine, and the last one may be repeated. It does not wait for the save.
func (m *Member) Acknowledge(event api.Event) {
	key, isFirstOfSession := newEventKey(&event), false
	m.updateSession(func() {
		current := m.session
		isRepetition := key == m.lastAcknowledged && !current.hasRedelivered
		if !isRepetition && current.acknowledged.Cursor < key.Cursor && key.Cursor <= current.delivered {
			isFirstOfSession = current.acknowledged.Cursor == 0
			current.acknowledged, m.lastAcknowledged = key, key
		}
	})
	if isFirstOfSession {
		m.changed.Broadcast()
	}
}

// Close saves the acknowledged progress and leaves the group. Other members get the unacknowledged events.
func (m *Member) Close() error {
	m.cancelLifetime(errClosed)
	m.reporter.Wait()
	last, _ := m.buildReport()
	last.isLeaving = true
	return m.group.submitReport(context.WithoutCancel(m.lifetime), last)
}
