// Command readmodel keeps the stock of each item over all sites in SQLite. Any count of instances can share the database.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

const groupName = "stock"

func main() {
	endpoints := flag.String("endpoint", os.Getenv("REALMLOG_ENDPOINT"), "comma-separated addresses of headquarters")
	path := flag.String("database", "stock.db", "path of the SQLite database")
	leaseTimeout := flag.Duration("lease-timeout", api.DefaultGroupLease, "time until a failed instance is replaced")
	flag.Parse()
	if err := runInstance(strings.Split(*endpoints, ","), *path, api.Duration(*leaseTimeout)); err != nil {
		log.Fatal(err)
	}
}

func runInstance(endpoints []string, path string, leaseTimeout api.Duration) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	store, err := client.New(client.Config{Endpoints: endpoints})
	if err != nil {
		return err
	}
	defer store.Close()
	stock, err := openModel(ctx, path)
	if err != nil {
		return err
	}
	defer stock.database.Close()
	options := client.GroupOptions{
		GroupSettings: api.GroupSettings{StreamPrefix: "site-*/inventory/", Types: []string{"StockChanged"}, LeaseTimeout: leaseTimeout},
		Wait:          true, LoadTokens: stock.loadTokens,
	}
	for {
		err := followGroup(ctx, store, stock, options)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, errTokenChanged) {
			return err
		}
		log.Printf("joining again: %v", err)
	}
}

func followGroup(ctx context.Context, store api.Store, stock *model, options client.GroupOptions) error {
	member, err := client.JoinGroup(ctx, store, groupName, options)
	if err != nil {
		return err
	}
	defer member.Close()
	for page, err := range member.ReadPages(ctx) {
		if err == nil {
			err = stock.applyEvents(ctx, page.Events, page.Tokens())
		}
		if err != nil {
			return err
		}
		member.Acknowledge(page.Events[len(page.Events)-1])
	}
	return nil
}
