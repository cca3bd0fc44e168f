// The office, as the pages of its staff call it: docs/desk.md. The token is held only in memory, so closing the tab signs out.

import type { Fields } from "@kestrel-transit/client/answers";
import { callTimeoutMs } from "@kestrel-transit/client/rpc";
import { signal } from "@preact/signals";
import { tokenPrefix } from "../control/live";
import { Mistake } from "../ui/controls";

export interface Me {
  name: string;
  agency: string;
  products: {
    categories?: { id: string; name: string }[];
    passes?: { name: string; period: string; cents: number }[];
  };
}

export class Refusal extends Mistake {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(`${message.charAt(0).toUpperCase()}${message.slice(1)}.`);
  }
}

export const me = signal<Me | undefined>(undefined);
let token = "";

export async function signIn(given: string): Promise<void> {
  if (!given.startsWith(tokenPrefix)) throw new Mistake(`A token starts with ${tokenPrefix}. That was not sent.`);
  token = given;
  me.value = await call<Me>("me");
}

export function signOut(): void {
  [token, me.value] = ["", undefined];
}

export async function call<Answer = Fields>(path: string, body?: object): Promise<Answer> {
  const response = await fetch(`/agency/desk/${path}`, {
    ...(body ? { method: "POST", body: JSON.stringify(body) } : {}),
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(callTimeoutMs),
  }).catch(() => undefined);
  const answer = await response?.json().catch(() => undefined);
  if (!answer || response!.status >= 500) throw new Mistake("The office did not answer. It is safe to try again.");
  if (!response!.ok) throw new Refusal(String(answer.code), String(answer.message));
  return answer;
}
