"""The rollup as docs/protocol.md describes it: sections 2, 6, 7 and 8."""

from hashlib import sha256
from struct import pack

FINALITY = 64
DEEPEST_REORG = 40
GRACE = 48  # an entry is overdue this long before its deadline
MOST_GAPS = 1024  # a workload's chain has no gap bond, so every account may keep so many
EXIT_LIFETIME = 43_200
ZERO_HASH = bytes(32)


def tagged_hash(tag, data):
    return sha256(bytes((tag,)) + data).digest()


def merkle_root(level):
    while len(level) > 1:
        odd = level[-1:] if len(level) % 2 else []
        level = [sha256(b"\1" + left + right).digest()
                 for left, right in zip(level[::2], level[1::2])] + odd
    return level[0] if level else ZERO_HASH


def follow_path(node, index, size, path):
    """Return the root that a path leads to, or None if it does not fit."""
    path, last = list(path), size - 1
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


class Accounts:
    """Balances and nonce windows, by place in the genesis. A balance is None until it is opened."""

    def __init__(self, balances, count):
        self.opened = list(range(len(balances)))
        self.balance = list(balances) + [None] * (count - len(balances))
        self.next = [0] * count
        self.gaps = {}
        self.supply, self.burned = sum(balances), 0

    def deposit(self, to, amount):
        if self.balance[to] is None:
            self.balance[to] = 0
            self.opened.append(to)
        self.balance[to] += amount
        self.supply += amount
        return "applied", amount

    def spend(self, sender, to, amount, nonce, expired=False):
        """Run a payment, or a burn if `to` is None. Return the outcome and the cents moved."""
        balance = self.balance
        held = balance[sender]
        if held is None:
            return "failed:unknown_account", 0
        if to is not None:
            if balance[to] is None:
                return "failed:unknown_payee", 0
            if amount == 0:
                return "failed:zero_amount", 0
        if nonce < self.next[sender] and self.gap_of(sender, nonce) is None:
            return "failed:nonce_used", 0
        if expired:
            return "failed:expired", 0
        amount = amount or held
        if amount > held or amount == 0:
            return "failed:insufficient_funds", 0
        if nonce == self.next[sender]:
            self.next[sender] += 1
        else:
            self.use_out_of_turn(sender, nonce)
        balance[sender] -= amount
        if to is None:
            self.supply -= amount
            self.burned += amount
        else:
            balance[to] += amount
        return "applied", amount

    def exit(self, sender):
        """Burn all that an account has. It takes no nonce."""
        held = self.balance[sender]
        if held is None:
            return "failed:unknown_account", 0
        if held == 0:
            return "failed:insufficient_funds", 0
        self.balance[sender] = 0
        self.supply -= held
        self.burned += held
        return "applied", held

    def gap_of(self, account, nonce):
        gaps = self.gaps.get(account, ())
        for place in reversed(range(len(gaps))):
            if gaps[place][0] <= nonce:
                return place if nonce < gaps[place][1] else None
        return None

    def use_out_of_turn(self, account, nonce):
        gaps = self.gaps.setdefault(account, [])
        if nonce > self.next[account]:
            gaps.append((self.next[account], nonce))
            self.next[account] = nonce + 1
        else:
            place = self.gap_of(account, nonce)
            start, end = gaps[place]
            gaps[place:place + 1] = [(a, b) for a, b in ((start, nonce), (nonce + 1, end)) if a < b]
        if len(gaps) > MOST_GAPS:
            del gaps[0]

    def root(self, keys):
        leaves = []
        for account in self.opened:
            gaps = self.gaps.get(account)
            gaps_hash = tagged_hash(3, b"".join(pack(">QQ", *g) for g in gaps)) if gaps else ZERO_HASH
            numbers = pack(">QQ", self.balance[account], self.next[account])
            leaves.append(sha256(b"\0" + keys[account] + numbers + gaps_hash).digest())
        return merkle_root(leaves)
