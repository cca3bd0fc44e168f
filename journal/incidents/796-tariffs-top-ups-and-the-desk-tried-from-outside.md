# 796: Tariffs, top-ups and the desk, tried from outside

An internal review tried them as a new rider, clerk, provider and agency would, on real processes with blocks of 100 ms, and read the code for what to try.

## Five faults, all fixed

| Fault | How it showed | Fix | Test |
| --- | --- | --- | --- |
| **A gate at a station charged the dearest fare** | `kestrel up` with BART's feed: Lake Merritt to West Oakland cost 17.60, and not 2.15. Only platforms have a `zone_id` there. The feed has the station, so no gate had a fault | A station takes the zone and the areas on which its platforms agree | `TestPrices` |
| **A journey out and back cost the least fare** | 2.15 in place of 28.00, on the same feed | [795](../decisions/795-what-does-a-journey-out-and-back-cost.md) | `TestPrices` |
| **A replaced token became the control room's** | `add-staff` for a provider's name with no `--role` gave a token that opens gates | It keeps its name's role | `TestAReplacedTokenKeepsItsRole` |
| `init` refused an office with a tariff and no fare | By following the first step of `docs/office.md` | Either is enough | `TestAnOfficeNeedsAFareOrATariff` |
| The wallet's page was blank | A built script had not been committed | It is | The check that `web/dist` is fresh |

The first two had passed every test, since the demo's feed has no stations and no v1 fares, and the outside feeds' journeys name platforms. The comparison of prices below missed the first for that reason. Only running `up` on a published feed showed it.

## What held

| Tried | Result |
| --- | --- |
| The office's pricing beside the calculator of `kestrel price`, on 5,454 days over four outside feeds, with each stop and route known | The same total on every one. No permit for free travel made a debt |
| Transfers, the cap, companions, a concession, missing and doubled exits, a refused tap, two wallets of one key, a gate held open, a new tariff in mid-journey | Each price and credit was the manual's |
| One top-up sent six times at once with two amounts; six more, each with a reorg of 40 blocks | Each was paid once |
| `kill -9` of the office and of gates; a dead operator, with a reorg | No tap, credit or top-up was lost |
| An older copy of the office, with the exit gate down, after four returns and four top-ups, which were then asked for again | Nothing was paid twice. A rider who had ridden on a lost top-up owed until its call was repeated |
| 70,000 blocks later | The held prepayment went back, once. An unpaid ticket became a debt, which a top-up ended |
| Books and journals of `27ebbd79` with three debts, one repaid, opened with a tariff | The same rows and repayment orders. Two adjoining periods added up and met |
| Four roles' tokens at five calls | Each was refused at all but its own |
| A statement, a permit and top-ups asked for with another rider's proof, an old one, one for debts, or a provider's token | All refused |
| A pass, with a companion, and its permit shown after the desk had ended it | Only her own rides were free, and only until then |
| Webhooks through a reorg, two kills and a shop that was down | Each of four payments was final once |

## Limits that it met

- With transfers that depend on zones, skipping an exit was cheaper on 61 of 1,511 days of one feed, by 3.20 in the first. The manual now says so.
- After a restore, a top-up's key with another address is paid again. Likewise.
- A request for her credit leaves out a ride whose ticket is not charged yet, as in an outage, though the command says "Asked". Likewise.
- A station whose platforms' zones differ still has no fare, and no gate's fault names it.
- A newcomer's permit for one entry opened four gates within a second or two, before any had reported. She owed the difference.
- By reading only: an entry on a permit, and then the same ticket with no permit at another gate, are two journeys even within a minute.

## The wallet, at 390 by 844

The first ride took four presses, and every balance was right. No word of the chain's shows. A commuter could still ask about these:

| Words | Why |
| --- | --- |
| "credits you what your journey does not cost", "credit with Metro" | It is in her balance, and yet she must "ask for it back" |
| "$17.25 of it is on its way", "Top-up, $17.25: Received" | She paid $20, and elsewhere it is "Money added" |
| "To Metro, $2.75: Paid" | The journey may cost another amount |
| "the standard price" | It is the dearest |
| "Unless this is a transfer" | The wallet does not say to what |
| "Fare taken", "You are through" | Two names for one event |
| "Hold it to the reader as you leave" | It stays after her exit is listed. "Show my code to leave" is also offered on a bus |
| "twelve words", "Take payments", "its site is up" | Not explained where they stand |

## Not tried

The return at 03:00, a period that ends at a real midnight, PostgreSQL and several offices, the deletion of old taps, refunds under a tariff, the desk's and the inspector's pages, and a phone with no signal.
