"""P12: is a decline a fact, and does each row have an order of its own?"""

from __future__ import annotations

from typing import TYPE_CHECKING

from model import TRIES, is_try
from record import NAMES_A_ROW, TAPS, Record, Verdict

if TYPE_CHECKING:
    from answers import Circumstances

IS_VOIDED = ("refused:insufficient_funds", "refused:unknown_payee", "refused:declined")
DECLINES = (*IS_VOIDED, "refused:unknown_account")


def check(r: Record, verdict: Verdict, facts: Circumstances) -> None:
    for row, (kind, answer) in enumerate(zip(r.kind, r.answer)):
        nonce = r.nonce[r.original(row)]
        if kind not in NAMES_A_ROW and kind != "exit":
            verdict.require(is_try(nonce) and nonce % TRIES == 0, "run.format", "is not the first try of an order", row)
        if answer in DECLINES and kind in TAPS and r.at[row] > facts.disks_lost_at:
            outcome = r.outcome[r.original(row)]
            verdict.require(outcome != "applied", "P12.declined", "was declined, and its bytes were charged", row)
            if answer in IS_VOIDED and not facts.operator_gone:
                verdict.require(outcome.startswith("failed"), "P12.posted", "was declined, and no batch holds its void", row)
