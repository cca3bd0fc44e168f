// Reads QR codes with the device's camera. journal/decisions/177 compares the readers.

import { sleep } from "@kestrel-transit/client/rpc";
import { useSignal } from "@preact/signals";
import { useEffect, useRef } from "preact/hooks";
import decodeQR from "qr/decode.js";

/** The pause between frames, which leaves the page time to draw. */
const restMs = 40;
/** A ride code is some 80 squares wide, and each needs about three pixels. */
const wanted = { width: { ideal: 1280 }, height: { ideal: 720 } };

/** A rider must see a gate's screen, so it begins with the camera on that side unless told otherwise. */
export function Camera({
  read,
  facing = "user",
}: {
  read: (text: string | undefined) => Promise<void>;
  facing?: string;
}) {
  const video = useRef<HTMLVideoElement>(null);
  const fault = useSignal("");
  /** A new object starts the camera again. */
  const choice = useSignal({ facingMode: facing });
  useEffect(() => {
    const stopped = new AbortController();
    fault.value = "";
    watch(video.current!, choice.value, read, stopped.signal).catch((error) => {
      if (!stopped.signal.aborted) fault.value = explain(error);
    });
    return () => stopped.abort();
  }, [choice.value]);
  const { facingMode } = choice.value;
  return (
    <>
      <video ref={video} class={facingMode} hidden={fault.value !== ""} muted playsInline aria-hidden="true" />
      {fault.value ? (
        <>
          <p class="notice bad" role="alert">
            {fault.value}
          </p>
          <button onClick={() => (choice.value = { facingMode })}>Try the camera again</button>
        </>
      ) : (
        <button onClick={() => (choice.value = { facingMode: facingMode === "user" ? "environment" : "user" })}>
          Switch camera
        </button>
      )}
    </>
  );
}

async function watch(
  video: HTMLVideoElement,
  choice: MediaTrackConstraints,
  read: (text: string | undefined) => Promise<void>,
  stopped: AbortSignal,
): Promise<void> {
  const stream = await navigator.mediaDevices.getUserMedia({ video: { ...wanted, ...choice } });
  const release = () => stream.getTracks().forEach((track) => track.stop());
  stopped.addEventListener("abort", release); // at once, since a phone opens one camera at a time
  try {
    stopped.throwIfAborted();
    video.srcObject = stream;
    await video.play();
    const canvas = document.createElement("canvas").getContext("2d", { willReadFrequently: true })!;
    while (stream.active) {
      await read(readFrame(video, canvas));
      await sleep(restMs);
    }
    throw new Error("the camera has stopped");
  } finally {
    release();
  }
}

function readFrame(video: HTMLVideoElement, context: CanvasRenderingContext2D): string | undefined {
  const { videoWidth: width, videoHeight: height } = video;
  Object.assign(context.canvas, { width, height });
  try {
    context.drawImage(video, 0, 0);
    return decodeQR(context.getImageData(0, 0, width, height));
  } catch {
    return undefined; // most frames have no code
  }
}

function explain(error: unknown): string {
  if (!isSecureContext) return "A browser gives a page the camera only over HTTPS.";
  const name = error instanceof Error ? error.name : "";
  if (name === "NotAllowedError") return "This page cannot read codes until you allow this site to use the camera.";
  if (name === "NotFoundError") return "This device has no camera.";
  return "The camera has stopped, or another program is using it.";
}
