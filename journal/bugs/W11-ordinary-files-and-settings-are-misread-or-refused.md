# W11: ordinary files and settings were misread or refused

An internal review of what people type and copy found five such faults.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--deadline 0600` was 384, for good | pflag reads numbers in base 0 | Every whole-number flag of both programs drops leading zeros, from whichever source | `TestALeadingZeroDoesNotMeanOctal` |
| `replay --export` replaced a link or a pipe | The export was renamed over its path | `disk.WriteOutput` follows links, and streams into what is no plain file | `TestAnExportGoesThroughALinkOrAPipe` |
| A list with a heading on two lines, or the title Metro, was refused | The header was sought by lines, and a development name counted as an account | A line that ends within quotes is also tried with the next. A name counts only beside an amount | `TestAWrappedHeadingOrAPlainTitleIsRead` |
| `agency.txt` with CRLF was refused | Its signature is of exact bytes | The commands undo a byte order mark, line ends and trailing space, and then check the signature as before | `TestAGateTakesTheAgencysFileAsTextIsCopied` |
| `init` took limits with which the office could not start | Only signing checked them | Both ask `Agency.CheckSettings` | `TestInitRefusesTermsThatTheOfficeWould` |

Reading the whole title as CSV was rejected: one stray quote in it would swallow the header.

**Cost.** Whoever meant octal must write `0o600`.
