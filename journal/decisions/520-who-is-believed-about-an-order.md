# 520. Who is believed about an order?

**This still holds.**

Each client searched for a payment's fate in its own way, and four of the searches read whole blocks. Even so, an office and a follower that lied together could have a rider repay a fare that she had paid (J5).
One call, `GetOrder`, now answers from an index. The question was whose word it takes for "unpaid". These options were reasoned about, and only the last was built.

| Option | |
| --- | --- |
| Believe only a follower at a base site, for every answer | Safe, but every wallet then depends on one more process at each site, also for what a base node can prove by itself |
| Go by the payer's proved window alone | It proves *open*, and the next try. It cannot say why an order is closed |
| Have a follower prove that an order was forgotten | Forgetting destroys the gap, so a list of her runs that leaves one out leads to the same window. A proof of her old account would have to be kept for every forgetting |
| Index orders at the base nodes | That is a follower's disk on each of them, which decision 296 took away |
| Prove what can be proved, and vouch for the rest | Chosen |

A base node's window proves *open*. Its receipt at the follower's position proves *paid*, and proves *covered* unless the failure was `nonce_used`: any other failure found the order open and closed it.
What is left is an absence: *forgotten*, and "no renewal was paid". A base node passes that question to a follower that its owner runs, and answers as its own. So a page needs no new address, and no list of trusted followers comes from the operator.
A base node with no such follower says `not_found`, and the client cannot tell. The usual debt needs none of this: its order is still open, so paying its next try is safe by P12 on nobody's word.

**The index.** Its names are 28 bits of the order's number and then 20 of its payer. One index thus serves a payer's order, her renewals, and the explorer's search with no payer. A search reads at most 1,024 records, and cannot tell if it would need more.
An older history gains the index at its next start, from the receipts that it keeps. The directory's format rose, since a release without the index could rewrite the log under it, and a missing hint would then pass for "forgotten".

**The float** is a third party of a covered record. With two, its balance fell with no line to explain it, and no statement of it would have added up.

**A wrong guess.** The first plan was for the follower to say whom a withdrawal's claim had paid. That depends on which base accounts exist, which a follower does not track. Base nodes answer it in two reads, so `client.Base.Returned` asks them.

**Checked by** the follower's random walks, which compare every order with the chain's own receipts through reorgs, power cuts and pruning; by five lying followers against a real base node; and by directories that `8ffac259` and `27ebbd79` wrote.
