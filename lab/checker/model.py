"""The rollup as docs/protocol.md describes it: sections 2, 6, 7 and 8."""

from collections.abc import Iterable, Sequence
from hashlib import sha256
from math import inf
from struct import pack

FINALITY = 64
DEEPEST_REORG = 40
GRACE = 48  # an entry is overdue this long before its deadline
MOST_GAPS = 1024  # a workload's chain has no gap bond, so every account may keep so many
FREE_GAPS, FREE_GAPS_OF_TRIES = 8, 64  # the second from version 5
LATE_BLOCKS = 256
FLOAT_KEY = b"\1" + sha256(b"kestrel float key").digest()
EXIT_LIFETIME = 43_200
ZERO_HASH = bytes(32)

FIRST_TRY = 2**63
TRIES = 32
LAST_HEIGHT = 2**30 - 1  # which no order may have
ORDER_LEAD = 128
ORDER_LIFE = 65_536
DEBIT_FAILURES = ("failed:nonce_used", "failed:declined", "failed:expired", "failed:insufficient_funds")

Gap = tuple[int, int]
Result = tuple[str, int]  # the outcome, and the cents that moved


def tagged_hash(tag: int, data: bytes) -> bytes:
    return sha256(bytes((tag,)) + data).digest()


def merkle_root(level: list[bytes]) -> bytes:
    while len(level) > 1:
        odd = level[-1:] if len(level) % 2 else []
        level = [sha256(b"\1" + left + right).digest()
                 for left, right in zip(level[::2], level[1::2])] + odd
    return level[0] if level else ZERO_HASH


def follow_path(node: bytes, index: int, size: int, siblings: Iterable[bytes]) -> bytes | None:
    """Return the root that a path leads to, or None if it does not fit."""
    path, last = list(siblings), size - 1
    if index >= size:
        return None
    while last > 0:
        if index % 2 or index < last:
            if not path:
                return None
            sibling = path.pop(0)
            node = tagged_hash(1, sibling + node if index % 2 else node + sibling)
        index, last = index // 2, last // 2
    return None if path else node


def is_try(nonce: int) -> bool:
    return nonce >= FIRST_TRY


def height_of(nonce: int) -> int:
    return (nonce - FIRST_TRY) >> 33


def first_try_at(height: int) -> int:
    return FIRST_TRY + (min(max(0, height), LAST_HEIGHT) << 33)


class Windows:
    """One window for each account: all of plain nonces, or all of tries."""

    def __init__(self, count: int, start: int, width: int) -> None:
        self.next = [start] * count
        self.gaps: dict[int, list[Gap]] = {}
        self.width = width

    def gap_of(self, account: int, nonce: int) -> int | None:
        gaps = self.gaps.get(account, [])
        for place in reversed(range(len(gaps))):
            if gaps[place][0] <= nonce:
                return place if nonce < gaps[place][1] else None
        return None

    def is_fresh(self, account: int, nonce: int) -> bool:
        return nonce >= self.next[account] or self.gap_of(account, nonce) is not None

    def use(self, account: int, start: int, end: int, too_old: int = 0, declined_first: bool = False) -> None:
        """Use the nonces [start, end), of which the last is fresh. A new gap ages out those that end by `too_old`."""
        if start <= self.next[account] < end:
            self.next[account] = end
            return
        gaps = self.gaps.setdefault(account, [])
        before = len(gaps)
        place = self.gap_of(account, end - 1)
        if place is None:
            gaps.append((self.next[account], start))
            self.next[account] = end
        else:
            low, high = gaps[place]
            gaps[place:place + 1] = [(a, b) for a, b in ((low, start), (end, high)) if a < b]
        if len(gaps) > before:
            while gaps and gaps[0][1] <= too_old:
                del gaps[0]
            self.keep(account, self.width, declined_first)

    def keep(self, account: int, width: int, declined_first: bool = False) -> None:
        gaps = self.gaps.get(account, [])
        if declined_first and len(gaps) > width:
            for gap in [gap for gap in gaps if gap[1] - gap[0] < TRIES][:len(gaps) - width]:
                gaps.remove(gap)
        del gaps[:-width]


class Accounts:
    """Balances and windows, by place in the genesis. A balance is None until it is opened."""

    def __init__(self, balances: Sequence[int], count: int, orders_from: float = 0, width: int = MOST_GAPS) -> None:
        self.opened = list(range(len(balances)))
        self.balance: list[int | None] = [*balances, *[None] * (count - len(balances))]
        self.plain = Windows(count, 0, width)
        self.tries = Windows(count, FIRST_TRY, width)
        self.orders_from = orders_from
        self.version_5_from: float = inf
        self.gap_bond = 0
        self.supply, self.burned = sum(balances), 0

    def credit(self, to: int, amount: int) -> None:
        self.balance[to] = (self.balance[to] or 0) + amount

    def deposit(self, to: int, amount: int, height: int) -> Result:
        if self.balance[to] is None:
            self.opened.append(to)
            if height >= self.orders_from:
                self.tries.next[to] = first_try_at(height + FINALITY)
        self.credit(to, amount)
        self.supply += amount
        return "applied", amount

    def in_force(self, nonce: int, time: int) -> bool:
        return is_try(nonce) and time >= self.orders_from and height_of(nonce) < min(time + ORDER_LEAD + 1, LAST_HEIGHT)

    def narrow(self, account: int, time: int) -> None:
        if self.gap_bond:
            bought = (self.balance[account] or 0) // self.gap_bond
            self.plain.keep(account, FREE_GAPS + bought)
            version_5 = time >= self.version_5_from
            self.tries.keep(account, (FREE_GAPS_OF_TRIES if version_5 else FREE_GAPS) + bought, declined_first=version_5)

    def refusal(self, sender: int, is_payment: bool, amount: int, nonce: int, time: int, expiry: float) -> str | None:
        """Check a request's form, and take the first three steps of a debit. None of them reads a balance."""
        if is_try(nonce) and not self.in_force(nonce, time):
            return "failed:overflow"
        if is_payment and amount == 0:
            return "failed:zero_amount"
        windows, tries = (self.tries, TRIES) if is_try(nonce) else (self.plain, 1)
        if not windows.is_fresh(sender, nonce - nonce % tries + tries - 1):
            return "failed:nonce_used"
        if not windows.is_fresh(sender, nonce):
            return "failed:declined"
        return "failed:expired" if expiry < time else None

    def use(self, sender: int, nonce: int, time: int, closes: bool) -> None:
        """Use a plain nonce or a whole order, or else decline a try."""
        if is_try(nonce):
            order = nonce - nonce % TRIES
            self.tries.use(sender, order, order + TRIES if closes else nonce + 1, first_try_at(time - ORDER_LIFE),
                           declined_first=time >= self.version_5_from)
        elif closes:
            self.plain.use(sender, nonce, nonce + 1)
        self.narrow(sender, time)

    def spend(self, sender: int, to: int | None, amount: int, nonce: int, time: int,
              expiry: float = inf, forced: bool = False) -> Result:
        """Run a payment, or a burn if `to` is None."""
        held = self.balance[sender]
        no_payee = to is not None and self.balance[to] is None
        if held is None:
            return "failed:unknown_account", 0
        if no_payee and not (forced and self.in_force(nonce, time)):
            return "failed:unknown_payee", 0
        if refusal := self.refusal(sender, to is not None, amount, nonce, time, expiry):
            return refusal, 0
        amount = amount or held
        if no_payee or amount > held or amount == 0:
            self.use(sender, nonce, time, closes=False)
            return "failed:unknown_payee" if no_payee else "failed:insufficient_funds", 0
        self.balance[sender] = held - amount
        self.use(sender, nonce, time, closes=True)
        if to is None:
            self.supply -= amount
            self.burned += amount
        else:
            self.credit(to, amount)
        return "applied", amount

    def void(self, sender: int, is_payment: bool, amount: int, nonce: int, time: int, expiry: float, reason: str) -> Result:
        """Run an authentic void from an open account. Its outcome is voided:REASON if it declines the try."""
        if not is_try(nonce):
            return "failed:wrong_kind", 0
        if refusal := self.refusal(sender, is_payment, amount, nonce, time, expiry):
            return refusal, 0
        self.use(sender, nonce, time, closes=False)
        return "voided:" + reason, 0

    def cover(self, sender: int, to: int, amount: int, nonce: int, time: int, expiry: float, backer: int | None) -> Result:
        """Run an authentic covered payment between open accounts. Its outcome is covered:FAILURE if the float pays."""
        failure = self.refusal(sender, True, amount, nonce, time, expiry)
        if failure is None and amount > (self.balance[sender] or 0):
            failure = "failed:insufficient_funds"
        if failure not in DEBIT_FAILURES or backer is None or (self.balance[backer] or 0) < amount:
            return self.spend(sender, to, amount, nonce, time, expiry)
        if failure != "failed:nonce_used":
            self.use(sender, nonce, time, closes=True)
        self.credit(backer, -amount)
        self.narrow(backer, time)
        self.credit(to, amount)
        return str(failure).replace("failed", "covered"), amount

    def exit(self, sender: int, time: int = 0) -> Result:
        """Burn all that an account has. It takes no nonce."""
        held = self.balance[sender]
        if held is None:
            return "failed:unknown_account", 0
        if held == 0:
            return "failed:insufficient_funds", 0
        self.balance[sender] = 0
        self.narrow(sender, time)
        self.supply -= held
        self.burned += held
        return "applied", held

    def gaps_hash(self, account: int) -> bytes:
        gaps = self.plain.gaps.get(account, [])
        if self.tries.next[account] > FIRST_TRY:
            gaps = [*gaps, *self.tries.gaps.get(account, []), (self.tries.next[account], 2**64 - 1)]
        return tagged_hash(3, b"".join(pack(">QQ", *gap) for gap in gaps)) if gaps else ZERO_HASH

    def root(self, keys: Sequence[bytes]) -> bytes:
        leaves = []
        for account in self.opened:
            numbers = pack(">QQ", self.balance[account], self.plain.next[account])
            leaves.append(sha256(b"\0" + keys[account] + numbers + self.gaps_hash(account)).digest())
        return merkle_root(leaves)
