# N1501: a gate that went back to the last release admitted one rider

**Found by** an internal review, by reading. It was then shown with the page's code and both programs.

**How it showed.** A gate went back to `8ffac259`, and its page stayed open. One rider got through. All after her were told "This gate is not answering".

**Cause.** The page scans nothing until it has reported its last passage, and that program has no such call. The page took its 404 for a fault that would pass.

**Fix.** A 404 ends the report. That gate has noted the passage already. Telling the administrator to reload was rejected, since a browser starts from the build that it has.

**Test.** The one that names it in `web/test/gate.test.ts`.
