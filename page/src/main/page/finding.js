// Brings the words of a search hit into sight within a note that is longer than the screen.

/** Those of the hit that was last pressed, until its message is shown. @type {{ index: number, words: string } | undefined} */
let sought;

/** @param {number} index @param {string} words */
export function seek(index, words) {
  sought = { index, words };
}

/** @param {HTMLElement} scroller @param {HTMLElement} row @param {number} index */
export function scrollToSought(scroller, row, index) {
  const words = sought?.index === index && sought.words;
  const text = row.querySelector(".text");
  sought = undefined;
  if (!words || !text) return;
  const pieces = document.createTreeWalker(text, NodeFilter.SHOW_TEXT);
  while (pieces.nextNode()) {
    const start = pieces.currentNode.textContent?.indexOf(words) ?? -1;
    if (start < 0) continue;
    const range = new Range();
    range.setStart(pieces.currentNode, start);
    range.setEnd(pieces.currentNode, start + words.length);
    const below = range.getBoundingClientRect().top - scroller.getBoundingClientRect().top;
    scroller.scrollTop += Math.max(0, below - scroller.clientHeight / 2);
    return;
  }
}
