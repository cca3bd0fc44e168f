# 834: The field's faults and the control room, at full size

Each part had been built and tested alone. This is what they did at the sizes that were asked for, on 11 cores of a machine with a load of 120 to 170.

| Tried | Result |
| --- | --- |
| Six scripts from an internal review of faults in the field: two clocks, a serial port, a stuck barrier, an unopened payee and a change of fare | All pass, with their triggers and without, before and after the changes below |
| Twelve faults among 9,000 gates, on a virtual clock | `status` named eight within 20 s, and the others after 45, 60, 70 and 75 s. It blamed no sound gate. The sound ones only send heartbeats |
| A revocation, with the longest list | It **failed** by arithmetic on one measured reply. It now reaches 99% of 100,000 gates in 30.9 s ([833](../decisions/833-how-does-a-revocation-reach-100000-gates.md)) |
| The page in Chromium, at the office of `kestrel up`, with 9,000 and with 100,000 gates that send real heartbeats | Below |

Five kinds of fault were planted at 16 gates. At both sizes the page had those first, by place and by gate, and `status` named all but the gate that had never called. That one was not yet overdue: its 90 s begin at the room's next look, up to 20 s after its enrolment.

| | 9,000 gates | 100,000 |
| --- | --- | --- |
| Sign in | 0.8 s | 4.9 s |
| Find a station | 0.7 s | 4.2 s |
| Shut it | 0.6 s | 6.5 s |
| Its twelve gates have heard, after | 22 s | 22 s |
| Revoke a phone | 0.5 s | 7.5 s |

These are single runs, side by side, with the gates and two clusters on the same cores. Each look at the page judges and sorts every gate, which alone took 0.4 to 0.6 s at 100,000. That was left as it is.

The page could not revoke a permit, showed `gate_place_unknown` as that code, and had the figure of the present five minutes above the words "24 hours". All three are mended.

## Limits

- A gate that has not called since the office started is listed under no place.
- The page shows a gate as held only at the heartbeat after the one that told it, so up to a minute late.
- The plots are of the whole network, and begin again with the office. Refusals are by reason only in a fault, the metrics and `kestrel books --taps`.
- 10,000 revoked phones are few for 200 million riders, so staff must restore those whose money has been moved.
- With several offices, each shows only the gates that call it.
