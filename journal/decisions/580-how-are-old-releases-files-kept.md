# 580: How are old releases' files kept for tests?

**This still holds.**

What a release stored must open in every later one. Only `a67a205`'s files were kept. Those of `8ffac259` were written afresh in each run, by starting that release from this tree's
`devnet` and driving it with this tree's client. That ties the test to code that runs beside old programs, which protocol 5 deletes.

| Option | For | Against |
| --- | --- | --- |
| Build and run each release in every test | No binary files | Two more builds in each run, and today's harness must go on speaking to every old program |
| **Keep an archive of each** | The evidence cannot drift. 1 MB a release | It holds only what was thought of when it was made |

The archives of `8ffac259` and `27ebbd79` were made by `TestStoreARelease`, in the commit "test: keep the clusters of 8ffac259 and 27ebbd79 as fixtures". The next commit deleted it. To add to them, check that commit out and run:

```sh
go test ./test -run TestStoreARelease -store 27ebbd79,PATH-TO-ITS-PROGRAM,9420    # 9410 for 8ffac259
```

**A wrong guess.** The test first required that a used ticket, with a new attempt, be refused. It got `outcome_unknown` for good: an unpacked directory is a copy, the sequencer takes three copies for a restore,
and it then doubts every ticket for a day. So these archives test an upgrade together with a restore. An upgrade of directories in place is tested on running clusters.
