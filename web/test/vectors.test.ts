// docs/protocol-vectors.json, as far as it concerns a wallet. The rest is for programs that replay the chain.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import vectors from "../../docs/protocol-vectors.json";
import { fromHex, toHex } from "../src/client/bytes";
import { decodeHeader, decodeParams } from "../src/client/chain";
import { addressOf, isUsableKey, parseAddress, Signer } from "../src/client/keys";
import * as orders from "../src/client/orders";
import { accountLeaf, checkProof, followPath } from "../src/client/proofs";
import { Seed } from "../src/client/seed";
import * as transactions from "../src/client/transactions";

const chain = vectors.chain_id;
const sha256 = (input: string | Uint8Array) => createHash("sha256").update(input).digest("hex");
const headers = vectors.chain.blocks.map(({ block }) => decodeHeader(fromHex(block).subarray(0, 368)));
const offers = vectors.chain.blocks.flatMap((block) => block.offers ?? []);
const kindOf = (tx: string) => parseInt(tx.slice(64, 66), 16);

test("keys come from their seeds", () => {
  for (const [name, key] of Object.entries(vectors.keys)) {
    assert.equal(new Signer(sha256(name)).key, key);
    assert(isUsableKey(key));
  }
  for (const key of [`01${"00".repeat(32)}`, `01${"00".repeat(31)}80`, `02${vectors.keys.bob.slice(2)}`, "01ab"]) {
    assert(!isUsableKey(key), key);
  }
});

test("addresses are written and read, and a damaged one is refused", () => {
  for (const { key, address } of vectors.addresses.valid) {
    assert.equal(addressOf(key), address);
    assert.equal(parseAddress(address), key);
    assert.equal(parseAddress(address.toUpperCase()), key);
  }
  for (const vector of vectors.addresses.invalid) {
    assert.throws(() => parseAddress(vector.text), { code: "bad_address" }, vector.case);
  }
});

test("words give each phone its key, with WebCrypto or without, and wrong words are refused", async (t) => {
  async function checkPhones() {
    for (const { words, phones } of vectors.seeds.valid) {
      const seed = await Seed.fromWords(words);
      for (const { phone, key } of phones) assert.equal((await seed.phone(phone)).key, key);
    }
  }
  await checkPhones();
  t.mock.getter(Object.getPrototypeOf(crypto), "subtle", () => undefined);
  assert.equal(crypto.subtle, undefined);
  await checkPhones();
  for (const { words, result } of vectors.seeds.invalid) {
    await assert.rejects(Seed.fromWords(words), { code: result }, words);
  }
});

test("the parameters give the chain ID", () => {
  const params = decodeParams(fromHex(vectors.genesis).subarray(18, 18 + 215));
  assert.deepEqual([params.chain, params.deadline, params.overdueAfter], [chain, 192n, 144n]);
});

test("the payment is signed to the byte", () => {
  const request = { kind: "pay", to: vectors.keys.bob, amount: 275n, nonce: 0n, expiry: 43_200n } as const;
  const encoded = transactions.signRequest(chain, new Signer(sha256("alice")), request);
  assert.equal(toHex(encoded), vectors.payment.request);
  assert.equal(transactions.idOf(encoded), vectors.payment.id);
  assert.deepEqual(transactions.decodeRequest(chain, encoded), { ...request, from: vectors.keys.alice });
});

test("the fees are read", () => {
  const params = decodeParams(fromHex(vectors.chain_with_fees.genesis).subarray(18, 18 + 215));
  assert.deepEqual(params.fees, { flat: 2n, opening: 50n });
});

test("the exit is signed to the byte", () => {
  const encoded = transactions.signExit(chain, new Signer(sha256("alice")), 7n);
  assert.equal(toHex(encoded), vectors.exit.request);
  assert.equal(transactions.idOf(encoded), vectors.exit.id);
  assert.equal(transactions.decodeRequest(chain, encoded).kind, "exit");
});

test("signatures are judged by ZIP-215", () => {
  for (const vector of vectors.signatures) {
    assert.equal(transactions.isSigned(chain, fromHex(vector.request)), vector.valid, vector.case);
  }
});

test("every path leads to its root, and fits no other leaf or size", () => {
  for (const { root, paths } of vectors.trees) {
    const size = BigInt(paths.length);
    paths.forEach((path, i) => {
      const [leaf, proof] = [sha256(Uint8Array.of(i)), { index: BigInt(i), size, path }];
      checkProof(leaf, proof, size, root);
      assert.throws(() => checkProof(sha256("another"), proof, size, root), { code: "bad_proof" });
      assert.throws(() => checkProof(leaf, proof, size + 1n, root), { code: "bad_proof" });
      assert.throws(() => followPath(leaf, { ...proof, path: [...path, root] }), { code: "bad_proof" });
    });
  }
});

test("undecodable requests and claims get their codes", () => {
  const batches = [5, 6, 7];
  for (const { tx, result } of vectors.undecodable.filter(({ tx }) => !batches.includes(kindOf(tx)))) {
    const decode = kindOf(tx) === 8 ? transactions.decodeClaim : transactions.decodeRequest;
    assert.throws(() => decode(chain, fromHex(tx)), { code: result }, tx);
  }
});

test("headers give their hashes, and prove the final accounts", () => {
  for (const { blocks, burn_root, accounts } of [
    vectors.chain,
    vectors.chain_with_orders,
    vectors.chain_with_appointments,
  ]) {
    const headers = blocks.map(({ block }) => decodeHeader(fromHex(block).subarray(0, 368)));
    assert.deepEqual(
      headers.map(({ height, hash }) => [Number(height), hash]),
      blocks.map(({ height, hash }) => [height, hash]),
    );
    const { accounts: size, stateRoot, burnRoot } = headers.at(-1)!.settled;
    assert.equal(burnRoot, burn_root);
    accounts.forEach(({ key, balance, next_nonce, gaps_hash, path }, i) => {
      const leaf = accountLeaf(key, { balance: BigInt(balance), nextNonce: BigInt(next_nonce), gapsHash: gaps_hash });
      checkProof(leaf, { index: BigInt(i), size, path }, size, stateRoot);
    });
  }
});

test("orders are written, read and counted, and a damaged one is refused", () => {
  for (const { height, number, plain, text, next, try_0, try_31 } of vectors.orders.valid) {
    const order = (plain ? orders.newPlainOrder : orders.newOrder)(BigInt(height), BigInt(number));
    assert.deepEqual([order, orders.nonceOf(order, 31n)], [BigInt(`0x${try_0}`), BigInt(`0x${try_31}`)]);
    assert.deepEqual([order, orders.orderAfter(order)].map(orders.formatOrder), [text, next]);
    assert.deepEqual([text, text.toUpperCase()].map(orders.parseOrder), [order, order]);
    assert.equal(orders.heightOf(order), BigInt(height));
  }
  for (const vector of vectors.orders.invalid) {
    assert.throws(() => orders.parseOrder(vector.text), { code: "bad_order" }, vector.case);
  }
});

test("the listed gaps show a paid order as closed, and a declined one as open", () => {
  for (const { nonce, result, listed_gaps } of vectors.order_window) {
    const gaps = listed_gaps.map(([from, to]) => ({ from: BigInt(`0x${from}`), to: BigInt(`0x${to}`) }));
    const tried = BigInt(`0x${nonce}`);
    const usedTheLast = result === "insufficient_funds" && orders.tryOf(tried) === orders.lastTry;
    const closed = result === "" || result === "nonce_used" || usedTheLast;
    const nextNonce = orders.isPlain(tried) && closed ? tried + 1n : 0n;
    assert.equal(orders.isClosed({ clock: 0n, nextNonce, gaps }, orders.orderOf(tried)), closed, nonce);
  }
});

test("the forced kinds and refunds of version 5 are read, and signed to the byte", () => {
  const { blocks, receipts } = vectors.version_5.chain;
  const written = JSON.stringify([blocks, receipts]);
  const signers = ["alice", "bob", "carol", "dave", "erin", "frank", "grace"].map((name) => new Signer(sha256(name)));
  const kinds = new Set<string>();
  for (const [, tx, chain, kind] of written.matchAll(/"(([0-9a-f]{64})(0[c-f])[0-9a-f]{308})"/g)) {
    const request = transactions.decodeRequest(chain!, fromHex(tx!));
    const signer = signers.find(({ key }) => key === request.from);
    if (!signer || !transactions.isSigned(chain!, fromHex(tx!))) continue;
    assert.equal(toHex(transactions.signRequest(chain!, signer, request)), tx);
    assert.deepEqual([request.forced === true, request.sale !== undefined], [kind !== "0e", kind! >= "0e"]);
    kinds.add(kind!);
  }
  assert.deepEqual([...kinds].sort(), ["0c", "0d", "0e", "0f"]);
});

test("the ticket is signed to the byte", () => {
  const { ticket } = vectors.tickets.find((vector) => vector.case === "good")!;
  assert.equal(toHex(transactions.ticketOf(new Signer(sha256("alice")), fromHex(vectors.payment.request))), ticket);
});

test("the claims that were paid fit a header, and the fallbacks encode alike", () => {
  const taken = (kind: number) => offers.filter(({ tx, result }) => kindOf(tx) === kind && result === "");
  assert(taken(8).length > 0 && taken(6).length > 0);
  for (const { tx } of taken(8)) {
    const claim = transactions.decodeClaim(chain, fromHex(tx));
    const { settled } = headers.find(({ settled }) => settled.burns === claim.proof.size)!;
    checkProof(transactions.burnLeaf(claim), claim.proof, settled.burns, settled.burnRoot);
    assert.equal(toHex(transactions.encodeClaim(chain, claim)), tx);
  }
  for (const { tx } of taken(6)) {
    assert.equal(toHex(transactions.encodeFallback(chain, BigInt(`0x${tx.slice(66)}`))), tx);
  }
});
