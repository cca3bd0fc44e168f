#!/bin/sh
# usage: start-geth.sh DIR [more flags]
#
# Runs geth in the foreground on a directory that `geth init` has made, at
# ws://127.0.0.1:8546. It seals a block as soon as it has a transfer to put in one.
dir=$1
shift
exec geth --datadir "$dir" --dev --dev.period 0 --miner.gaslimit 4000000000 \
	--ws --ws.addr 127.0.0.1 --ws.api eth --ipcdisable --verbosity 2 \
	--cache 16384 --cache.noprefetch --gogc 400 \
	--history.state 1 --history.logs.disable --history.transactions 1 \
	--txpool.nolocals --txpool.accountslots 100000 --txpool.globalslots 1000000 \
	--txpool.accountqueue 100000 --txpool.globalqueue 1000000 "$@"
