# 690: Where does a tap's time go?

## The question for separate machines

With five members, protocol 5, 100,000 gates and 100,000 taps a second at three sites, which steps make the typical wait and the slowest 1%, how far is each from its limit, and what gives way first as the rate rises?

One machine cannot say. Its cores are full at that rate with three members, it cannot hold the state in thirteen nodes, and its sites would share one disk and one kernel.
The layout of [290](290-a-lost-site-at-full-size-again.md), with five members in each group, is the smallest that gives each node a machine: 38 of them.
