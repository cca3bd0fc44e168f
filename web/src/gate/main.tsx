// The gate page: it reads ride codes with a camera, and opens or says why not. gate.html#NAME is one of a site's gates.

import { render } from "preact";
import { useEffect, useMemo, useRef } from "preact/hooks";
import { keepOffline, Update } from "../offline/install";
import { Camera } from "./camera";
import { Display } from "./display";
import { gates, type GateStatus, LiveGate, watchGates } from "./live";
import { isOurTurn, takeTurns } from "./turn";
import "./gate.css";

const wanted = location.hash.slice(1);

function Page() {
  const status = gates.value?.find(({ name }) => wanted === "" || encodeURIComponent(name) === wanted);
  // One missed answer must not stop the camera, or wipe a verdict.
  const known = useRef(status);
  known.current = status ?? known.current;
  return (
    <main class="gate">
      <h1 class="unseen">Gate</h1>
      <Update />
      {gates.value && !status && (
        <p class="notice warn" role="alert">
          {gates.value.length > 0
            ? "This site has no gate of that name."
            : "No gate answers at this site. This page keeps trying."}
        </p>
      )}
      {known.current && <Gate status={known.current} isSilent={!status} />}
      <p class="row others small">
        {gates.value
          ?.filter((other) => other !== status)
          .map(({ name }) => (
            <a href={`#${encodeURIComponent(name)}`}>Switch to gate {name}</a>
          ))}
      </p>
    </main>
  );
}

function Gate({ status, isSilent }: { status: GateStatus; isSilent: boolean }) {
  const gate = useMemo(() => new LiveGate(status.name, () => isOurTurn.value && !document.hidden), []);
  useEffect(() => takeTurns(status.name), []);
  return (
    <Display gate={gate} status={status} isSilent={isSilent}>
      {isOurTurn.value ? (
        <Camera read={(text) => gate.see(text)} />
      ) : (
        <p class="notice warn">This gate is open in another window. Click here to read codes in this one.</p>
      )}
    </Display>
  );
}

addEventListener("hashchange", () => location.reload());
keepOffline();
void watchGates();
document.body.replaceChildren();
render(<Page />, document.body);
