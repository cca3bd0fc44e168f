# N1542: old books missed their own restore

## How it showed

An internal review restored an office that had published 20,000 editions, and let its gates reach it 5 s late. `status` named no restore, and a debtor of a silent gate rode at risk.

## Cause

Books that had forgotten any edition took every unknown one for forgotten, once the first wait for the gates was over.

## Fix

A gate shows when its edition was issued ([N1540](N1540-an-upgrade-passed-for-a-restore.md)). Every 10,000 editions the books note the time of their last upload, and only an edition from before the last such note but one can be forgotten.
They go by uploads, and not by the clock, so that a restored office which no gate reaches for a day does not outgrow its loss.

## Cost

A gate that has been away for 20,000 editions, and does not know when its own was issued, passes for a sign of loss.

## Tests

`TestOldBooksTellALostEditionFromOneThatTheyHaveForgotten`.
