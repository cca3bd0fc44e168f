# 022: How are a deployment and its settings declared?

**This still holds.**

## The problem

`kestrel init` wrote every secret of both parties into one directory, and its help listed which files to copy where. The
easy way to deploy was to copy it all, which gives each gateway the token that reorgs the base chain. Replacing a machine meant
editing JSON on every other. And a node could be configured only by flags, so each needed a command line of its own.

## Settings

| | What it would have cost |
| --- | --- |
| A config struct beside the flags | Every setting written twice, and a test to keep the two alike. Not built |
| Viper | Nine more modules. In a ten-line trial with its defaults, `workers = 'many'` became 0 and the misspelt `max-backlg` was ignored, both without an error |
| Send the environment and the file through the flags' own parsers | 164 lines and a TOML library. Chosen |

A flag is the only declaration. Its variable and its key follow from its name, and each source fills in what the stronger ones left, so
precedence is just the order of two calls. `init` tries each node's settings on the real command's flags, and so refuses
what the node would. A test goes through every flag of every role, which covers those not yet written.

Not every flag should be a setting. `KESTREL_TO` would choose who gets a withdrawal, and `KESTREL_PASSPHRASE` already meant something
other than `--passphrase`. So all of a node's flags are settings, but of a rider's only those that say where things are.

**What went wrong.** Filling in a flag marks it as changed, and two commands had read that as "typed". We saw one beforehand. The other was
`kestrel replay FILE`, which stopped being offline once `KESTREL_DIR` was set; that reached main, and the test of the backup procedure
found it. A flag now records its origin, which `--show-settings` prints as well. Likewise the nodes under `kestrel up` would have inherited
a rider's `KESTREL_BASE`, so a supervised node ignores the environment.

## The topology

It reads more naturally as a list of machines, each with its roles. But a node's number is its place in a list, and is in its
certificate and in Raft's log, so giving an early machine another role would renumber the nodes after it. The file is therefore a list for each role,
which only grows: a dead node is marked `retired`. That one word revokes it, and takes it out of `kestrel status` and of Prometheus's targets.

The first disks of the base nodes are *moved* into their machines' folders, and `--update` never makes any. They are the only thing that can found
the chain, so a folder that could be made again with one inside would let a well-meant redeployment start a second history.

`init` refuses rather than warns, since a genesis is for ever. The one limit that is a judgement is a minute for a batch to get posted in,
(D − 112) blocks, which is twice the 30 s that a restarting sequencer is designed to need.

## What trying it showed

- **A halt looked like any other failure**, with exit status 1, so a service manager would have restarted it for ever. In the test, a forged payment
  halts the sequencer, and it halts again on the same directories. It now has status 5, which the unit does not restart.
- **A halted node exports nothing**, so there is no alert for it but `KestrelNodeDown`. A frozen one took longer to show there than a killed
  one: in one trial it had not yet fired when a node killed a few seconds later had.
- **Nothing said how near a deadline was**, only how long the queue. `kestrel_base_queue_blocks_left` does. The alerts read it from the leader, since a
  member that is cut off goes on reporting its last value.
- **The p99 of the time between blocks read 0.99 s on a chain with one every 0.5 s**, because of the histogram's buckets. The dashboard shows the mean.

We also followed the runbook by hand at 10,000 payments a second with 400,000 accounts: a rolling upgrade of ten nodes to a newer commit, a backup,
a base node rebuilt from nothing, and a sequencer replica replaced at a new address. All 2,398,866 payments were confirmed and became final, and `replay`
agreed with every header. The waits (p99 9.9 s) say nothing about the procedures, since the run had the lowest priority on 32 cores with a load average of 150 to 360.
`bench` called the run not ok, for one reason: it read the cluster file once, and so still expected the retired replica to catch up. It now asks the group.
