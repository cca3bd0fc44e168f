"""Addresses, as section 3 of docs/protocol.md spells them."""

ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
PREFIX = "kes1"
CHECKSUM_LENGTH = 6
PADDING_BITS = 4


def key_of(address):
    """The 33 bytes of an address's key. The checksum is skipped: a wrong key would break a root or a proof."""
    number = 0
    for character in address[len(PREFIX):-CHECKSUM_LENGTH]:
        number = 32 * number + ALPHABET.index(character)
    return b"\1" + (number >> PADDING_BITS).to_bytes(32, "big")
