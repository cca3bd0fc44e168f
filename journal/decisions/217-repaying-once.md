# Which order repays a debt?

**This still holds.**

## The problem

A debt's order changed every hour, so two devices could hold two that were both open ([N770](../bugs/N770-two-devices-repaid-a-debt-twice.md)). It cannot stay for ever, since her account forgets unpaid orders.

## Options

Only the last was built.

| | What goes wrong |
| --- | --- |
| Keep the hourly change, and refund any excess | She is charged twice for a while, the agency's purse must cover it, and the books need another column |
| Draw at today's height, and again once that is closed | Books from a backup have not heard of the draw, and draw another |
| Work it out at each request, from her window | Anyone may ask, and each request would cost a base node and a follower up to 33 calls |
| **The lowest open order from the ticket's height on, worked out when the debt is looked up** | If her account has just forgotten it, she is refused for up to 40 blocks, and two more after she has asked |

## Why she pays once

The books keep a height, below which every order with the debt's number is closed for good and has repaid nothing. That stays true, so an old copy of it is as safe as a new one, and so is none.
To raise it, the office reads her window, then the tip, and then asks its follower, which must be within 24 blocks of that tip. The window is 40 deep, so the follower has whatever closed the order.

The office is the creditor and believes its own follower, as it does for every fare. It costs one more call to a base node each time that a debt is looked up.
