// The keys that this browser keeps, for this site. The seed is never among them, so a stolen phone gives away only
// its own balance: journal/decisions/081.

import { type Key, Saved, Signer } from "@kestrel-transit/client";
import { Mistake } from "./controls";
import { shortAddress } from "./format";
import { askPasskey, type Cipher, createPasskey, type Passkey } from "./passkey";
import { storage } from "./storage";

const storageName = "kestrel.key";

interface Vault {
  /** This phone's private key. With a lock, this and the other secrets are encrypted. */
  secret: string;
  /** Which of its seed's phones this is. A key that was imported by itself has no seed. */
  phone?: { number: number; key: Key };
  /** Other phones of the seed, each only for as long as its money is being moved here. */
  emptying?: { key: Key; secret: string }[];
  /** The addresses of those that have been emptied. */
  emptied?: Key[];
  lock?: Passkey;
  /** The key has been stored in the clear. A release could put a lock on such a key. */
  wasClear?: boolean;
}

const saved = new Saved<Vault | null>(storage, storageName, null);

/** What a passkey has opened, until the page is closed. */
let unlocked: { cipher: Cipher; signer: Signer } | undefined;

export function hasWallet(): boolean {
  return saved.get() !== null;
}

export function savedPhone(): Vault["phone"] {
  return saved.get()?.phone;
}

/** This phone's key, if there is one and it is not locked away. */
export function savedSigner(): Signer | undefined {
  const vault = saved.get();
  if (!vault) return undefined;
  return vault.lock ? unlocked?.signer : new Signer(vault.secret);
}

/**
 * Makes a key this browser's own, in place of any other. Reload the page afterwards. Only a key that is `locked`
 * from the start is never on the disk in the clear: a browser's log keeps what has been overwritten.
 * It keeps the lost phones of the key that it `succeeds`.
 */
export async function adopt(signer: Signer, number?: number, locked = false, succeeds = signer.key): Promise<void> {
  const phone = number === undefined ? undefined : { number, key: signer.key };
  const before = saved.get()?.secret;
  const lock = locked ? await createPasskey(shortAddress(signer.key)) : undefined;
  const secret = lock ? await lock.cipher.encrypt(signer.secret()) : signer.secret();
  if (saved.get()?.secret !== before) throw new Mistake("The wallet changed meanwhile. Reload, and try again.");
  const lost = lostPhones(succeeds);
  saved.set({ secret, phone, emptied: lost.length > 0 ? lost : undefined, lock: lock?.passkey });
  unlocked = lock && { cipher: lock.cipher, signer };
}

/** A tab must not go on with a key that another tab has replaced, locked or unlocked. */
export function reloadOnNewKey(): void {
  const secret = (text: string | null) => JSON.parse(text ?? "null")?.secret;
  storage.listen((name, before) => {
    if (name === storageName && secret(before) !== secret(storage.getItem(name))) location.reload();
  });
}

/**
 * The other phones whose money is being moved to a key. A page runs on for a while after a restore has replaced its
 * wallet, so this and the next ones name the key: that page must not pay the new wallet's phones to the old key.
 */
export async function phonesBeingEmptied(to: Key): Promise<Signer[]> {
  const vault = saved.get();
  if (vault?.phone?.key !== to) return [];
  const cipher = vault.lock && unlocked!.cipher;
  const secrets = (vault.emptying ?? []).map(async ({ secret }) => cipher?.decrypt(secret) ?? secret);
  return (await Promise.all(secrets)).map((secret) => new Signer(secret));
}

export function isBeingEmptied(key: Key): boolean {
  return saved.get()?.emptying?.some((other) => other.key === key) ?? false;
}

export function isAnyBeingEmptied(): boolean {
  return Boolean(saved.get()?.emptying?.length);
}

export async function keepUntilEmptied(signer: Signer, to: Key): Promise<void> {
  const secret = hasLock() ? await unlocked!.cipher.encrypt(signer.secret()) : signer.secret();
  if (savedPhone()?.key !== to) throw new Mistake("The wallet changed meanwhile. Reload, and try again.");
  saved.update(
    (vault) => vault && { ...vault, emptying: [...othersEmptying(vault, signer.key), { key: signer.key, secret }] },
  );
}

/** Forgets a phone's private key, and keeps its address. */
export function forgetEmptied(key: Key, to: Key): void {
  if (savedPhone()?.key !== to || !isBeingEmptied(key)) return;
  const emptied = [...new Set(saved.get()?.emptied).add(key)];
  saved.update((vault) => vault && { ...vault, emptying: othersEmptying(vault, key), emptied });
}

/** Takes back that a phone is lost, and forgets its private key. */
export function forgetLost(key: Key, to: Key): void {
  if (!lostPhones(to).includes(key)) return;
  const emptied = saved.get()?.emptied?.filter((other) => other !== key);
  saved.update((vault) => vault && { ...vault, emptying: othersEmptying(vault, key), emptied });
}

function othersEmptying({ emptying = [] }: Vault, key: Key) {
  return emptying.filter((other) => other.key !== key);
}

/** The phones that she has marked as lost on the phone with this key. */
export function lostPhones(to: Key): Key[] {
  const { phone, emptying = [], emptied = [] } = saved.get() ?? {};
  return phone?.key === to ? [...new Set([...emptied, ...emptying.map(({ key }) => key)])] : [];
}

export function hasLock(): boolean {
  return saved.get()?.lock !== undefined;
}

/** Whether the browser's files may still have the key from before it was locked. */
export function isLockLate(): boolean {
  return hasLock() && saved.get()!.wasClear === true;
}

export function isLocked(): boolean {
  return hasLock() && !unlocked;
}

export async function unlock(): Promise<void> {
  const vault = saved.get()!;
  const cipher = await askPasskey(vault.lock!);
  unlocked = { cipher, signer: new Signer(await cipher.decrypt(vault.secret)) };
}

/** Stores every secret in the clear, in one write. A lock cannot be put back on these keys: that takes a new one. */
export async function removeLock(): Promise<void> {
  const { cipher } = unlocked!;
  const before = saved.get()!;
  const secret = await cipher.decrypt(before.secret);
  const emptying = await Promise.all(
    (before.emptying ?? []).map(async (other) => ({ key: other.key, secret: await cipher.decrypt(other.secret) })),
  );
  if (JSON.stringify(saved.get()) !== JSON.stringify(before)) {
    throw new Mistake("The wallet changed meanwhile. Reload, and try again.");
  }
  saved.set({ ...before, secret, emptying, lock: undefined, wasClear: true });
  unlocked = undefined;
}
