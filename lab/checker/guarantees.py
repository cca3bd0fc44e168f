"""P7 and P12: is each guarantee paid, does the float pay for nothing else, and is no refusal ever paid?"""

from __future__ import annotations

from math import inf
from typing import TYPE_CHECKING

from model import FINALITY
from record import NO_VERDICT, PAID, TAPS, USED, Record, Verdict

if TYPE_CHECKING:
    from answers import Circumstances


def check(r: Record, verdict: Verdict, facts: Circumstances, allowance_us: int) -> None:
    low, high = r.settings.get("guaranteed") or (1, 0)
    for row, (kind, answer) in enumerate(zip(r.kind, r.answer)):
        if kind not in TAPS:
            continue
        original = r.original(row)
        paid = r.outcome[original] in PAID
        # What is final is called guaranteed, whoever its payee is.
        final_at = r.reached.get(r.batch_height[original] + FINALITY, inf)
        if r.outcome[row] == "covered" or r.guaranteed[row] and r.answered[row] + allowance_us < final_at:
            verdict.require(low <= r.to[original] <= high, "P7.listed", "was guaranteed, and its payee is not listed", row)
        if r.at[row] <= facts.disks_lost_at:
            continue
        if r.guaranteed[row]:
            verdict.require(paid or facts.operator_gone, "P7.guaranteed", "was guaranteed, and its payee is not paid", row)
        elif answer.startswith("refused") and answer not in USED and answer not in NO_VERDICT:
            verdict.require(not paid, "P12.refused", "was refused, and its bytes paid the payee", row)
    verdict.notes["payments that the float covered"] = r.outcome.count("covered")
