// A browser's translator replaces, rewrites and moves the nodes that the templates update, so that a
// withdrawn dose would stay on screen. Each draw is therefore made with the translator's changes
// undone. Blocks that it leaves alone get them back, and the others are translated anew.

/** A translator moves words among these, and keeps them within the block around them. */
const INLINE = "a, b, bdi, code, em, font, i, mark, s, small, span, strong, time";

/** Attributes are watched because a translator may show a copy of an element in its place. */
const WATCHED = { subtree: true, childList: true, characterDataOldValue: true, attributes: true };

/** What has been done to each block since it was drawn, oldest first. @type {Map<Element, MutationRecord[]>} */
const translated = new Map();
const observer = new MutationObserver(noteTranslation);
let isWatching = false;

/** @param {MutationRecord} change */
const blockOf = ({ target }) =>
  (target instanceof Element ? target : target.parentElement)?.closest(`:not(${INLINE})`);

/** What merely adds to the page, as a password manager does, is left alone. @param {MutationRecord} change */
const takesWords = ({ type, removedNodes }) =>
  type === "characterData" ||
  [...removedNodes].some((node) => node instanceof Text || (node instanceof Element && node.matches(INLINE)));

/** @param {MutationRecord[]} changes that no draw made */
function noteTranslation(changes) {
  /** @type {Map<Element, MutationRecord[]>} */
  const byBlock = new Map();
  /** @type {Element | undefined} */
  let block;
  for (const change of changes.filter(({ type }) => type !== "attributes").reverse()) {
    // A node that has left the page was changed along with the block from which it was then taken.
    block = blockOf(change) ?? block;
    if (block) byBlock.set(block, [change, ...(byBlock.get(block) ?? [])]);
  }
  for (const [each, made] of byBlock)
    if (translated.has(each) || made.some(takesWords))
      translated.set(each, [...(translated.get(each) ?? []), ...made]);
}

/** @param {MutationRecord[]} changes @returns {MutationRecord[]} its own, undoing which makes them again */
function undo(changes) {
  for (const { type, target, oldValue, addedNodes, removedNodes, nextSibling } of [...changes].reverse()) {
    if (type === "characterData") target.nodeValue = oldValue;
    for (const node of addedNodes) if (node.parentNode === target) target.removeChild(node);
    const next = nextSibling?.parentNode === target ? nextSibling : null;
    for (const node of removedNodes) target.insertBefore(node, next);
  }
  return observer.takeRecords();
}

/** @param {() => void} draw */
export function beneathTranslation(draw) {
  if (!isWatching) observer.observe(document.body, WATCHED);
  isWatching = true;
  noteTranslation(observer.takeRecords());
  const undone = [...translated].map(([block, changes]) => ({ block, undoing: undo(changes) }));
  translated.clear();
  try {
    draw();
  } finally {
    const drawn = observer.takeRecords();
    const redrawn = new Set(undone.length > 0 ? drawn.map(blockOf) : []);
    for (const { block, undoing } of undone.reverse())
      if (block.isConnected && !redrawn.has(block)) translated.set(block, undo(undoing));
  }
}
