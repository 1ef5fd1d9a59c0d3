/** What browsers report for a key that an input method has taken. */
const PROCESS_KEY_CODE = 229;

/** Safari ends the composition before it reports the key that ended it. @param {KeyboardEvent} event */
export const isForInputMethod = (event) => event.isComposing || event.keyCode === PROCESS_KEY_CODE;

/** There a keyboard covers the messages, and Shift is not at hand. */
export const onTouchScreen = () => matchMedia("(hover: none) and (pointer: coarse)").matches;

export const focusComposer = () => document.querySelector("textarea")?.focus();

/**
 * The timeline is one tab stop: only the message that has the focus offers its buttons and links.
 * @param {FocusEvent} event a focusin or a focusout
 */
export function offerTabStops({ type, target, relatedTarget }) {
  const row = target instanceof Element && target.closest("[data-index]");
  if (!row || (type === "focusout" && relatedTarget instanceof Node && row.contains(relatedTarget)))
    return;
  for (const control of row.querySelectorAll("a, button"))
    control.setAttribute("tabindex", type === "focusin" ? "0" : "-1");
}

/** Safari lays its keyboard over the page, where other browsers make the page shorter. */
export function makeRoomForKeyboard() {
  visualViewport?.addEventListener("resize", () => {
    if (!visualViewport) return;
    const covered = innerHeight - visualViewport.height * visualViewport.scale;
    document.documentElement.style.setProperty("--keyboard", `${covered > 2 ? covered : 0}px`);
    if (covered > 2) scrollTo(0, 0);
  });
}
