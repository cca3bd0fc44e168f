# 289: Where does the time go between an election and the last late answer?

## The question for separate machines

When a site is lost, the first answers come up to 150 ms after the election, where the way explains 60, and the backlog takes 150 more ([248](248-what-a-lost-site-adds.md)).
Which steps take that time, does it help if gateways pace their backlogs, and which steps make the quiet p99?

One machine cannot say: its cores are full at this rate, and the lab's router delays every packet on those same cores.
25 machines, with nine gateways at 75,000 taps a second and a million accounts, give each gateway the national load and the leader most of its backlog.
