// The desk: a clerk finds a rider, reads the statement that her wallet shows, and puts things right.

import { list, text } from "@kestrel-transit/client/answers";
import {
  isCorrected,
  type Journey,
  readRiderStatement,
  readTopUp,
  type RiderStatement,
  type TopUp,
} from "@kestrel-transit/client/journeys";
import { useSignal } from "@preact/signals";
import { Dialog, Form, textOf, useAction, useFocus } from "../ui/controls";
import { money } from "../ui/format";
import { describeEntitlement, newestFirst, statementRows } from "../ui/journeys";
import { type ActProps, Adjust, Correct, Grant, newId, Sell } from "./acts";
import { mountForStaff } from "./frame";
import { call, me } from "./office";

interface Rider {
  address: string;
  statement: RiderStatement;
  topUps: TopUp[];
}

mountForStaff("Desk", Desk);

async function findRider(asked: string): Promise<Rider> {
  const { address, statement, topUps } = await call("find", { text: asked });
  return {
    address: text(address),
    statement: readRiderStatement({ ...(statement as object) }),
    topUps: list(topUps, readTopUp),
  };
}

function Desk() {
  const rider = useSignal<Rider | undefined>(undefined);
  const field = useFocus<HTMLInputElement>();
  async function find(fields: FormData) {
    rider.value = undefined; // so that no act is for the one before
    field.current?.select(); // so that a scanner types over it
    rider.value = await findRider(textOf(fields, "rider"));
  }
  const refresh = async ({ address }: Rider) => {
    const fresh = await findRider(address);
    if (rider.value?.address === address) rider.value = fresh;
  };
  return (
    <>
      <div class="card finder">
        <Form verb="Find" act={find}>
          <label class="stack tight">
            The rider’s code or address
            <input name="rider" ref={field} required autocomplete="off" autocapitalize="none" spellcheck={false} />
          </label>
        </Form>
      </div>
      {rider.value && <Account key={rider.value.address} rider={rider.value} refresh={refresh} />}
    </>
  );
}

function Account({ rider, refresh }: { rider: Rider; refresh: (rider: Rider) => Promise<void> }) {
  const { address, statement, topUps } = rider;
  const form = useSignal<"adjust" | "grant" | "sell" | Journey | undefined>(undefined);
  const outcome = useSignal("");
  const { fault, run } = useAction();
  const close = () => (form.value = undefined);
  const act: ActProps["act"] = async (fields, done) => {
    outcome.value = "";
    await call("act", { address, ...fields });
    await refresh(rider);
    outcome.value = done;
    close();
  };
  const correct = (journey: Journey) =>
    journey.price > 0n &&
    !isCorrected(journey, statement) && (
      <div class="row remedies">
        <button onClick={() => (form.value = journey)}>Correct the price</button>
      </div>
    );
  const rows = newestFirst(statementRows(statement, topUps, { withClerks: true, more: correct }));
  const opening = "The shop’s till will be open within a few minutes.";
  return (
    <div class="columns">
      <div class="stack">
        <section class="card hero">
          <div>
            <h2>{statement.credit < 0n ? "The rider owes" : "The rider’s credit"}</h2>
            <p class="figure" data-tier="Credit">
              {money(statement.credit < 0n ? -statement.credit : statement.credit)}
            </p>
            <p class="small">The balance on the rider’s phone already counts this.</p>
          </div>
          <code>{address}</code>
        </section>
        <div role="status">{outcome.value && <p class="notice good">Done. {outcome.value}</p>}</div>
        {fault}
        <section class="card">
          <h2>Concessions and passes</h2>
          {statement.entitlements
            .filter(({ untilMs }) => untilMs > Date.now())
            .map((entitlement) => (
              <div class="notice line" key={entitlement.id}>
                <span>
                  {describeEntitlement(entitlement)}, by {entitlement.by}
                </span>
                <button onClick={() => run(() => act({ action: "end", id: entitlement.id }, "It has ended."))}>
                  End it
                </button>
              </div>
            ))}
          <button onClick={() => (form.value = "grant")}>Grant a concession</button>
          {Boolean(me.value?.products.passes?.length) && (
            <button onClick={() => (form.value = "sell")}>Sell a pass</button>
          )}
        </section>
        <div class="actions wide">
          <button onClick={() => (form.value = "adjust")}>Adjust credit</button>
          <button onClick={() => run(() => act({ action: "open", id: newId() }, opening))}>Open a shop’s till</button>
        </div>
      </div>
      <section class="card journeys lists">
        <h2>Journeys and payments</h2>
        {rows.length > 0 ? <ul>{rows}</ul> : <p class="muted">Nothing in the last five weeks.</p>}
      </section>
      {form.value === "adjust" && (
        <Dialog title="Adjust credit" close={close}>
          <Adjust act={act} />
        </Dialog>
      )}
      {form.value === "grant" && (
        <Dialog title="Grant a concession" close={close}>
          <Grant act={act} />
        </Dialog>
      )}
      {form.value === "sell" && (
        <Dialog title="Sell a pass" close={close}>
          <Sell act={act} />
        </Dialog>
      )}
      {typeof form.value === "object" && (
        <Dialog title="Correct the price" close={close}>
          <Correct journey={form.value} act={act} />
        </Dialog>
      )}
    </div>
  );
}
