// The backup file: the exit page that needs no other file (src/recover), with a rider's words written into it.

import { KestrelError } from "@kestrel-transit/client";
import { type Backup, backupElementId, readBackup } from "./backupfile";
import { savedConnection } from "./connection";
import { download, Mistake, textOf } from "./controls";

const backupFileName = "kestrel-backup.html";
const largestBackup = 4 << 20;
/** The backup goes right after this line, which web/build.ts writes into that page alone. */
const anchor = '<meta name="kestrel-page" content="recover">\n';

export async function saveBackupFile(words: string): Promise<void> {
  const page = await fetch("recover.html")
    .then((response) => response.text())
    .catch(() => "");
  if (!page.includes(anchor)) throw new KestrelError("unavailable", "the site did not send its exit page");
  const backup: Backup = { version: 1, words, ...savedConnection.get() };
  // No text in it may end the element.
  const json = JSON.stringify(backup).replaceAll("<", "\\u003c");
  const element = `<script type="application/json" id="${backupElementId}">${json}</script>\n`;
  download(
    backupFileName,
    "text/html",
    page.replace(anchor, () => anchor + element),
  );
}

/** What was typed into a form's field "words", or else what its "file" holds. */
export async function readFields(fields: FormData): Promise<{ text: string; typed: boolean; backup?: Backup }> {
  const typed = textOf(fields, "words").trim();
  const file = fields.get("file") as File;
  if (typed || file.size === 0) return { text: typed, typed: true };
  const content = decodeText(new Uint8Array(await file.slice(0, largestBackup).arrayBuffer()));
  // A plain text file holds what somebody typed.
  if (!content.includes("<")) return { text: content, typed: true };
  const backup = readBackup(content);
  if (!backup) throw new Mistake("That file is not a Kestrel backup, or it is damaged.");
  return { text: backup.words, typed: false, backup };
}

/** Some editors save UTF-16, and mark it. */
function decodeText(bytes: Uint8Array): string {
  const marked: Record<string, string> = { "255,254": "utf-16le", "254,255": "utf-16be" };
  return new TextDecoder(marked[bytes.subarray(0, 2).join()]).decode(bytes);
}
