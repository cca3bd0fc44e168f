# How does an archive live in an S3 bucket?

**This still holds.**

## The problem

A national chain sheds 11 TB a year into each archive ([196](196-moving-old-blocks-away.md)), and only directories could take them.

## Options

Only what was chosen was built, and no speed was measured.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The library | minio-go, which is one module, and made for any S3 server | Amazon's SDK, in a dozen modules. Signing requests ourselves |
| Credentials | A file that the address names, so each archive has its own and no setting holds a secret | The usual chain of sources. It ends at a cloud's metadata service, so a typo would have a node act as its machine |
| The interface | Four methods: put, settle, tail and section | A bucket that poses as a file system. The old check of a segment would have made 3,072 requests, and now makes two |
| The tests' server | SeaweedFS from conda-forge: a real store that checks signatures, in one program | A mock. versitygw, which we did not find packaged |

A directory goes through the same code, and no file's format changed.

- Only "no such key" and a range that is not there mean a missing copy. A wrong key, a wrong bucket or a broken connection gives `unavailable`, never `pruned`, and has nothing written again.
- Plain HTTP is refused except to a loopback address. Blocks are public and checked, but whoever could answer in the store's place could pass for a second copy.
- Two buckets at one host count as one copy. Two regions of one provider count as two, since a node cannot tell.
- A request has no time limit, since a segment may have 100 GB. A connection fails after 30 s without a byte. Reads begin with the archive that last answered, so a silent one costs one wait.

The tests passed alone, and failed 9 times in 10 side by side. Servers in separate network namespaces had taken the same ports, and SeaweedFS calls its own parts through sockets in `/tmp` that are named by them.
Ports are now reserved by file locks.

## Not done

- It has met no server but SeaweedFS, and that without TLS. No test has a server fall silent.
- A node reads back one block at a time, in two requests. At 30 ms each, a year's blocks would take a new follower 11 days from a bucket alone. List a nearby directory first.
- The scrub reads two blocks a second from each archive, which a provider may charge for.
- A node that is stopped in an upload leaves its parts behind. Give the bucket a rule that expires them.
