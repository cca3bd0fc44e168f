# N1523: a vouch for a replica that had restarted did not spare the gates

**Found by** an internal review of the operator's tools, which saw taps wait 41 blocks after `kestrel members vouch`.

**How it showed.** Two replicas came back empty, and the third restarted on its own disk, as after a power cut. The runbook says that a vouch for it costs nothing.
But the sequencer recorded a loss, so taps waited about 50 blocks and older tickets were void. With a survivor that had kept running they waited 5.

**Cause.** The survivor's own restart poll finds most disks lost, before anyone can vouch. The vouch did not take that back.

**Fix.** It now does, unless that disk is a copy or began empty. Its peers forget the loss at the leader's next command. If one is elected before that, it still records it, which is safe.
Peers on copies go on unasked and record a loss, so the runbook now says to start them empty.

**Cost.** A vouch for a disk that does lack something is believed after a restart too, as it always was without one.

**Test.** `TestAVouchForASurvivorThatHasRestartedSaysTheSameUnlessItIsACopy`.
