# How does a phone learn what a gate did with its code?

**This still holds.**

The chain has no fare that a gate still holds, no time of a ride, and no word of whether a gate opened. So the wallet hid a debt, and wished a good ride to a rider who was kept out (V6, V8).

| Option | |
| --- | --- |
| Count every code that was shown | Not built. Most are only glanced at |
| Have the office list a rider's fares | Not built. Its books have no index by rider, and one would cost a write for each tap |
| Have the phone name its last tickets | Chosen. An ID and an expiry are the books' own key, so nothing new is stored there |

She signs the question, since a paid ticket's ID is public and the time of her ride is not. The answer is only shown, and nothing is signed or paid by it.
A restored phone has no tickets to name, and learns of a held fare only when it is charged or becomes a debt.
