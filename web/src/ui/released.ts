// Reads what the releases up to 27ebbd79 stored. They wrote to localStorage, with a stamp of the time beside each item,
// and copied both to IndexedDB. A crash can have left either side the newer.

export const releasedTable = "copies";
const stampPrefix = "kestrel.stamp.";

interface Copy {
  name: string;
  /** It is null if the item was removed. */
  text: string | null;
  stamp: number;
}

function readLocal(): Map<string, string> {
  try {
    return new Map(Object.entries(localStorage).filter(([name]) => name.startsWith("kestrel.")));
  } catch {
    return new Map(); // the browser denies it
  }
}

/** The newer side of each item. */
export function readReleased(copies: Copy[]): Map<string, string> {
  const items = readLocal();
  const stampOf = (name: string) => Number(items.get(stampPrefix + name) ?? 0);
  for (const { name, text } of copies.filter(({ name, stamp }) => stamp > stampOf(name))) {
    if (text !== null) items.set(name, text);
    // Nothing shows that an item with no stamp is older than its removal.
    else if (stampOf(name) > 0) items.delete(name);
  }
  return new Map([...items].filter(([name]) => !name.startsWith(stampPrefix)));
}

/** Empties localStorage, once its copy is sure to last. */
export async function forgetReleased(makeCopyLast: () => Promise<void>): Promise<void> {
  const names = [...readLocal().keys()];
  if (names.length === 0) return;
  await makeCopyLast();
  for (const name of names) localStorage.removeItem(name);
}
