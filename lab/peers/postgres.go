package main

import (
	"context"
	_ "embed"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

//go:embed schema.sql
var schema string

// postgres confirms a payment when the transaction that holds it commits.
type postgres struct {
	connections []*pgx.Conn
	live        bool // whether a payment updates its vendor's row
}

// dialPostgres replaces the schema `fares` with a new one that has the workload's accounts.
func dialPostgres(ctx context.Context, address string, w *workload, l load, appendOnly bool) (*postgres, error) {
	p := &postgres{live: !appendOnly}
	for range l.connections {
		connection, err := pgx.Connect(ctx, address)
		if err != nil {
			return nil, fmt.Errorf("connecting to PostgreSQL: %w", err)
		}
		p.connections = append(p.connections, connection)
	}
	for _, statement := range []string{
		schema,
		fmt.Sprintf("insert into fares.accounts select generate_series(0, %d), %d", w.Accounts-1, w.Balance),
		"alter table fares.accounts add primary key (id)",
		"vacuum (freeze, analyze) fares.accounts",
	} {
		if _, err := p.connections[0].Exec(ctx, statement); err != nil {
			return nil, fmt.Errorf("preparing the database: %w", err)
		}
	}
	return p, nil
}

// send makes one round trip, with a prepared statement that is its own transaction.
func (p *postgres) send(ctx context.Context, connection int, batch []*payment, confirm func(*payment)) error {
	var row pgx.Row
	if len(batch) == 1 {
		row = p.connections[connection].QueryRow(ctx, "select fares.pay($1, $2, $3, $4)", batch[0].from, batch[0].to, batch[0].cents, p.live)
	} else {
		from := make([]int32, len(batch))
		to := make([]int32, len(batch))
		cents := make([]int64, len(batch))
		for i, payment := range batch {
			from[i] = payment.from
			to[i] = payment.to
			cents[i] = payment.cents
		}
		row = p.connections[connection].QueryRow(ctx, "select fares.pay_many($1, $2, $3, $4)", from, to, cents, p.live)
	}
	var charged []int32
	if err := row.Scan(&charged); err != nil { // Scan reads on to the end of the commit
		return fmt.Errorf("committing %d payments: %w", len(batch), err)
	}
	slices.Sort(charged)
	for _, payment := range batch {
		if _, found := slices.BinarySearch(charged, payment.from); found {
			confirm(payment)
		}
	}
	return nil
}

func (p *postgres) drain(context.Context) error { return nil }

func (p *postgres) balances(ctx context.Context, accounts []int32) (balances []int64, err error) {
	err = p.connections[0].QueryRow(ctx, `
		select array_agg(balance + coalesce(takings, 0) order by place)
		from unnest($1::int[]) with ordinality as asked (id, place)
		left join fares.accounts using (id)
		left join (
			select vendor as id, sum(cents)::bigint as takings from fares.payments where not $2 group by vendor
		) as earned using (id)`, accounts, p.live).Scan(&balances)
	if err != nil {
		return nil, fmt.Errorf("reading balances: %w", err)
	}
	return balances, nil
}
