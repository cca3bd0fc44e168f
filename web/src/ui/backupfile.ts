// The part of a backup file that programs read.

import type { Connection } from "./connection";

export const backupElementId = "kestrel-backup";

/** The command line reads this too. The chain and its base nodes are there to spare the rider from knowing them. */
export interface Backup extends Partial<Connection> {
  version: 1;
  words: string;
}

/** Finds the backup in the text of a file, without running any of that. */
export function readBackup(text: string): Backup | undefined {
  const json = new RegExp(`id="${backupElementId}">([^<]*)<`).exec(text)?.[1];
  return parseBackup(json ?? "");
}

export function parseBackup(json: string): Backup | undefined {
  try {
    const backup = JSON.parse(json);
    return backup.version === 1 && typeof backup.words === "string" ? backup : undefined;
  } catch {
    return undefined;
  }
}
