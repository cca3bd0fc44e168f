# 720: How do riders pass in an overload, and which gateway does a gate use?

## The problem

At `27ebbd79` a cluster served 70% of its capacity at three times that, and a quarter at ten times. Nobody heard `busy` before 400 ms, since a gateway shed only what was 200 ms old and a gate then tried again.
On 53 machines ([690](690-where-does-a-taps-time-go.md)) two gates in three crossed 15 ms for nothing, the slowest 1% stayed at a starved gateway, and with room for a tenth too few lines the gates never settled.
The gate of [146](146-one-machine-for-a-gates-taps.md) had to guess all of this from one tap a second.

## The choice

**The gateway says what it knows,** since it sees thousands of taps for each of a gate's: its lag, its clock ([721](721-whose-clock-tells-that-a-tap-is-too-old.md)), and a pause. The gate says which taps can wait, and which lines it can spare.
`internal/flow` was written afresh on that. [Its README](../../internal/flow/README.md) has the rules.

- **One number sets the door.** It is the streams that were lately paused for each tap served. At 0 the door refuses nothing that the old gateway would not have shed, so a stall costs no more than it did. It counts streams and not taps, or one bulk sender would be paused for longer than its queue lasts.
- **A line has one of four healths,** and lateness is looked at for each line, not each tap. Gone are the strain, the trust, the race, the gate's own window with its timer, passes, overdrafts and three of the four queues.
- **Distance is the kernel's least round trip,** which no busy process lengthens. A site that has not been measured counts as near, so it is dialled once with no rule for exploring.
- **A crowded gateway closes its newest spare line,** so the listener never evicts, and a sixteenth stays free for monitoring.

## Wrong guesses

Each was found by the seeded model, whose limits were kept.

- **That a window for the whole gate would do.** A tap whose only copy lay on a dead line held it, and 25 riders waited 8 s. Each line now has its own.
- **That a pause is enough for riders.** Where a refusal is as dear as a verdict and takes 300 ms, a gate sends six taps before it hears of the first. Of 20,000 the model served 850. Holding riders to the window just after a pause made that 4,500,
  and letting one line's pause hold for the others that had just had one made it 5,900, with 1 charged late. The old gate and gateway had 3,749, and 2,354.
- **That retries need no budget once pauses are named.** Gateways of earlier releases name none, and were sent nine copies of each tap.
- **That lines can be compared by their own least round trips.** Those are of different moments, and a gate stayed on its standby for good. Only sites are compared.
- **That a new line is silent after 25 ms.** In a storm that made 1.4 handshakes a gate, against 1.2 when its first timeout follows its handshake.
- **That the door could stand at one group of taps.** The queue then hovered there, and 251 old admits lay under the newest until their time was up.
