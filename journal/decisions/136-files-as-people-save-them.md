# 136: How much does the CSV reader forgive?

**This still holds.**

`init` took 15 of 60 ordinary ways to save its accounts file, and named only the first bad row. It misread none, and that had to stay true, since `payout` now sends money by the same reader.

**The header decides.** The reader takes the first line that, split at commas, semicolons or tabs, names every column that it needs. So the separator is never guessed from counts, and a title needs no rule.
Turning bytes into text is one call, which goes by the byte order mark alone. Only ASCII cells are used, so Latin-1 in a column of names does no harm.

What it refuses, because forgiving it could misread:

| | Why |
| --- | --- |
| An account above the header | A sheet that was sorted with its header would lose those rows as a title |
| A row with more cells than the header, even empty ones | Under `account,rollup,base`, the row `kes1…,1,234,` may mean 1,234 and nothing |
| A value under a last column with no name | `kes1…,2,75` |
| `1,234`, `1.230`, `1.2E+3` | thousands or decimals; a spreadsheet's rounding |
| `.75`, on the command line alone | The pages take it. But a shell turns an unquoted `$2.75` into just that, and the commands now take a dollar sign, which invites it |

A shell also turns `$12.50` into `2.50`, which nothing can notice. That was so before.

## Proxies

`http.Transport` has a field for a proxy, but then does its own TLS, and skips the second handshake by which a client asks a node for its own certificate.
A production base node shows browsers a public one, so `exit` with the chain's authority would have failed behind a proxy. The tunnel is therefore made by the dialler.
