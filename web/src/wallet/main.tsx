// The wallet: a balance, what can be done with it, and what has been.

import { Exit, type Key, type Network, notYetOut, type Signer, Wallet } from "@kestrel-transit/client";
import { signal } from "@preact/signals";
import { useMemo } from "preact/hooks";
import { Install } from "../offline/install";
import { ActivityCard } from "../ui/activity";
import { clearAddress, formInAddress } from "../ui/address";
import { BaseAccount, LiveBase } from "../ui/base";
import { Dialog } from "../ui/controls";
import { LostPhoneHistory, MoneyElsewhere } from "../ui/elsewhere";
import { money } from "../ui/format";
import { awaitGlance } from "../ui/guard";
import { Icon, type IconName } from "../ui/icons";
import type { Bill } from "../ui/links";
import { LiveAccount } from "../ui/live";
import { OtherPhones } from "../ui/otherphones";
import { WithdrawForm } from "../ui/send";
import { Poll, savedSigner, start, Trouble } from "../ui/session";
import { storage } from "../ui/storage";
import { OperatorAway } from "../ui/tiers";
import type { WaitingBills } from "../ui/waiting";
import { Balance } from "./balance";
import { Pay, Receive, TopUp } from "./forms";
import { GiftUndone, watchGift } from "./funding";
import { KeyCard, SharedKey, Welcome } from "./key";
import { LiveRide } from "./liveride";
import { RowNote } from "./notes";
import { Ride } from "./ride";
import { WaitingNotice, watchWaitingBills } from "./waiting";
import "../ui/account.css";

const titles = {
  topUp: "Top up",
  pay: "Pay",
  receive: "Receive",
  withdraw: "Withdraw",
};

const dialog = signal<keyof typeof titles | undefined>(undefined);
const link = signal("");
/** How many links have arrived. Each gets a new form, so that the last one's receipt is never taken for its own. */
const linksFollowed = signal(0);
/** The top-up or withdrawal that the page's address held as it opened. */
const kept = signal<Bill | undefined>(undefined);
const exiting = signal(false);

void start("wallet", (network) => {
  const signer = savedSigner();
  if (!signer) return <Welcome network={network} />;
  const account = new LiveAccount(network, signer.key, new Wallet(network, signer, storage));
  carryOnExit(network, signer);
  watchGift(account);
  reopenForm(signer.key);
  followLink();
  addEventListener("hashchange", followLink);
  const others = new OtherPhones(network, signer.key);
  account.burnsOfOthers = () => others.burnsHere;
  return <Home account={account} base={new LiveBase(network, signer, storage)} signer={signer} others={others} />;
});

function reopenForm(key: Key): void {
  const [topUp, withdrawal] = [formInAddress("deposit", key), formInAddress("burn", key)];
  kept.value = topUp ?? withdrawal;
  if (kept.value) dialog.value = topUp ? "topUp" : "withdraw";
}

/** The bill stays in the address bar until its dialog is closed. */
function followLink(): void {
  if (!location.hash.includes("pay=")) return;
  awaitGlance();
  link.value = location.hash;
  linksFollowed.value++;
  dialog.value = "pay";
}

/** A rider who has started an exit is as likely to come back to this page as to that one. */
function carryOnExit(network: Network, signer: Signer): void {
  const exit = new Exit(network, signer, storage);
  new Poll(network, async () => {
    exiting.value = (exit.progress()?.stage ?? "done") !== "done";
    await exit.step();
  });
}

function Home({
  account,
  base,
  signer,
  others,
}: {
  account: LiveAccount;
  base: LiveBase;
  signer: Signer;
  others: OtherPhones;
}) {
  // One who came to pay a bill is not at a gate, and each ride that goes unused leaves her account a gap.
  const ride = useMemo(() => new LiveRide(account, signer, dialog.peek() === undefined), []);
  const waiting = useMemo(() => watchWaitingBills(account), []);
  return (
    <div class="columns">
      <div class="stack">
        <MoneyElsewhere others={others} />
        <SharedKey account={account} />
        <WaitingNotice waiting={waiting} account={account} />
        <Ride ride={ride} topUp={() => (dialog.value = "topUp")} />
        <div class="actions">
          <Action opens="topUp" icon="plus" />
          <Action opens="pay" icon="send" />
          <Action opens="receive" icon="receive" />
          <Action opens="withdraw" icon="down" />
        </div>
        <Balance account={account} />
        <Trouble poll={account.poll} />
        {exiting.value ? (
          <p class="notice info">
            Your money is on its way out, along with any that arrives meanwhile. <a href="exit.html">Follow it</a>.
          </p>
        ) : (
          <OperatorAway account={account} />
        )}
        <GiftUndone account={account} />
      </div>
      <ActivityCard
        account={account}
        title="Activity"
        empty={whyNoActivity(account, others)}
        more={(item) => <RowNote item={item} account={account} />}
      />
      <Belongings network={account.network} base={base} signer={signer} others={others} />
      <Dialogs account={account} waiting={waiting} ride={ride} />
    </div>
  );
}

/** She is told to top up only once it is known that no money of hers is here, on its way, or on another phone. */
function whyNoActivity({ whereabouts, balances }: LiveAccount, others: OtherPhones): string {
  const isEmpty = whereabouts?.isWhole && notYetOut(whereabouts) === 0n && others.astray === 0n && !others.isMoving;
  if (!isEmpty || balances.value?.open) return "No payments to show.";
  return whereabouts.base > 0n
    ? `${money(whereabouts.base)} is in your base account. Top up to open your account, and ride with it.`
    : "Nothing yet. Top up to open your account.";
}

function Belongings({
  network,
  base,
  signer,
  others,
}: {
  network: Network;
  base: LiveBase;
  signer: Signer;
  others: OtherPhones;
}) {
  return (
    <div class="stack">
      <BaseAccount
        base={base}
        title="Base account"
        note="Your money outside Kestrel. Top-ups come from here, and withdrawals arrive here."
      />
      {others.all.value
        .filter(({ mark }) => mark.value === "lost")
        .map((phone) => (
          <LostPhoneHistory key={phone.key} phone={phone} />
        ))}
      <KeyCard network={network} signer={signer} />
      <Install />
    </div>
  );
}

function Action({ opens, icon }: { opens: keyof typeof titles; icon: IconName }) {
  return (
    <button onClick={() => (dialog.value = opens)}>
      <Icon name={icon} />
      {titles[opens]}
    </button>
  );
}

function Dialogs({ account, waiting, ride }: { account: LiveAccount; waiting: WaitingBills; ride: LiveRide }) {
  const open = dialog.value;
  if (!open) return null;
  function close() {
    dialog.value = undefined;
    link.value = "";
    kept.value = undefined;
    clearAddress();
  }
  function showRide() {
    close();
    ride.begin();
  }
  function topUp() {
    close();
    dialog.value = "topUp";
  }
  return (
    <Dialog key={`${open} ${linksFollowed.value}`} title={titles[open]} close={close}>
      {open === "topUp" && <TopUp account={account} kept={kept.value} debt={ride.debt} />}
      {open === "pay" && <Pay {...{ account, link, waiting, topUp, showRide }} agency={ride.agency.value} />}
      {open === "receive" && <Receive account={account} />}
      {open === "withdraw" && <WithdrawForm account={account} verb="Withdraw" kept={kept.value} />}
    </Dialog>
  );
}
