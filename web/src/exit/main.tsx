// "Get my money out": the timeline, one button, and then the same timeline as it goes by.

import { type Signal, signal } from "@preact/signals";
import { Exit, type ExitProgress, exitStages } from "../client";
import { max, sum } from "../client/bytes";
import { useFocus } from "../ui/controls";
import { money, wait } from "../ui/format";
import { Icon } from "../ui/icons";
import { LiveAccount } from "../ui/live";
import { Poll, savedSigner, start, Trouble } from "../ui/session";
import "../ui/account.css";

const words = {
  burn: ["Ask the base chain", "Your request goes straight there."],
  queue: ["Wait your turn", "If the operator ignores it, this page processes it instead."],
  finality: ["Let it become final", "After that, nobody can undo it."],
  claim: ["Check the proof and collect", "The money arrives in your base account."],
  deepen: ["Make sure that it stays", "If the base chain reshuffles, this page collects again."],
};

interface Props {
  exit: Exit;
  account: LiveAccount;
  progress: Signal<ExitProgress | undefined>;
  poll: Poll;
}

start("exit", (network) => {
  const signer = savedSigner();
  if (!signer) return <NoWallet />;
  const exit = new Exit(network, signer, localStorage);
  const progress = signal(exit.progress());
  const poll = new Poll(network, async () => {
    await exit.step().finally(() => (progress.value = exit.progress()));
  });
  return <Page {...{ exit, progress, poll }} account={new LiveAccount(network, signer.key)} />;
});

function NoWallet() {
  return (
    <div class="narrow stack">
      <h1>Get my money out</h1>
      <p class="muted">There is no key in this browser. Restore yours from its backup, and come back here.</p>
      <a class="button primary large" href="./">
        Go to the wallet
      </a>
    </div>
  );
}

function Page(props: Props) {
  const { exit, account, poll } = props;
  const progress = props.progress.value;
  const done = progress?.stage === "done";
  const begin = () => {
    exit.begin();
    props.progress.value = exit.progress();
    poll.hurry();
  };
  const [shortest, longest] = [0, 1].map((end) => sum(exitStages.map((stage) => exit.timeline()[stage][end]!)));
  const time = (blocks = 0n) => wait(blocks, account.network.params.blockMs);
  return (
    <div class="narrow stack">
      <Trouble poll={progress ? poll : account.poll} />
      <Summary {...props} />
      <Timeline {...props} />
      {(!progress || (done && Boolean(account.spendable))) && (
        <>
          <p class="small muted">
            {done && `You have another ${money(account.spendable!)}. `}
            It takes {time(shortest)} to {time(longest)}, costs nothing, and cannot be called off.
          </p>
          <button class="primary large" onClick={begin}>
            Get my money out
          </button>
        </>
      )}
      {done && (
        <a class="button large" href="./" onClick={() => exit.dismiss()}>
          Back to the wallet
        </a>
      )}
      {progress && !done && (
        <p class="notice">You can close this page. Your place is kept, and it carries on when you open it again.</p>
      )}
    </div>
  );
}

function Summary({ exit, account, progress: { value: progress } }: Props) {
  const burned = (account.activity.value ?? []).filter(({ kind, state }) => kind === "burn" && state !== "claimed");
  const waiting = (account.spendable ?? 0n) + sum(burned.map(({ amount }) => amount));
  const amount = progress?.stage === "done" ? progress.amount : max(waiting, progress?.amount ?? 0n);
  const known = account.balances.value || progress?.stage === "done" || amount > 0n;
  let [title, note] = ["Get my money out", "All of it goes to your base account. The operator is not needed."];
  if (progress?.stage === "done") {
    [title, note] =
      amount > 0n
        ? ["Your money is out", "It is in your base account, for good."]
        : ["Nothing to take out", "Your account was empty."];
    if (progress.left > 0n) note += ` Another ${money(progress.left)} came in too late for it.`;
  } else if (progress) {
    const later = exitStages.slice(exitStages.indexOf(progress.stage) + 1);
    const blocks = progress.blocksLeft + sum(later.map((stage) => exit.timeline()[stage][1]));
    title = "On its way out";
    note = `About ${wait(blocks, account.network.params.blockMs)} to go${progress.stage === "queue" ? ", or less" : ""}.`;
    if (progress.round > 1) note += " More money came in, so this goes round again.";
  }
  return (
    <section class="card hero" tabIndex={-1} ref={useFocus(progress !== undefined)}>
      <div>
        <h1 aria-live="polite">{title}</h1>
        <p class="figure">{known ? money(amount) : "–"}</p>
        <p class="small">{note}</p>
      </div>
    </section>
  );
}

function Timeline({ exit, account, progress: { value: progress } }: Props) {
  const time = (blocks: bigint) => wait(blocks, account.network.params.blockMs);
  const reached = progress ? [...exitStages, "done"].indexOf(progress.stage) : -1;
  return (
    <ol class="card timeline" aria-label="Steps">
      {exitStages.map((stage, i) => {
        const [shortest, longest] = exit.timeline()[stage];
        const [title, meaning] = words[stage];
        const left = progress?.blocksLeft ?? 0n;
        const now = left > 1n ? `${time(left)} left` : "now";
        const planned = shortest === longest ? time(longest) : `up to ${time(longest)}`;
        const fellBack = stage === "queue" && i < reached && progress?.fellBack;
        return (
          <li aria-current={i === reached ? "step" : undefined} class={i < reached ? "passed" : undefined}>
            <span class="disc" aria-hidden="true">
              {i < reached ? <Icon name="check" /> : i + 1}
            </span>
            <div class="stack tight">
              <div class="line">
                <b>{title}</b>
                <span class="small muted number">{i < reached ? "done" : i === reached ? now : planned}</span>
              </div>
              <p class="small muted">{fellBack ? "The operator did not act, so this page processed it." : meaning}</p>
              {i === reached && longest > 1n && (
                <progress max={Number(longest)} value={Number(longest - left)} aria-hidden="true" />
              )}
            </div>
          </li>
        );
      })}
    </ol>
  );
}
