// The page's own sounds, for where no notification would make one.

/** The pitch of each beep, in hertz. */
const TUNES = {
  urgent: [988, 988, 988, 1319, 988, 988, 988, 1319],
  pressing: [784, 988],
  routine: [659],
};
const BEEP_SECONDS = 0.2;
const VOLUME = 0.5;
/** A browser that allows no sound yet would otherwise play them all at the first press. */
const STALE_MS = 10_000;

/** @type {AudioContext | undefined} */
let speaker;
/** When all that has been asked for will have been played, by the speaker's clock. */
let quietAt = 0;

/** @param {keyof typeof TUNES} tune */
export async function sound(tune) {
  const askedAt = performance.now();
  const output = (speaker ??= new AudioContext());
  await output.resume();
  const isBusy = quietAt > output.currentTime + (tune === "urgent" ? 2 * BEEP_SECONDS : 0);
  if (isBusy || performance.now() - askedAt > STALE_MS) return;
  for (const pitch of TUNES[tune]) beep(output, pitch);
}

/** @param {AudioContext} output @param {number} frequency */
function beep(output, frequency) {
  const start = Math.max(quietAt, output.currentTime);
  const end = (quietAt = start + BEEP_SECONDS);
  const tone = new OscillatorNode(output, { frequency, type: "triangle" });
  const fading = new GainNode(output);
  fading.gain.setValueAtTime(VOLUME, start).linearRampToValueAtTime(0, end);
  tone.connect(fading).connect(output.destination);
  // A running speaker drains a phone.
  tone.onended = () => end === quietAt && output.suspend();
  tone.start(start);
  tone.stop(end);
}

/** Safari lets a page sound only through a speaker that was started during a press. */
function allowSound() {
  const output = (speaker ??= new AudioContext());
  void output.resume().then(() => quietAt <= output.currentTime && void output.suspend());
}

addEventListener("click", allowSound, { once: true, capture: true });
