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
/** @type {Set<{ before: Map<Element, DOMRect>, after: Map<Element, DOMRect> }>} */
const shifts = new Set();
let byMouse = true;

const buttonUnderPointer = () =>
  pointer && document.elementFromPoint(pointer.x, pointer.y)?.closest("button");

function release() {
  held?.button.removeAttribute("aria-disabled");
  clearTimeout(held?.timer);
  held = undefined;
}

const placesOfButtons = () =>
  new Map(
    [...document.querySelectorAll("button")]
      .filter((button) => button.checkVisibility?.({ contentVisibilityAuto: true }) ?? true)
      .map((button) => [button, button.getBoundingClientRect()]),
  );

/** A finger gives no sign of its aim, so where everything was is kept for a moment. @param {() => void} draw */
function notingShifts(draw) {
  if (navigator.maxTouchPoints === 0) return draw();
  const before = placesOfButtons();
  draw();
  const shift = { before, after: placesOfButtons() };
  shifts.add(shift);
  setTimeout(() => shifts.delete(shift), REACTION_MS);
}

/** Whether it has just slid to that spot, or has appeared where another slid away. @param {Element} button @param {MouseEvent} tap */
function hasJustCome(button, { clientX: x, clientY: y }) {
  /** @param {DOMRect} [place] */
  const misses = (place) => place && (x < place.left || x > place.right || y < place.top || y > place.bottom);
  return [...shifts].some(({ before, after }) => {
    if (misses(after.get(button)) !== false) return false;
    if (before.has(button)) return misses(before.get(button));
    return [...before].some(([other, place]) => !misses(place) && misses(after.get(other)));
  });
}

/** Holds back, for a moment, a button that the draw slides under the pointer. @param {() => void} draw */
export function keepingAim(draw) {
  const before = buttonUnderPointer();
  notingShifts(draw);
  const button = buttonUnderPointer();
  if (!pointer || !button || button === before) return;
  release();
  button.setAttribute("aria-disabled", "true");
  held = { button, ...pointer, timer: setTimeout(release, REACTION_MS) };
}

/** @param {PointerEvent} event */
function follow({ clientX: x, clientY: y, pointerType }) {
  pointer = { x, y };
  byMouse = pointerType === "mouse";
  if (held && Math.hypot(x - held.x, y - held.y) > DELIBERATE_PX) release();
}

/** @param {MouseEvent} event */
function dropIfUnaimed(event) {
  const button = event.target instanceof Element && event.target.closest("button");
  const byKeyboard = event.detail === 0;
  if (!button || byKeyboard) return;
  if (event.detail === 1 && button !== held?.button && (byMouse || !hasJustCome(button, event))) return;
  event.preventDefault();
  event.stopPropagation();
}

addEventListener("pointermove", follow, true);
addEventListener("pointerdown", follow, true);
addEventListener("click", dropIfUnaimed, true);
