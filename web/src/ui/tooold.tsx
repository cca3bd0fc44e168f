/** The newest features that the pages use. Without them, a page would only say that its site cannot be reached. */
export const isBrowserTooOld = !("timeout" in AbortSignal && "toSorted" in Array.prototype);

export function TooOld() {
  return (
    <div class="narrow stack">
      <h1>This browser is too old</h1>
      <p class="notice warn" role="alert">
        This page needs Safari 16, Chrome 110 or Firefox 115, or a later one. Your money is safe: update this browser,
        or use your backup in another.
      </p>
    </div>
  );
}
