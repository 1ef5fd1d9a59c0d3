/** @import { OpenConversation } from "../open-conversation.js" */
/** @import { Cited, Draft } from "../draft.js" */
/** @import { IconName } from "./parts.js" */
import { citationOf, isBlank } from "../draft.js";
import { focusComposer, isForInputMethod, onTouchScreen } from "../keyboard.js";
import { html, live, nothing, ref, repeat } from "../lit.js";
import { nameOf } from "../words.js";
import { fileLabel } from "./attachment.js";
import { icon, iconButton, inputOf, submitting } from "./parts.js";
import { quoted } from "./quotation.js";

/** @param {OpenConversation} open */
export function composer(open) {
  const { draft } = open;
  const { writing } = draft;
  /** @param {KeyboardEvent} event */
  const onKey = (event) => {
    if (isForInputMethod(event)) return;
    if (event.key === "Escape") draft.stopCiting();
    if (event.key !== "Enter" || event.shiftKey || onTouchScreen()) return;
    event.preventDefault();
    // Sending a correction uncovers the draft beneath it, which a key held down must not send too.
    if (!event.repeat) open.send();
  };
  /** @param {Event} event */
  const onFiles = (event) => {
    draft.attach(inputOf(event).files ?? []);
    inputOf(event).value = "";
  };
  return html`
    <form
      class="composer ${writing.urgent ? "urgent" : ""}"
      @submit=${submitting(() => open.send())}
    >
      <div class="extras">
        ${writing.cites ? citing(open, writing.cites) : nothing}
        ${repeat(
          writing.files,
          (file) => file,
          (file) => attached(draft, file),
        )}
      </div>
      <textarea
        rows="1"
        dir="auto"
        aria-label="Message"
        placeholder="Write a message"
        spellcheck="false"
        autocomplete="off"
        .value=${live(writing.text)}
        ${ref(focusOnArrival)}
        @input=${(/** @type {Event} */ event) => draft.change({ text: inputOf(event).value })}
        @keydown=${onKey}
        @paste=${(/** @type {ClipboardEvent} */ event) => draft.attach(event.clipboardData?.files ?? [])}
      ></textarea>
      <div class="tools">
        <label class="icon-button" title="Attach photos or files">
          ${icon("attach")}<input
            class="unseen"
            type="file"
            multiple
            aria-label="Attach photos or files"
            @change=${onFiles}
          />
        </label>
        ${toggle(draft, "urgent", "urgent", "Urgent", "Ask everyone to acknowledge this message")}
        ${toggle(draft, "strict", "crossed", "Only if nothing new", "Send only if nothing new has arrived")}
        <button
          class="send"
          aria-label="Send"
          title="Send"
          ?disabled=${isBlank(writing)}
          @mousedown=${keepKeyboardUp}
        >
          ${icon("send")}
        </button>
      </div>
    </form>
  `;
}

/** A phone puts its keyboard away when a button takes the focus. @param {MouseEvent} event */
const keepKeyboardUp = (event) => event.preventDefault();

/** @param {Element | undefined} box */
function focusOnArrival(box) {
  if (box instanceof HTMLElement && !onTouchScreen()) queueMicrotask(() => box.focus());
}

/** @param {Draft} draft @param {"urgent" | "strict"} option @param {IconName} symbol @param {string} label @param {string} hint */
function toggle(draft, option, symbol, label, hint) {
  const flip = () => {
    draft.change({ [option]: !draft.writing[option] });
    focusComposer();
  };
  return html`<button
    type="button"
    class="toggle ${option}"
    title=${hint}
    aria-pressed=${draft.writing[option]}
    @click=${flip}
  >
    ${icon(symbol)}${label}
  </button>`;
}

/** @param {OpenConversation} open @param {Cited} cites */
function citing({ draft, rows }, cites) {
  const { kind, index, sender } = cites;
  // It may have been corrected since it was cited.
  const row = rows.find((each) => each.index === index);
  return html`
    <div class="extra">
      <p class="quote">
        <b
          >${kind === "correction" ? `Correcting #${index}. The original stays visible.` : `Replying to ${nameOf(sender)}`}</b
        >
        ${quoted(row ? citationOf(row) : cites)}
      </p>
      ${iconButton("close", `Cancel the ${kind}`, () => draft.stopCiting())}
    </div>
  `;
}

/** @param {Draft} draft @param {File} file */
const attached = (draft, file) => html`
  <div class="extra">
    ${icon("file")}${fileLabel(file)}${iconButton("close", `Remove ${file.name}`, () => draft.detach(file))}
  </div>
`;
