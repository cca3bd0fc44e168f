package booklog

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// createTable takes a lock, since two servers of one log may begin it at once.
	createTable = `
		select pg_advisory_xact_lock(hashtext('kestrel_log'));
		create table if not exists kestrel_log (name bytea primary key, body bytea not null)`

	// epochNow changes if another server answers, if this one has restarted, if the database or the table has been made anew, and with renewEpoch.
	epochNow = `hashtextextended(concat_ws(' ',
		extract(epoch from pg_postmaster_start_time()), (select oid from pg_database where datname = current_database()),
		pg_relation_filenode('kestrel_log'), (select encode(body, 'hex') from kestrel_log where name = '!')), 0) | 1`

	// renewEpoch is for rows that are put back in a way that leaves all the rest as it was. It changes the only row that ever does.
	renewEpoch = `
		select pg_advisory_xact_lock(hashtext('kestrel_log'));
		insert into kestrel_log values ('!', uuid_send(gen_random_uuid())) on conflict (name) do update set body = excluded.body`

	// takeTurn lasts until the commit, so notices become visible in the order of their numbers.
	takeTurn = `select pg_advisory_xact_lock(hashtext('kestrel_log'))`

	lastNotice = `coalesce((
		select ('x' || encode(substr(name, 2), 'hex'))::bit(64)::bigint from kestrel_log
		where name >= '#' and name < '$' order by name desc limit 1), 0)`

	// insertEntries always writes to the WAL. Its commit then waits for the standby even if it has only repeats, as it
	// does after a commit whose own wait was cut short. The rest keeps a role's or a database's setting from skipping the wait.
	insertEntries = `
		with added as (
			insert into kestrel_log select * from (
				select * from unnest($2::bytea[], $3::bytea[])
				union all
				select '#'::bytea || int8send(` + lastNotice + ` + n), body from unnest($4::bytea[]) with ordinality as notices (body, n)
			) as entries where ` + epochNow + ` = $1 on conflict do nothing
		)
		select ` + epochNow + ` = $1, pg_logical_emit_message(true, 'kestrel', '')::text, set_config('synchronous_commit', 'on', true)`

	selectEntries = `select name, body from kestrel_log where name >= $1 and name < $2 order by name limit $3`

	cutShort = "cut short"
)

// Postgres is a log in one table of PostgreSQL. It is as durable as the server's synchronous standbys make it.
type Postgres struct{ pool *pgxpool.Pool }

// OpenPostgres connects as a connection string says, and begins the log if there is none. Of several hosts, it uses the primary.
func OpenPostgres(ctx context.Context, connection string) (*Postgres, error) {
	config, err := pgxpool.ParseConfig(connection)
	if err != nil {
		return nil, protocol.Malformed.With("that is not a connection string of PostgreSQL's") // the error could show its password
	}
	config.ConnConfig.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	config.ConnConfig.RuntimeParams["default_transaction_isolation"] = "read committed" // an append must see the one whose turn came before
	// A commit whose wait for the standby is cut short succeeds, with only a warning. Append looks for this mark.
	config.ConnConfig.OnNotice = func(connection *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.SeverityUnlocalized == "WARNING" && notice.Routine == "SyncRepWaitForLSN" {
			connection.CustomData()[cutShort] = true
		}
	}
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return nil, unavailable(err)
	}
	if _, err := pool.Exec(ctx, createTable+";"+renewEpoch); err != nil {
		pool.Close()
		return nil, unavailable(err)
	}
	return &Postgres{pool}, nil
}

func unavailable(err error) error { return protocol.Unavailable.With("calling PostgreSQL: %v", err) }

// Close implements [Log].
func (p *Postgres) Close() error {
	p.pool.Close()
	return nil
}

// Renew implements [Log].
func (p *Postgres) Renew(ctx context.Context) error {
	if _, err := p.pool.Exec(ctx, renewEpoch); err != nil {
		return unavailable(err)
	}
	return nil
}

// Append implements [Log].
func (p *Postgres) Append(ctx context.Context, epoch Epoch, entries ...Entry) error {
	entries, notices := sortOut(entries)
	names := make([][]byte, len(entries))
	bodies := make([][]byte, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name
		bodies[i] = append([]byte{}, entry.Body...) // nil would be NULL
	}
	connection, err := p.pool.Acquire(ctx)
	if err != nil {
		return unavailable(err)
	}
	defer connection.Release()
	marks := connection.Conn().PgConn().CustomData()
	delete(marks, cutShort)
	var isSameEpoch bool
	var transaction pgx.Batch // which is sent whole, so an office that hangs holds nobody up
	transaction.Queue(takeTurn)
	transaction.Queue(insertEntries, int64(epoch), names, bodies, notices).QueryRow(func(row pgx.Row) error { return row.Scan(&isSameEpoch, nil, nil) })
	if err := connection.SendBatch(ctx, &transaction).Close(); err != nil {
		return unavailable(err)
	}
	if marks[cutShort] != nil {
		return protocol.Unavailable.With("PostgreSQL has stopped waiting for its standby")
	}
	if !isSameEpoch {
		return ErrNewEpoch
	}
	return nil
}

// View implements [Log].
func (p *Postgres) View(ctx context.Context, read func(View) error) error {
	tx, err := p.pool.BeginTx(ctx, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly})
	if err != nil {
		return unavailable(err)
	}
	defer tx.Rollback(ctx) // it has changed nothing
	// Before the snapshot, or a table that is replaced meanwhile would seem empty.
	if _, err := tx.Exec(ctx, "lock table kestrel_log in access share mode"); err != nil {
		return unavailable(err)
	}
	var epoch int64
	if err := tx.QueryRow(ctx, "select "+epochNow).Scan(&epoch); err != nil {
		return unavailable(err)
	}
	return read(postgresView{ctx: ctx, tx: tx, epoch: Epoch(epoch)})
}

type postgresView struct {
	ctx   context.Context
	tx    pgx.Tx
	epoch Epoch
}

func (v postgresView) Epoch() Epoch { return v.epoch }

func (v postgresView) LastNotice() (number uint64, err error) {
	if err := v.tx.QueryRow(v.ctx, "select "+lastNotice).Scan(&number); err != nil {
		return 0, unavailable(err)
	}
	return number, nil
}

func (v postgresView) Scan(prefix, after []byte, limit int) ([]Entry, error) {
	from, before := bounds(prefix, after)
	rows, _ := v.tx.Query(v.ctx, selectEntries, from, before, limit) // the rows have its error
	entries, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Entry])
	if err != nil {
		return nil, unavailable(err)
	}
	return entries, nil
}
