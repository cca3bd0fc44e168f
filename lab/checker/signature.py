"""Ed25519 verification by the rule of docs/protocol.md, section 3.

The standard library has none. This one takes milliseconds, so it is used on a sample.
"""

from hashlib import sha256, sha512

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
IDENTITY = (0, 1, 1, 0)


def decode(encoded):
    """Return a point in extended coordinates, or None if it is not on the curve."""
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if x * x % P != square:
        x = x * pow(2, (P - 1) // 4, P) % P
    if x * x % P != square:
        return None
    x = x if x % 2 == sign else -x
    return x % P, y % P, 1, x * y % P


def add(one, other):
    a, b = (one[1] - one[0]) * (other[1] - other[0]), (one[1] + one[0]) * (other[1] + other[0])
    c, d = 2 * D * one[3] * other[3], 2 * one[2] * other[2]
    e, f, g, h = (b - a) % P, (d - c) % P, (d + c) % P, (b + a) % P
    return e * f % P, g * h % P, f * g % P, e * h % P


def times(scalar, point):
    total = IDENTITY
    while scalar:
        if scalar & 1:
            total = add(total, point)
        point, scalar = add(point, point), scalar >> 1
    return total


BASE = decode((4 * pow(5, -1, P) % P).to_bytes(32, "little"))


def is_valid(key, message, signature):
    public, commitment = decode(key[1:]), decode(signature[:32])
    s = int.from_bytes(signature[32:], "little")
    if key[0] != 1 or public is None or commitment is None or s >= ORDER:
        return False
    k = int.from_bytes(sha512(signature[:32] + key[1:] + message).digest(), "little") % ORDER
    left, right = times(8 * s, BASE), times(8, add(commitment, times(k, public)))
    return all((left[i] * right[2] - right[i] * left[2]) % P == 0 for i in (0, 1))


def sign(seed, message):
    """As RFC 8032 does. It is for the vectors' public seeds, and is not safe for a secret one."""
    def encode(point):
        inverse = pow(point[2], -1, P)
        return (point[1] * inverse % P + point[0] * inverse % P % 2 * 2**255).to_bytes(32, "little")

    def scalar(*parts):
        return int.from_bytes(sha512(b"".join(parts)).digest(), "little") % ORDER

    expanded = sha512(seed).digest()
    secret = int.from_bytes(expanded[:32], "little") & 2**254 - 8 | 2**254
    r = scalar(expanded[32:], message)
    commitment = encode(times(r, BASE))
    s = (r + scalar(commitment, encode(times(secret, BASE)), message) * secret) % ORDER
    return commitment + s.to_bytes(32, "little")


def ticket_fault(ticket):
    """The code for an admit of these bytes, by section 14.1, or "" if they are good. They must name the right chain."""
    if len(ticket) != 251:
        return "too_large" if len(ticket) > 251 else "no_payer_proof" if len(ticket) == 187 else "malformed"
    payment, payer = ticket[:187], ticket[33:66]
    if not is_valid(payer, payment[:123], payment[123:]):
        return "bad_signature"
    message = b"kestrel admit " + sha256(b"\x04" + payment).digest()
    return "" if is_valid(payer, message, ticket[187:]) else "bad_payer_proof"
