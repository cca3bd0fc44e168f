# 293: Who should shed an overload, the gateway or the gate?

**This has been replaced.** The gateway names a pause ([720](720-how-do-riders-pass-in-an-overload.md)).

## The problem

In `overload`, over half of the taps that were not served ended as unknown, and not `busy`. Taps were slow for 2.25 s afterwards.

A scratch build timed each answer, at 84,000 taps a second on four cores. The gates sent every tap. The median `busy` left the gateway after 274 ms and reached its gate after 447, where a rider has 400.
So the gateways lacked the cores even to refuse. A gate's window never shrank, since any prompt verdict put that off, and the newest taps get prompt verdicts.
The 2.25 s were the gate's strain, which took slow verdicts for a full link and holds taps back for 2 s after the last.

## Options

One run each, of 7 s at 75,000 a second with 100,000 accounts and IFMA, two at a time. The host's speed varied, so small differences mean nothing. This was before [288](288-when-a-gate-leaves-a-slow-gateway.md).

| | Served a second | Of the rest, `busy` in time | Unknown and charged | Slow after, s |
| --- | --- | --- | --- | --- |
| As it was | 40,400 | 57% | 19,128 | 2.25 |
| Halve the window at every `busy` | 38,500 | 81% | 18,696 | 1.5 |
| and send the newest first after 100 ms, not 600 | 46,700 | 85% | 7,912 | 2 |
| Those two, and no strain after a `busy` | 47,300 | 85% | 9,237 | 0.75 |
| Those two, and the gateway sheds every 15 ms, not 50 | 46,400 | 89% | 8,663 | 2.25 |
| Those two, and the gateway's window is 50 ms, not 100 | 54,000 | 96% | 1,066 | 2.25 |
| Halve it only at a `busy` that took over 300 ms | 42,400 | 71% | 16,969 | 2 |
| and send the newest first after 100 ms | 40,300 | 74% | 13,486 | 2.25 |

Two changes did harm without a smaller window, at 84,000 a second. No strain alone served 21,300 against 29,600, and we infer that taps which leave together spare the gateway packets. Shedding at a quarter of a tap's time as well served 15,100.

## The choice (5f7b7106)

A late `busy` halves the window, and there is no strain after a `busy`.

**The rivals did better here.** But halving at any slow `busy` (8bb12b35) keeps taps from a gateway that sheds in good time, which a test forbids, and the window is also the standby's.
A gateway's window of 50 ms would bound what it carries whenever commits are slower than that, as on a starved host. Neither was run at three sites. They are what to try next.

In turn on a separate 32-core EPYC without IFMA, `lab/stress -capacity 30000 overload` on 16 cores, with other cases on the rest:

| | ff410efc | 5f7b7106 |
| --- | --- | --- |
| Served a second | 13,300, 19,300, 15,800 | 19,000, 14,500, 16,000 |
| Of the rest, `busy` in time | 23%, 36%, 26% | 54%, 50%, 52% |
| Unknown, thousands | 867, 680, 825 | 465, 522, 501 |
| of which charged | 46, 39, 44 | 44, 53, 48 |
| `unavailable`, thousands | 17, 0.4, 3 | 28, 39, 29 |
| Slow after, s | 55, 40.5, 48.25 | 11.25, 53.25, 27.75 |

The capacity of 30,000 was found on a machine with IFMA, and was a wrong guess for this one. It was sent some five times what it served, and the load afterwards was near its limit too.

One run of 5f7b7106 with IFMA, on 8 cores, served 27,300 a second, told 52% of the rest in time, and was slow for 1 s. It charged 75,891 taps whose outcome was unknown, so **that harm is no smaller.**

**The cost is more `unavailable`,** which a gate takes for an outage, as it does an unknown outcome. It was not traced. By reading, a tap that has waited for the window has less time left than the line's round trip, which the overload has stretched.
