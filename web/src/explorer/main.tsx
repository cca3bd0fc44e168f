// The explorer: the chain as it moves, with what each promise says set beside what has been seen.

import { mount } from "../ui/page";
import { Batches } from "./batches";
import { Chain } from "./chain";
import { Demo } from "./demo";
import "./explorer.css";
import { goLive, paused, trouble, view } from "./live";
import { Money } from "./money";
import { Queue } from "./queue";
import { SearchBox, SearchResult } from "./search";
import { settings } from "./settings";

function Explorer() {
  return (
    <>
      <div class="top">
        <h1>Explorer</h1>
        <button class="pause" onClick={() => (paused.value = !paused.value)}>
          {paused.value ? "Resume" : "Pause"}
        </button>
        <SearchBox />
      </div>
      {trouble.value && (
        <p class="notice warn" role="alert">
          {trouble.value} {view.value && "This is how things last stood."}
        </p>
      )}
      <SearchResult />
      <Cards />
    </>
  );
}

function Cards() {
  return (
    <>
      {view.value ? <Chain view={view.value} /> : <p class="muted">Waiting for the first block…</p>}
      {settings.controls && <Demo view={view.value} />}
      {view.value && (
        <>
          <div class="pair">
            <Queue view={view.value} />
            <Money view={view.value} />
          </div>
          <Batches view={view.value} />
          <p class="small muted">
            These cards are the word of the follower that serves this page. A search checks what it can with base nodes.
          </p>
        </>
      )}
    </>
  );
}

goLive();
mount("explorer", <Explorer />);
