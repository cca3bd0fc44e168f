# N335: after six machines were retired, no command could say `final`

## How it showed

An internal review of the operator's tools replaced six base machines, whose addresses then dropped packets. On a healthy cluster `pay --wait=final` never ended, and `status` said `unverified`.

## Cause

The commands called every listed address, the retired ones first. A question that has 3 s goes to one more node every 500 ms, and so never reached the seventh. They would also have believed a retired machine that answered.

## Fix

The commands call no retired base node, gateway or follower. Nor does a node, for those that were retired when it started. `kestrel status` still lists them.

## Cost

None. A rider needs the new `cluster.json` for this.

## Tests

`TestNoCommandCallsARetiredMachine`, in `test`.
