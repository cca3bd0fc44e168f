// Pays a fare from Node.js, and waits until it is final.
//
//   kestrel key export NAME | npx tsx example.ts FOLLOWER_URL PAYEE_ADDRESS

import { text } from "node:stream/consumers";
import { connect, memoryStore, Network, parseAddress, Signer, sleep, Wallet } from "@kestrel-transit/client";

const [url, payee] = process.argv.slice(2) as [string, string];
const network = await Network.open(connect({ base: url, gateway: url, follower: url }));
const wallet = new Wallet(network, new Signer(await text(process.stdin)), memoryStore());

let fare = await wallet.pay(parseAddress(payee), 2_75n);
console.log(fare.state, fare.failure ?? "");

while (["sending", "confirmed", "posted"].includes(fare.state)) {
  await sleep(network.params.blockMs);
  try {
    fare = (await wallet.tend(await network.tip()))[0]!;
  } catch (error) {
    console.error(`asking again: ${error}`);
  }
}
console.log(fare.state, fare.failure ?? "");
