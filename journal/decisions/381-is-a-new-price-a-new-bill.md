# Is a new price a new bill?

**This has been replaced.** A sale now keeps its bill when its price changes, and the till still watches unpaid ones ([540](540-what-the-pages-stopped-guessing.md)).

A till cannot tell a corrected price from the next customer's.

| Option | |
| --- | --- |
| A new order at each keystroke | It was released. She scanned "1.5", he finished "1.50", and the till never showed her payment (V1) |
| One order until it is paid | It replaced that. Two customers shared an order, and were "Bill paid twice" (N1246) |
| A new order for each amount, and the old ones are remembered | Chosen |

The first failed because the till forgot the bill, and not because it drew another. It now keeps the last 512 that it left unpaid, and says when one is paid.
That costs no call: the takings list every payment with its order. Such a payment shows once it is posted, and not at its confirmation.
