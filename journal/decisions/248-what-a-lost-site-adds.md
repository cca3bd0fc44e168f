# 248: What does the loss of a site add, and how much of it is needed?

## The question for separate machines

At 100,000 taps a second, losing the site with both leaders cost some taps 4 s, and packets were dropped ([232](232-a-national-rush-hour-at-three-sites.md)).
Which packets overflow the queues, what makes the seconds, and does any tap wait 500 ms once a failover adds only what it must?

One machine cannot say. Its cores are full at that rate before any fault, and it has no interface whose queue could overflow.
19 machines of 8 cores are the fewest that give each gateway, replica and load generator an interface of its own, as in 232.
