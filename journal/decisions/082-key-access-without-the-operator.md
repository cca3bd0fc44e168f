# 082: How does a rider reach her key when the operator is gone?

**This still holds.**

## The problem

The exit needed only the base chain, but the page that ran it needed the operator three times over (S12). A follower served its code, the key
was in the browser's storage for that follower's origin, and every call went through that follower's relay. The demo hid this, because
"Kill the operator" spared the followers. And once her money was out, the wallet could do nothing with it but top up again.

There are now three ways in, each with less left to her: the installed wallet, the backup file, and a base node's own page, which takes the words.
`web/test/orphaned.test.ts` takes all three, with the operator's processes killed and their disks erased.

## Which copy of the pages comes first

Both service workers were built, and run against `web/test/offline.test.ts`.

| | The site is silent | Its domain shows somebody else's page | A new build |
| --- | --- | --- | --- |
| The site first, the copy if that fails ("web: try a service worker that asks the site first") | starts, once the request has failed | **the wallet is out of reach** | at the next load, file by file |
| **The copy first** ("web: use the kept pages first again") | starts at once | starts | whole, once every tab of the old one is closed |

A bankrupt operator's domain is likely to be parked, and a parked domain answers 200 to everything. The price is that a fix reaches a rider one visit
late. Each file is fetched with its hash, so a build that is half deployed is not taken. Neither worker withstands a new owner of the domain who serves
a hostile worker on purpose. Only the backup file does.

## Whether the wallet falls back on the relay

We argued this one, and did not build the rival. Falling back would keep the wallet working where base nodes have no public certificate. But then nobody
would notice that until the day the followers vanish, and a follower would again supply the headers that its own proofs are checked against. So there is no
fallback. For the same reason the chain and the base nodes are taken from the site once, and then changed only by the rider. A development chain is
the exception: it is replaced when its site serves another.

This cost the content security policy its best line. A rider may name any base node, so a page may now call any HTTPS address. Code still comes only from the page's own origin.

Nodes already let any site call them, on every path. That is now limited to public services. Browsers were also not told to keep the answer to a preflight, which by default lasts five seconds.

## One page for the file and for base nodes

The backup file is the page that base nodes serve, with one element added. It has 279 KB, or 95 KB compressed. Its policy is in a `meta` element, with
its script's hash, so it holds from `file://` too. A base node compresses it once and writes it in its caller's turn, among the readers of blocks, so a
flood of requests for it takes no turn from an exit's calls. Followers used `http.ServeContent`, which would not do here: it copies in pieces of 32 KiB, which
is just the size that needs no turn.

The page stores no words and no key, because Chromium gives all local files one storage.

## What is not covered

The tests run in Chromium only. They restart a browser whose profile has the service worker, and ask it whether the wallet could be installed. Installing
it (`PWA.install`), destroying the operator and launching it in its own window was done once by hand, since not every build of Chromium has that command.
Some phones show a saved HTML file in a previewer that runs no scripts. There she gives the file to a base node's page.
