# 178: How does a real phone join `kestrel up`?

**This still holds.**

**The problem.** Off loopback, a browser gives a page no camera, service worker or lock without HTTPS, and a wallet calls base nodes directly. The options were argued, and only the last of each pair was built.

| | For | Against |
| --- | --- | --- |
| Every node listens on the network | As in production | Four certificates to accept, three of them for calls that show no warning to pass. A stored cluster would have to change its addresses |
| **The console stands in for the base nodes** | One address and one warning | The phone's exit needs the console, though not the operator |
| The cluster's authority signs the certificate | It exists | A phone trusts an authority for every site, and that key lies in a demo's directory |
| **An authority that signs once, and whose key is never stored** | Trusting it gives nobody anything else | A new address needs a new one |

The network gets the faucet and no switch, and tokens are stripped. It is off by default, since the chain's keys are well known. It was tested in Chromium over HTTPS on loopback, and on no real phone.
