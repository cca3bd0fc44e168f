/**
 * The options of a test that shows an open bug, and so is expected to fail. An ordinary run skips it.
 * `make known-bugs` runs it, and whoever fixes the bug deletes the mark. See lab/knownbug.
 */
export function knownBug(id: string): { skip: string | false } {
  // The variable shows which open bugs are still there. It is off because their tests fail. Set it while fixing one.
  // Nothing was measured, and each bug has its entry in journal/bugs.
  if (process.env.KESTREL_KNOWN_BUGS === "1") return { skip: false };
  return { skip: `expected to fail while ${id} is open; set KESTREL_KNOWN_BUGS=1 to run it` };
}
