/** @import { Part } from "../open-conversation.js" */
import { closeDialog, showDialog } from "../dialogs/dialog.js";
import { html, nothing, ref } from "../lit.js";
import { upToDate } from "../quotes.js";
import { size } from "../words.js";
import { icon } from "../parts.js";
import { directed } from "./text.js";

/** Formats that cannot carry a script, as SVG can. */
const PHOTO_TYPES = ["image/jpeg", "image/png", "image/webp", "image/gif"];

/** @param {FileLabel} file */
export const fileLabel = (file) =>
  html`<span class="file-name"
    ><bdi>${directed(file.name)}</bdi><small>${size(file.size)}</small></span
  >`;

/** @param {Part} open @param {number} index @param {FileLabel} file */
export function attachment(open, index, file) {
  const { downloads } = open;
  const percent = downloads.of(index)?.percent;
  return html`
    ${PHOTO_TYPES.includes(file.type) ? photo(open, index, file) : nothing}
    <button
      class="file"
      title="Save this file"
      tabindex="-1"
      @click=${() => downloads.save(index, file)}
    >
      ${icon("file")}${fileLabel(file)}${icon("save")}
      ${percent === undefined ? nothing : html`<progress aria-label="Downloading" max="100" value=${percent}></progress>`}
    </button>
  `;
}

/** @param {Part} open @param {number} index @param {FileLabel} file */
function photo({ id, downloads }, index, file) {
  const image = () => {
    const { url, problem } = downloads.of(index) ?? {};
    return url && !problem
      ? html`<img alt=${file.name} src=${url} @error=${() => downloads.markDamaged(index)} />`
      : html`<span class="hint">${problem || "Loading the photo…"}</span>`;
  };
  const enlarge = () => {
    // It asks after its message, since the row may have left the timeline behind it.
    const message = { conversation: id, index, disowned: false, doubts: [], withdrawn: false };
    const view = () => (upToDate(message).withdrawn ? queueMicrotask(closeDialog) : image());
    showDialog({ title: file.name, wide: true, view });
  };
  return html`<button
    class="photo"
    tabindex="-1"
    ${ref((element) => onceInSight(element, () => downloads.showPhoto(index, file)))}
    @click=${enlarge}
  >
    ${image()}
  </button>`;
}

/** @type {WeakSet<Element>} */
const watched = new WeakSet();

/** @param {Element | undefined} element @param {() => unknown} action */
function onceInSight(element, action) {
  if (!element || watched.has(element)) return;
  watched.add(element);
  const observer = new IntersectionObserver((entries) => {
    if (!entries.some((entry) => entry.isIntersecting)) return;
    observer.disconnect();
    action();
  });
  observer.observe(element);
}
