# N366: `force` ended with status 0 on a nonce that was known to be used

## How it showed

An internal review of the fixes for [N276](N276-a-third-command-takes-the-nonce-in-silence.md) to N278 and N360 had a declined payment sent again and posted, and then killed the operator. `force burn all` took that nonce, and failed in the queue.
So did `force pay`, after another device had used a declined payment's nonce. Nobody was charged twice.

## Cause

The wallet asked the operator and a follower for the next nonce, and ignored the answer where it reused a declined request's.

## Fix

For `force` and `--sign-only`, which nobody will refuse, a written-off request is a rival if the next nonce is said to be above its own.
By the rule of N276, another order then gets a new nonce, and a repeat stops for `--nonce`.

## Cost

The next nonce does not show gaps. So such a repeat also stops if its nonce is free and a later one is used, or if the operator or a follower lies. `--nonce` goes on at once, and an exit has no nonce.

## Tests

`TestARequestThatNobodyWillRefuseDoesNotTakeANonceThatIsSaidToBeUsed` in `test`.
