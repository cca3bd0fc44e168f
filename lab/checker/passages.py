"""P11: does a fare open one gate, and is a rider turned away as a dodger only when that can be true?

The chain does not say which attempt executed a payment. Each row is an attempt of its own, so the rules
look for a sign that another row had executed it.
"""

from math import inf

from model import DEEPEST_REORG, FINALITY
from record import ADMITS, USED

# How a confirmed payment can fail when it is run again, and yet pass later.
DROPS = ("insufficient_funds", "unknown_account", "unknown_payee")


def posted_before(r, row):
    """Whether bench had seen the batch with this row's payment before the row was due."""
    original = r.original(row)
    return r.outcome[original] == "applied" and r.chain[r.batch_height[original]].seen_us < r.at[row]


def may_be_lost(r, facts, row):
    """Whether most disks were lost before a fixed block held this row's payment."""
    original = r.original(row)
    fixed = r.batch_height[original] + DEEPEST_REORG if r.outcome[original] == "applied" else inf
    return facts.disks_lost_at > -inf and not (fixed < len(r.chain) and r.chain[fixed].seen_us < facts.disks_first_lost_at)


def lost_between(r, facts, first, second):
    """Whether P7's exception may have taken back one confirmation before the other was given."""
    return min(r.at[first], r.at[second]) <= facts.disks_lost_at and r.answered[second] > facts.disks_first_lost_at


def check_opened(r, verdict, facts, row):
    """For an admit or readmit that was confirmed."""
    if posted_before(r, row) and not may_be_lost(r, facts, row):
        verdict.broken("P11.copied", "opened a gate with a payment that was already in a block", row)
    for other in r.attempts(row):
        if r.answer[other] != "confirmed" or (r.answered[other], other) >= (r.answered[row], row):
            continue
        # A resend that overlaps the admit may only be repeating the admit's own confirmation.
        rival = r.kind[other] in ADMITS or r.answered[other] < r.at[row]
        if rival and not (may_be_lost(r, facts, row) and lost_between(r, facts, other, row)):
            verdict.broken("P11.once", f"opened a gate with a payment that row {other} had used", row)
            return


def may_have_executed(r, facts, row, allowance_us):
    """A refusal leaves room for that only if an admit's confirmation went astray, and its attempt was then forgotten."""
    if r.kind[row] not in ADMITS or r.answer[row] not in USED:
        return not r.answer[row].startswith("refused")
    if r.answered[row] > facts.disks_first_lost_at:
        return True
    original = r.original(row)
    if r.outcome[original] != "applied" or posted_before(r, row):
        return False
    final_at = r.reached.get(r.batch_height[original] + FINALITY, inf)
    return facts.rebased or (r.answer[row] == "refused:spent" and r.answered[row] + allowance_us >= final_at)


def check_used(r, verdict, facts, reasons, row, allowance_us):
    """For an admit or readmit that was told `already_used` or `spent`."""
    original = r.original(row)
    if r.answer[row] == "refused:spent" and reasons.ever(original, "nonce_used"):
        return
    reordered = facts.rebased or facts.disks_lost_at > -inf
    told_otherwise = any(r.answer[attempt] not in USED for attempt in r.attempts(row))
    if reordered and told_otherwise and any(reasons.ever(original, code) for code in DROPS):
        return  # another row may have executed it unheard, and been declined when it tried again
    if r.outcome[original] != "applied" and facts.one_order:
        verdict.broken("P11.used", "its payment never took effect", row)
    elif not any(may_have_executed(r, facts, attempt, allowance_us) for attempt in r.attempts(row)):
        verdict.broken("P11.used", "no row can have used its payment", row)
    elif r.attempts(row) == [row]:
        verdict.notes["fares that may have been paid, and whose own gate stayed shut"] += 1
