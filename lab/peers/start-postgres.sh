#!/bin/sh
# usage: start-postgres.sh DIR STANDBYS
#
# Makes a new PostgreSQL cluster in DIR and starts it: the primary in DIR/0 on
# port 6430, and standby n in DIR/n on port 6430+n. With standbys, a commit waits
# until one of them has it on disk. PostgreSQL's programs must be on the PATH.
set -eu
dir=$1 standbys=$2

initdb --no-sync --auth trust --username postgres --locale C "$dir/0" >/dev/null
cat >>"$dir/0/postgresql.conf" <<END
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 600
shared_buffers = 4GB
work_mem = 256MB
maintenance_work_mem = 1GB
wal_buffers = 256MB
min_wal_size = 16GB
max_wal_size = 16GB
checkpoint_timeout = 1h
autovacuum = off
jit = off
plan_cache_mode = force_generic_plan
END
start() { pg_ctl --silent --pgdata "$dir/$1" --log "$dir/$1.log" --options "-p $((6430 + $1))" start; }
sql() { psql --quiet --output /dev/null --host 127.0.0.1 --port $((6430 + $1)) --username postgres --command "$2"; }

start 0
for n in $(seq "$standbys"); do
	pg_basebackup --host 127.0.0.1 --port 6430 --username postgres --pgdata "$dir/$n" \
		--write-recovery-conf --checkpoint fast --create-slot --slot "standby$n"
	start "$n"
done
if [ "$standbys" -gt 0 ]; then
	sql 0 "alter system set synchronous_standby_names = 'ANY 1 (*)'"
	sql 0 "select pg_reload_conf()"
fi

# A server that has run for a while reuses its log files, whereas a new one stalls
# to create each. So make 2 GB of them now, and let checkpoints free them for reuse.
sql 0 "select pg_logical_emit_message(false, '', ''), pg_switch_wal() from generate_series(1, 128)"
sql 0 "checkpoint"
sleep 2
for n in $(seq "$standbys"); do sql "$n" "checkpoint"; done
sync
