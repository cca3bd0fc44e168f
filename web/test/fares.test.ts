// What the wallet and the gate tell a rider of her fares, when a tap is not simply paid.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { addressOf, memoryStore, Signer, sleep, Wallet } from "../src/client";
import { dialOffice, isSameTicket, parseAgency, proveRider } from "../src/client/agency";
import { scan, type Visitor } from "./browser";
import { browser, cluster, give } from "./exits";
import { eventually, named } from "./harness";
import { admitOf, inGoodStanding, office, paymentIn, rideAtRisk, setOperator, showAt, walletOf } from "./riders";

afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));

const code = (rider: Visitor) => scan(rider, "Your ride code");
const card = (rider: Visitor) => rider.page.innerText(".ride");

async function pressForNewTicket(rider: Visitor, button: string): Promise<void> {
  const before = await code(rider);
  await rider.press(button);
  await eventually(async () => assert(!isSameTicket(await code(rider), before), "the ticket is the same"));
}

/** Opens the wallet as if its code had been out of sight for three minutes. */
async function pocket(rider: Visitor): Promise<void> {
  await rider.open("/manifest.json");
  const name = Object.keys(await rider.stored()).find((name) => name.startsWith("kestrel.rideShown."))!;
  await rider.store(name, `${Date.now() - 180_000}`);
  await rider.page.goto("/");
  await rider.see("It did not open");
}

test("a new rider is told that her top-up has not arrived, and not that the network is down", async () => {
  const signer = new Signer();
  await new Wallet(cluster.network, named("frank"), memoryStore()).topUp(20_00n, signer.key);
  const rider = await walletOf(signer);
  assert.match((await showAt("north", await code(rider))).message, /top-up/);
  await rider.amount("Spendable"); // her code does not wait for her balance
  assert.match(await card(rider), /\$20\.00[^]*takes a few minutes to arrive[^]*you added has not arrived/);
});

test("a paid fare is shown as that, though she asked for its next try with no signal", async () => {
  const rider = await walletOf(named("bob"));
  const first = await code(rider);
  await rider.context.setOffline(true);
  assert.equal((await showAt("north", first)).open, true);
  await rider.press("It did not open");
  await pressForNewTicket(rider, "I have added money");
  await rider.context.setOffline(false);
  await rider.see("Code accepted");
  await rider.press("It did not open");
  await rider.see("If that gate calls it used, show this screen to the staff");
});

test("a declined fare offers a top-up, and its code gives way to the next try once she has enough", async () => {
  const signer = new Signer();
  await give(signer, 75n);
  const rider = await walletOf(signer);
  const declined = await code(rider);
  assert.equal((await showAt("north", declined)).code, "insufficient_funds");
  await rider.see("There was not enough money");
  await rider.sees("Add money");
  await new Wallet(cluster.network, named("erin"), memoryStore()).pay(signer.key, 5_00n);
  await rider.seeAmount("Spendable", "$5.75");
  await rider.page.getByText("There was not enough money").waitFor({ state: "detached" });
  assert.equal(paymentIn(await code(rider)).nonce, paymentIn(declined).nonce + 1n);
});

test("a rider who was charged and kept out is told that a refund is due", async (t) => {
  const rider = await walletOf(named("carol"), { hasPass: false });
  const shown = await code(rider);
  // The operator takes the tap, and its answer comes too late for the gate.
  const gateways = Object.entries(cluster.report.pids).filter(([name]) => name.startsWith("gateway"));
  const signal = (name: string) => gateways.forEach(([, pid]) => process.kill(pid, name));
  signal("SIGSTOP");
  assert.equal((await showAt("south", shown).finally(() => signal("SIGCONT"))).open, false);
  // A gateway drops a tap that late, so this delivers the gate's own attempt.
  await eventually(() => cluster.network.services.gateway.pay(admitOf(shown, "south")));
  await cluster.mineUntil(() => rider.sees(/You were charged \$2\.75 .* no gate opened.* refunded/));
  assert.doesNotMatch(await card(rider), /Code accepted|good ride/);
  await rider.check("ride-kept-out");

  await t.test("and pays no second fare after her phone has been in her pocket (J6)", async () => {
    await pocket(rider);
    assert.equal(await rider.page.getByRole("img", { name: "Your ride code" }).count(), 0, "it shows a new fare");
    await rider.check("ride-unfinished");
    await rider.press("It did not open");
    assert.equal((await showAt("south", await code(rider))).open, true);
    const { balance } = await cluster.network.services.gateway.getConfirmedAccount({ key: named("carol").key });
    assert.equal(balance, 97_25n);
  });
});

test("with no word from anyone she can go back to the code from before her pocket, or on to the next (J6)", async () => {
  const rider = await walletOf(named("ferry"));
  const first = await code(rider);
  await rider.context.route(/Service|agency/, (route) => route.abort());
  await pocket(rider);
  assert(!isSameTicket(await code(rider), first), "the usual next ride needs a press");
  await rider.press("It did not open");
  assert.match(await card(rider), /The one before it may have been charged/);
  await rider.press("Show the one before");
  await eventually(async () => assert(isSameTicket(await code(rider), first), "it is another ticket"));
  await pocket(rider);
  await rider.sees("Did your last code get you through?");
  await rider.press("Next ride");
  assert(!isSameTicket(await code(rider), first), "two rides have one ticket");
  await pocket(rider);
  await code(rider);
});

test("a fare that waits for money is shown, and a ride has the time at which she took it", async () => {
  const signer = new Signer();
  await give(signer, 5_75n);
  const rider = await inGoodStanding(signer);
  // Her standing goes by her final balance, and so lasts for both rides.
  await new Wallet(cluster.network, signer, memoryStore()).pay(named("erin").key, 2_75n);
  await setOperator(false);
  await rider.see("The operator is not answering");
  const told = await card(rider);
  const times = [Date.now()];
  const first = await code(rider);
  await rideAtRisk(rider, "north");
  times.push(Date.now());
  await pressForNewTicket(rider, "Next ride");
  await rideAtRisk(rider, "south");
  times.push(Date.now());
  await sleep(61_000 - (Date.now() % 60_000)); // so that they are charged in another minute
  await setOperator(true);

  await rider.seeAmount("Spendable", "$0.25");
  await rider.see("$2.75 in fares has yet to be charged");
  await rider.check("ride-waiting-fare");
  const rows = rider.page.locator(".activity li", { hasText: "To Metro" }).getByRole("link");
  await rows.nth(1).waitFor(); // the balance and the rows come from different nodes
  await rider.hasStored("shownTickets", /("news".*){2}/); // and each gate tells the office of its own ride
  const listed = await rows.allInnerTexts();
  const minutes = await rider.page.evaluate(
    (times) =>
      times.map((time) => new Date(time).toLocaleTimeString(undefined, { hour: "numeric", minute: "2-digit" })),
    times,
  );
  assert(listed.length === 2 && listed.every((time) => minutes.includes(time)), `${listed} for rides at ${minutes}`);
  await rider.press("Top up");
  await rider.see("$2.75 for rides that you have taken will come out");
  assert.match(told, /press Next ride before another.*for a few rides/);

  // Her ticket's ID is on the chain, and the time of her ride is for her alone.
  const { id, expiry } = paymentIn(first);
  const { chain } = cluster.network.params;
  const agency = parseAgency(chain, await dialOffice(cluster.report.web).file());
  const ask = (key: string, by: Signer, tickets = `&ticket=${id}.${expiry}`) =>
    office(`fares/${addressOf(key)}?${proveRider(chain, agency.key, by, Date.now()).toString()}${tickets}`);
  const stranger = named("bob");
  assert.equal((await ask(signer.key, signer)).fares.length, 1);
  assert.deepEqual(await ask(stranger.key, stranger), { fares: [] });
  assert.equal((await ask(signer.key, stranger)).code, "bad_signature");
  assert.equal((await ask(signer.key, signer, `&ticket=${id}`)).code, "malformed");
  assert.equal((await ask(signer.key, signer, `&ticket=${id}.1`.repeat(33))).code, "too_large");
});

test("a code that opened two gates is named as what costs her standing", async () => {
  const signer = new Signer();
  await give(signer, 6_25n);
  const rider = await inGoodStanding(signer);
  await setOperator(false);
  for (const gate of ["north", "south"]) await rideAtRisk(rider, gate);
  await setOperator(true);
  await cluster.mineUntil(async () => assert.equal(await rider.amount("Final"), "$3.50"));
  await rider.see("opened more than one gate");
  assert.doesNotMatch(await card(rider), /balance is this low/);
});

test("a debt outlasts a reload in an outage, and is not asked for again while its repayment is queued", async () => {
  const signer = named("dave");
  const rider = await inGoodStanding(signer);
  const order = paymentIn(await code(rider)).nonce;
  await new Wallet(cluster.network, signer, memoryStore()).pay(named("kiosk").key, 1_00n, { order });
  await rider.seeAmount("Posted", "$99.00");
  await setOperator(false);
  await rideAtRisk(rider, "north");
  await setOperator(true);
  await cluster.mineUntil(async () =>
    assert.equal((await office(`riders/${addressOf(signer.key)}`)).standing, "owing"),
  );
  await cluster.mineUntil(() => rider.sees("You owe $2.75"));
  await rider.sees("$2.75 owed");

  // Her repayment gets no answer, and she then takes an ordinary ride. That is not taken for it, and does not hold it up.
  await rider.context.route("**/Pay", (route) => route.abort());
  await rider.press("Repay");
  await rider.press("Pay $2.75");
  await rider.see("· No answer");
  await rider.press("Done");
  await rider.context.unrouteAll();
  assert.equal((await showAt("south", await code(rider))).open, true);
  await rider.seeAmount("Posted", "$96.25");
  await rider.polled();
  await rider.press("Repay");
  await rider.page.getByRole("dialog").getByRole("button", { name: "Send again" }).waitFor();
  assert.equal(await rider.page.getByRole("button", { name: "another purchase" }).count(), 0);

  await setOperator(false);
  try {
    await rider.open("/");
    await rider.see("The operator is not answering");
    await rider.sees("You owe $2.75");
    await rider.press("Repay");
    await rider.page.getByRole("dialog").getByText("Send without the operator").waitFor();
    await rider.press("Send without the operator");
    await rider.see("· Queued");
    await rider.press("Done");
    assert.doesNotMatch(await card(rider), /You owe|Repay\b/);
  } finally {
    await setOperator(true);
  }
  await cluster.mineUntil(async () =>
    assert.notEqual((await office(`riders/${addressOf(signer.key)}`)).standing, "owing"),
  );
  await rider.seeAmount("Spendable", "$93.50");
});
