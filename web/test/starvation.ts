import { readdirSync, readFileSync } from "node:fs";

/** For how long a process's threads have been ready to run, and had no processor. Only Linux says. */
function starvedMs(pid: number): number {
  try {
    const waitNs = (task: string) => Number(readFileSync(`/proc/${pid}/task/${task}/schedstat`, "utf8").split(" ")[1]);
    return readdirSync(`/proc/${pid}/task`).reduce((total, task) => total + waitNs(task) / 1e6, 0);
  } catch {
    return 0;
  }
}

/** Returns a function that gives the longest that any of these processes has lacked a processor since. */
export function watchStarvation(pids: number[]): () => number {
  const before = pids.map(starvedMs);
  return () => Math.max(0, ...pids.map((pid, i) => starvedMs(pid) - before[i]!));
}
