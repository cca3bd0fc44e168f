# W4: a list was silently misread

## How it showed

An internal review of the files that people type paid a list with the columns `account,amount,note`. `bob,12,75` paid 12.00, and `$1,234.50` was read as 1.00. With ditto marks among the notes, two rows of five were dropped, and the payout reported success. An earlier review had seen the first of these (J15).

## Cause

Such rows are sound CSV. A spare column takes the cell that a comma splits off, and two lone quotes make one cell of all that lies between them. Only the wanted cells were looked at.

## Fix

`internal/sheet/doubts.go` refuses, by its line, a row that has a second reading:

- a whole number with no quotes, and then a cell that could be its cents or thousands;
- a quoted cell that takes in other cells or rows;
- an amount that a comma or a missing cell in an earlier column could have replaced with another number, if any row leaves cells off.

The review proposed the first only for files whose rows differ in length. That misses a list in which every row has a decimal comma, and a list of one row.

The first fix took any digits before `/`, `-`, `.` or `:` for a date, so `12,50/month` and `1,500/-` were still misread. Now only a whole date or time is let through.
A second review misread `bob,Jan 5, 2027,20.00` as 2027.00: the stray comma made a short row whole. An amount with no cents is now refused between such a comma and another number.
It also doubted every wanted column, such as a gate named 12. Callers now say which columns hold money.

## What it costs

A list with whole amounts before a column of small numbers, such as `bob,20,7`, is refused until the amounts have two decimals or quotes.

## Tests

`TestARowThatAPersonReadsOtherwiseIsRefusedByItsLine`, `TestNumbersBesideAnAmountAreNoCauseForDoubt`, and 5,000 seeds of `TestHoweverATableIsTypedOrSavedItIsReadRightOrRefused`.
