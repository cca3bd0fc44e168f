# 290: Does a lost site now cost no tap 500 ms?

## The question for separate machines

With the changes of [288](288-when-a-gate-leaves-a-slow-gateway.md) and [289](289-from-an-election-to-the-last-answer.md), at 100,000 taps a second on 30 million accounts and 15 ms between sites:
does losing the site with both leaders cost any tap 500 ms? What does a starved gateway cost, alone and beside that loss? Is the quiet p99 within 50 ms?

One machine's cores are full at that rate before any fault. The 31 machines of [248](248-what-a-lost-site-adds.md) are the fewest that compare with its runs.

## A second question

The gate's window and how nodes store things changed while the first run was under way. Does the newer code, on the same machines and through the same faults, cost riders more?
