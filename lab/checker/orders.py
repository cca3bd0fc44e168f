"""P12: is a decline a fact, and does each row have an order of its own?"""

from __future__ import annotations

from typing import TYPE_CHECKING

from model import TRIES, is_try
from record import NAMES_A_ROW, TAPS, VOIDABLE, Record, Verdict

if TYPE_CHECKING:
    from answers import Circumstances

USES_THE_TRY = ("refused:insufficient_funds", "refused:declined")
DECLINES = (*USES_THE_TRY, "refused:unknown_account")


def check(r: Record, verdict: Verdict, facts: Circumstances) -> None:
    if not r.orders:
        return
    for row, (kind, answer) in enumerate(zip(r.kind, r.answer)):
        nonce = r.nonce[r.original(row)]
        # Rows are signed beforehand, so below version 5 an account that a deposit opens keeps plain nonces on the rollup.
        has_orders = r.version_5 or kind == "deposit" or r.sender[row] < r.open_at_genesis
        if kind not in NAMES_A_ROW and kind != "exit" and has_orders:
            verdict.require(is_try(nonce) and nonce % TRIES == 0, "run.format", "is not the first try of an order", row)
        if answer in DECLINES and kind in TAPS and is_try(nonce):
            check_declined(r, verdict, facts, row)


def check_declined(r: Record, verdict: Verdict, facts: Circumstances, row: int) -> None:
    outcome = r.outcome[r.original(row)]
    if outcome == "applied":
        # A reorg can bring back the batch of a confirmation that a rebase had dropped.
        ran_before = any(r.at[other] < r.answered[row] and not r.answer[other].startswith("refused")
                         for other in r.attempts(row))
        verdict.require(r.at[row] <= facts.disks_lost_at or (facts.rebased and ran_before), "P12.declined",
                        "was declined, and its bytes were charged", row)
    elif facts.one_order and r.answer[row] in USES_THE_TRY and not (r.version_5 and outcome in VOIDABLE):
        verdict.equal(outcome, "failed:insufficient_funds", "P12.posted", "the outcome of its bytes", row)
