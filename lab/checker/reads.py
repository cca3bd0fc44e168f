"""Was each reader told the truth? Judges what reader.py recorded, against bench's record."""

from base64 import b64decode
from bisect import bisect_left
from itertools import accumulate
from math import inf
from struct import pack

from address import key_of
from chain import HEADER, Header
from model import FINALITY, follow_path, tagged_hash
from record import EMPTY

MAY_TRAIL = 4  # blocks, before a follower must say that it is behind (docs/promises.md)
NEWS_US = 2_000_000  # how long a follower is given to hear of a block


def header_of(read):
    return Header(*HEADER.unpack(b64decode(read["reply"]["encoded"])))


def clock_start(record):
    """The Unix microsecond at which bench's clock started, from a block whose time both recorded."""
    made = {block.hash: block.made_us for block in record.blocks if block.height}
    return next(header_of(read).time * 1000 - made[read["reply"]["hash"]]
                for read in record.reads if read["role"] == "base" and read["reply"]["hash"] in made)


class Tips:
    """The newest (fork, height) that any base node had given by each moment."""

    def __init__(self, reads):
        reads = sorted((read for read in reads if read["role"] == "base"), key=lambda read: read["answered_us"])
        self.moments = [read["answered_us"] for read in reads]
        self.newest = list(accumulate(((h.fork, h.height) for h in map(header_of, reads)), max, initial=(0, 0)))

    def before(self, moment):
        return self.newest[bisect_left(self.moments, moment)]


def check(record, verdict, facts, clock, timeline, allowance_us):
    if record.reads:
        tips, start = Tips(record.reads), clock_start(record)
        known = {block.hash for block in record.blocks}
        for read in record.reads:
            asked, answered = read["asked_us"] - start, read["answered_us"] - start
            who = f"{read['role']}:{read['node']}, asked at {asked} us,"
            if read["role"] == "base":
                check_tip(record, verdict, tips, known, read, who)
            elif read["role"] == "followers":
                check_follower(record, verdict, tips, read, who)
            elif asked >= 0 and answered <= record.at[-1] and facts.steady(asked, answered):
                held = timeline.between(read["account"], clock.last_before(asked), clock.first_after(answered))
                verdict.require(int(read["reply"].get("balance", 0)) in held, "read.confirmed",
                                f"{who} gave account {read['account']} a balance that it did not have just then")
            else:
                continue
            verdict.notes[f"answers of {read['role']} checked"] += 1
        count_falls(record, verdict)
    if record.events:
        check_events(record, verdict)
        check_depths(record, verdict, allowance_us)


def check_tip(r, verdict, tips, known, read, who):
    header, newest = header_of(read), tips.before(read["asked_us"])
    verdict.require((header.fork, header.height) >= newest, "read.tip",
                    f"{who} gave fork {header.fork}, height {header.height}, after another had given {newest}")
    verdict.require(read["reply"]["hash"] in known or header.height > r.tip, "read.block",
                    f"{who} gave a block {header.height} that bench never saw")


def check_follower(r, verdict, tips, read, who):
    reply = read["reply"]
    height, final, proof = int(reply.get("height", 0)), reply["final"], reply["proof"]
    behind = tips.before(read["asked_us"] - NEWS_US)[1] - height
    verdict.require(behind <= MAY_TRAIL, "read.behind", f"{who} answered from {behind} blocks behind")
    numbers = pack(">QQ", int(final.get("balance", 0)), int(final.get("nextNonce", 0)))
    leaf = tagged_hash(0, key_of(read["key"]) + numbers + bytes.fromhex(final["gapsHash"]))
    root = follow_path(leaf, int(proof.get("index", 0)), int(proof["size"]), map(bytes.fromhex, proof["path"]))
    verdict.require(height > r.tip or root and root.hex() == r.chain[height].state_root, "read.proof",
                    f"{who} gave a final balance that block {height} does not bear out")


def count_falls(r, verdict):
    """No document forbids a follower's height to fall a little, as it may across a restart, so this only counts."""
    last: dict[int, tuple[int, int]] = {}
    for read in r.reads:
        if read["role"] == "followers":
            moment, height = last.get(read["node"], (0, 0))
            if read["asked_us"] > moment:
                last[read["node"]] = read["answered_us"], int(read["reply"].get("height", 0))
                verdict.notes["times that a follower's height fell"] += last[read["node"]][1] < height


def check_events(r, verdict):
    """Keep a subscriber's beliefs as follower.proto says to, and compare them with how things ended."""
    beliefs: dict[str, list[dict]] = {}
    finals = set()
    for message in r.events:
        if (void := message.get("void_above")) is not None:
            verdict.notes["times that the subscriber was told to forget blocks"] += 1
            # A `final` event is about its batch's block, which no reorg reaches, whichever block brought the news.
            beliefs = {key: [event for event in told if event["height"] <= void or event["state"] == "final"]
                       for key, told in beliefs.items()}
        for event in message.get("events") or ():
            told = beliefs.setdefault(event["id"], [])
            if event["state"] == "reverted":
                verdict.notes["events that the subscriber had taken back"] += 1
                credited = any(earlier["state"] == "credited" for earlier in told)
                verdict.require(told and told[-1]["state"] != "final" and not (credited and event["reverts"] == "observed"),
                                "watch.reverted", f"{event['id']} was taken back when it could not be")
                del told[-1:]
                continue
            verdict.require(not told or event["state"] != "observed", "watch.left",
                            f"{event['id']} was observed again, and never taken back")
            told.append(event)
            if event["state"] == "credited":
                verdict.require(event["batch_height"] >= event["queue_height"] + FINALITY, "watch.credited",
                                f"{event['id']} was shown as credited too soon")
            if event["state"] == "final":
                finals.add(event["position"])
                check_final_event(r, verdict, event)
    for key, told in beliefs.items():
        verdict.require(not told or told[-1]["state"] in ("final", "claimed"), "watch.left",
                        f"{key} is still believed to be {told and told[-1]['state']}")
    for row in r.queue:
        verdict.require(r.position[row] in finals, "watch.missed", "the subscriber was never told that it is final", row)
    verdict.notes["final events checked"] = len(finals)


def check_depths(r, verdict, allowance_us):
    """Nothing is called final before its batch is 64 deep: neither by the follower's own heights, nor by the clock."""
    start, closest = clock_start(r), inf
    for message in r.events:
        for event in message.get("events") or ():
            if event["state"] == "final":
                due = event["batch_height"] + FINALITY
                margin = message["heard_us"] - start - r.reached.get(due, inf)
                closest = min(closest, margin)
                verdict.require(event["height"] >= due and margin + allowance_us >= 0, "watch.deep",
                                f"{event['id']} was called final at height {event['height']}, "
                                f"{margin} us after block {due} was made")
    verdict.notes["least microseconds from a batch's 64th block to word that it is final"] = closest


def check_final_event(r, verdict, event):
    position = event["position"]
    row = r.by_position[position] if position < len(r.by_position) else EMPTY
    if row == EMPTY:
        verdict.require(event.get("failure"), "watch.final", f"{event['id']} took effect, and is no row")
        return
    outcome = "failed:" + event["failure"] if event.get("failure") else "applied"
    moved = event.get("amount", 0)
    verdict.equal((outcome, moved, event["batch_height"], event.get("queue_height", EMPTY)),
                  (r.outcome[row], r.moved[row], r.batch_height[row], r.height[row]), "watch.final", "the event", row)
