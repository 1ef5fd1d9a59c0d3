// A click acts only on what the user aimed at. Buttons come and go as messages do, so the second
// half of a double click, or a click as the page moves, may land on another patient's.

/** About the time that it takes to notice a change and hold back a click. */
const REACTION_MS = 500;
/** Further than a hand trembles, or a finger strays between two taps. */
const DELIBERATE_PX = 20;

/** @type {{ x: number, y: number } | undefined} */
let pointer;
/** @type {{ button: Element, x: number, y: number, timer: number } | undefined} */
let held;

const buttonUnderPointer = () =>
  pointer && document.elementFromPoint(pointer.x, pointer.y)?.closest("button");

function release() {
  held?.button.removeAttribute("aria-disabled");
  clearTimeout(held?.timer);
  held = undefined;
}

/** Holds back, for a moment, a button that the draw slides under the pointer. @param {() => void} draw */
export function keepingAim(draw) {
  const before = buttonUnderPointer();
  draw();
  const button = buttonUnderPointer();
  if (!pointer || !button || button === before) return;
  release();
  button.setAttribute("aria-disabled", "true");
  held = { button, ...pointer, timer: setTimeout(release, REACTION_MS) };
}

/** @param {PointerEvent} event */
function follow({ clientX: x, clientY: y }) {
  pointer = { x, y };
  if (held && Math.hypot(x - held.x, y - held.y) > DELIBERATE_PX) release();
}

/** @param {MouseEvent} event */
function dropIfUnaimed(event) {
  const button = event.target instanceof Element && event.target.closest("button");
  const byKeyboard = event.detail === 0;
  if (!button || byKeyboard || (event.detail === 1 && button !== held?.button)) return;
  event.preventDefault();
  event.stopPropagation();
}

addEventListener("pointermove", follow, true);
addEventListener("pointerdown", follow, true);
addEventListener("click", dropIfUnaimed, true);
