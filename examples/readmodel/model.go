package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"

	_ "modernc.org/sqlite"

	"github.com/kolvana/realmlog/api"
)

const schema = `
CREATE TABLE IF NOT EXISTS stock (item TEXT PRIMARY KEY, quantity INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS tokens (shard INTEGER PRIMARY KEY, token TEXT NOT NULL)`

var errTokenChanged = errors.New("another instance has committed events of this shard")

type stockChange struct {
	Item  string `json:"item"`
	Delta int64  `json:"delta"`
}

// model is one instance's connection to the database.
type model struct {
	database *sql.DB
	// tokens has, by shard index, the token that the next events continue.
	tokens map[int]api.Token
}

func openModel(ctx context.Context, path string) (*model, error) {
	database, err := sql.Open("sqlite", "file:"+url.PathEscape(path)+"?_txlock=immediate&_pragma=busy_timeout(60000)")
	if err != nil {
		return nil, err
	}
	if _, err := database.ExecContext(ctx, schema); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &model{database: database}, nil
}

const selectToken = `SELECT coalesce(max(token), '') FROM tokens WHERE shard = ?`

// loadTokens is called whenever the instance starts to read the shards with indexes.
func (m *model) loadTokens(ctx context.Context, indexes []int) (map[int]api.Token, error) {
	m.tokens = map[int]api.Token{}
	for _, index := range indexes {
		var token api.Token
		if err := m.database.QueryRowContext(ctx, selectToken, index).Scan(&token); err != nil {
			return nil, err
		}
		m.tokens[index] = token
	}
	return m.tokens, nil
}

// applyEvents commits the changes of events together with the tokens that follow them.
func (m *model) applyEvents(ctx context.Context, events []api.Event, tokens map[int]api.Token) error {
	transaction, err := m.database.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }() // It fails after a commit.
	for index, token := range tokens {
		if err := swapToken(ctx, transaction, index, m.tokens[index], token); err != nil {
			return fmt.Errorf("shard %d: %w", index, err)
		}
	}
	for _, event := range events {
		var change stockChange
		if err := json.Unmarshal(event.Data, &change); err != nil {
			return fmt.Errorf("version %d of stream %s: %w", event.Version, event.Stream, err)
		}
		const addDelta = `INSERT INTO stock VALUES (?, ?) ON CONFLICT DO UPDATE SET quantity = quantity + excluded.quantity`
		if _, err := transaction.ExecContext(ctx, addDelta, change.Item, change.Delta); err != nil {
			return err
		}
	}
	if err := transaction.Commit(); err != nil {
		return err
	}
	m.tokens = tokens
	return nil
}

// swapToken fences an instance that was paused past its lease while another applied the same events.
func swapToken(ctx context.Context, transaction *sql.Tx, index int, expected, next api.Token) error {
	var stored api.Token
	if err := transaction.QueryRowContext(ctx, selectToken, index).Scan(&stored); err != nil {
		return err
	}
	if stored != expected {
		return errTokenChanged
	}
	_, err := transaction.ExecContext(ctx, `INSERT OR REPLACE INTO tokens VALUES (?, ?)`, index, next)
	return err
}
