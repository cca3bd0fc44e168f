// A gate page in a browser of its own, whose camera is Chromium's fake one. That plays a file of one frame, over and
// over, and the tests write pictures of a phone's screen into it.

import { base32nopad } from "@scure/base";
import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Browser, Page } from "playwright-core";
import { launch, Visitor } from "./browser";
import { eventually } from "./harness";

const size = { width: 1280, height: 720 };
const heading = Buffer.from(`YUV4MPEG2 W${size.width} H${size.height} F10:1 Ip A1:1 C420jpeg\nFRAME\n`);
const grey = Buffer.alloc(size.width * size.height, 128);
const noColour = grey.subarray(0, grey.length / 2);

const maxCodeAgeMs = 30_000;
const ticketSize = 251;

function timeOf(code: string): number {
  return Number(Buffer.from(base32nopad.decode(code.slice(4))).readBigUInt64BE(ticketSize));
}

/**
 * Whether a gate was right to call a code stale, and yet the wallet was not at fault. Either the code was new when it was read off the screen,
 * and grew old on a busy machine, or it has the phone's own wrong time, which gets every second turn with no signal: rides.test.ts counts those.
 */
export async function isStaleByChance(code: string, readMs: number, phone: Page): Promise<boolean> {
  const [timeMs, nowMs] = [timeOf(code), Date.now()];
  const phoneOffsetMs = (await phone.evaluate(() => Date.now())) - nowMs;
  const wasNewBy = (offsetMs: number) =>
    timeMs > readMs + offsetMs - 2 * maxCodeAgeMs && timeMs < nowMs + offsetMs + maxCodeAgeMs;
  return Math.abs(nowMs - timeMs) >= maxCodeAgeMs && (wasNewBy(0) || wasNewBy(phoneOffsetMs));
}

export class CameraGate {
  #lastRead = "";

  private constructor(
    readonly visitor: Visitor,
    private readonly browser: Browser,
    private readonly folder: string,
  ) {}

  static async open(site: string, name: string): Promise<CameraGate> {
    const folder = mkdtempSync(join(tmpdir(), "kestrel-camera-"));
    const film = join(folder, "film.y4m");
    writeFileSync(film, Buffer.concat([heading, grey, noColour]));
    const browser = await launch(
      "--use-fake-device-for-media-stream",
      "--use-fake-ui-for-media-stream",
      `--use-file-for-fake-video-capture=${film}`,
    );
    const gate = new CameraGate(await Visitor.at(browser, site), browser, folder);
    await gate.visitor.open(`/gate.html#${name}`);
    gate.visitor.page.on("request", (request) => {
      if (request.url().includes("/scan?")) gate.#lastRead = request.postData()!;
    });
    return gate;
  }

  async close(): Promise<void> {
    await this.browser.close();
    rmSync(this.folder, { recursive: true });
  }

  /**
   * Waits for the gate to be free, holds a phone up to it, and returns "open", "open at risk" or the refusal's code.
   *
   * A phone renews its code in front of a real camera, and a picture does not. So she holds it up again if one was stale by chance.
   */
  tap(phone: Visitor): Promise<string> {
    return eventually(async () => {
      this.clear();
      await this.visitor.see("Show your code");
      await phone.page.getByRole("img", { name: "Your ride code" }).scrollIntoViewIfNeeded();
      const readMs = Date.now();
      this.#film(await photograph(phone.page));
      const verdict = await this.verdict();
      assert(verdict !== "stale_code" || !(await isStaleByChance(this.#lastRead, readMs, phone.page)), verdict);
      return verdict;
    });
  }

  /** Takes the phone away. */
  clear(): void {
    this.#film(grey);
  }

  async verdict(): Promise<string> {
    const shown = this.visitor.page.locator('.verdict:not([data-state="idle"])');
    return shown.evaluate(({ dataset }) =>
      dataset.state === "shut" ? dataset.code! : dataset.atRisk === "true" ? "open at risk" : "open",
    );
  }

  /** It writes over the frame, since Chromium has the file open. */
  #film(brightness: Buffer): void {
    writeFileSync(join(this.folder, "film.y4m"), Buffer.concat([heading, brightness]), { flag: "r+" });
  }
}

/** The brightness of each pixel of a frame that shows the top of a page, a little askew and out of focus. */
async function photograph(page: Page): Promise<Buffer> {
  const png = (await page.screenshot()).toString("base64");
  const brightness = await page.evaluate(
    async ({ png, width, height }) => {
      const screen = await createImageBitmap(new Blob([Uint8Array.from(atob(png), (byte) => byte.charCodeAt(0))]));
      const frame = new OffscreenCanvas(width, height).getContext("2d")!;
      frame.translate(width / 2, 0);
      frame.rotate(0.1);
      frame.filter = "blur(0.6px) contrast(70%)";
      frame.drawImage(screen, -240, 0, 520, (520 * screen.height) / screen.width);
      return frame.getImageData(0, 0, width, height).data.filter((_, i) => i % 4 === 1);
    },
    { png, ...size },
  );
  return Buffer.from(brightness);
}
