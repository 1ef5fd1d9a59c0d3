/** @import { OpenConversation } from "../open-conversation.js" */
/** @import { Cited, Draft } from "../draft.js" */
/** @import { IconName } from "../parts.js" */
import { alertLine } from "../dialogs/alert-terms.js";
import { choosePatient } from "../dialogs/patient.js";
import { inheritedFile, isBlank, mentionedIn } from "../draft.js";
import { focusComposer, isForInputMethod, onTouchScreen } from "../keyboard.js";
import { html, keyed, live, nothing, ref, repeat } from "../lit.js";
import { upToDate } from "../quotes.js";
import { isAtLevelTwo } from "../state.js";
import { previewOf } from "../unsent.js";
import { nameOf, names } from "../words.js";
import { fileLabel } from "./attachment.js";
import { icon, iconButton, inputOf } from "../parts.js";
import { mentionKey, mentionList } from "./mentions.js";
import { patientCautions, patientLine } from "./patient-line.js";
import { numberAt, quoted } from "./quotation.js";
import { directed } from "./text.js";

const BOUNCE_MS = 500;
/** The writing that the last send left in the box, by its id, which any change to it ends. */
let uncovered = { id: "", at: -Infinity };

/**
 * Sending a correction uncovers the draft beneath it, which a key that bounces must not send.
 * @param {OpenConversation} open @param {Event} press
 */
async function send(open, press) {
  press.preventDefault();
  const { draft } = open.composer;
  if (draft.writing.id === uncovered.id && press.timeStamp - uncovered.at < BOUNCE_MS) return;
  await open.send();
  if (open.composer.draft !== draft) uncovered = { id: open.composer.draft.writing.id, at: press.timeStamp };
}

/** What the textarea was made for, and holds by the user's own typing. @type {{ draft?: Draft, text: string }} */
let box = { text: "" };

/**
 * A browser's undo history lasts as long as its textarea, and would bring back words that were sent
 * or withdrawn. So any text that was not typed there gets a new one.
 * @param {Draft} draft @param {(event: KeyboardEvent) => void} onKey
 */
function textBox(draft, onKey) {
  const { text } = draft.writing;
  if (box.draft !== draft || box.text !== text) box = { draft, text };
  /** @param {Event} event */
  const onInput = (event) => {
    box.text = inputOf(event).value;
    draft.change({ text: box.text });
  };
  return keyed(
    box,
    html`<textarea
      id="writing"
      rows="1"
      dir="auto"
      aria-label="Message"
      placeholder="Write a message"
      spellcheck="false"
      autocomplete="off"
      translate="no"
      .value=${live(text)}
      @input=${onInput}
      @keydown=${onKey}
      @paste=${(/** @type {ClipboardEvent} */ event) => paste(draft, event)}
    ></textarea>`,
  );
}

/** @param {OpenConversation} open */
export function composer(open) {
  const { draft } = open.composer;
  const { writing } = draft;
  const inherited = inheritedFile(writing);
  /** @param {KeyboardEvent} event */
  const onKey = (event) => {
    if (isForInputMethod(event) || mentionKey(open, event)) return;
    if (event.key === "Escape") open.composer.stepBack();
    if (event.key !== "Enter" || event.shiftKey || onTouchScreen()) return;
    event.preventDefault();
    if (!event.repeat) void send(open, event);
  };
  /** @param {Event} event */
  const onFiles = (event) => {
    draft.attach(inputOf(event).files ?? []);
    inputOf(event).value = "";
  };
  return html`
    <form
      class="composer ${writing.urgent ? "urgent" : ""}"
      ${ref(focusOnArrival)}
      @submit=${(/** @type {Event} */ event) => send(open, event)}
    >
      <div class="extras">
        ${patientLine(open)} ${patientCautions(open)} ${draftsAside(open, open.composer.setAside)}
        ${writing.cites ? citing(open, writing.cites) : nothing}
        ${inherited ? attached(inherited, () => draft.change({ dropsFile: true })) : nothing}
        ${repeat(
          writing.files,
          ({ key }) => key,
          (file) => attached(file, () => draft.detach(file)),
        )}
        ${alertLine(open)} ${mentionsLine(draft)} ${mentionList(open)}
      </div>
      ${textBox(draft, onKey)}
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
        ${isAtLevelTwo() ? iconButton("patient", "Tag a patient", () => choosePatient(open)) : nothing}
        ${toggle(draft, "urgent", "urgent", "Urgent", "Ask everyone to acknowledge this message")}
        ${toggle(draft, "strict", "crossed", "Only if nothing new", "Send only if nothing new has arrived")}
        <button
          class="send"
          aria-label="Send"
          title="Send"
          ?disabled=${isBlank(writing)}
          @mousedown=${keepKeyboardUp}
          @keydown=${onKey}
        >
          ${icon("send")}
        </button>
      </div>
    </form>
  `;
}

/** Words that only look like a mention alert nobody. @param {Draft} draft */
function mentionsLine(draft) {
  const mentioned = mentionedIn(draft.writing);
  if (mentioned.length === 0) return nothing;
  return html`<div class="extra">
    <p class="label mention">@ Mentions ${names(mentioned)}</p>
    ${iconButton("close", "Mention nobody", () => draft.change({ mentions: [] }))}
  </div>`;
}

/** An office program adds a picture of the text that was copied. @param {Draft} draft @param {ClipboardEvent} event */
function paste(draft, { clipboardData: pasted }) {
  if (!pasted) return;
  const isText = pasted.types.includes("text/html") && pasted.getData("text/plain").trim() !== "";
  const files = [...pasted.files].filter(({ type }) => !(isText && type.startsWith("image/")));
  if (files.length > 0) draft.attach(files);
}

/** Drafts that are not in the box, so that none is out of sight. @param {OpenConversation} open @param {Draft[]} drafts */
export const draftsAside = (open, drafts) =>
  repeat(
    drafts,
    ({ key }) => key,
    (draft) => {
      const { cites } = draft.writing;
      const resume = () => {
        open.composer.turnTo(draft);
        focusComposer();
      };
      return html`<div class="extra aside">
        <p class="quote">
          <b>${cites?.kind === "correction" ? `Unfinished correction of ${numberAt(cites)}` : "Draft"}</b>
          <span class="quoted">${directed(previewOf(draft.writing, open.summary.patient))}</span>
        </p>
        ${open.canWrite ? html`<button type="button" class="link" @click=${resume}>Continue</button>` : nothing}
        ${iconButton("close", "Discard this draft", () => draft.discard())}
      </div>`;
    },
  );

/** A phone puts its keyboard away when a button takes the focus. @param {MouseEvent} event */
const keepKeyboardUp = (event) => event.preventDefault();

/** @param {Element | undefined} form */
function focusOnArrival(form) {
  if (form && !onTouchScreen()) queueMicrotask(focusComposer);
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
    ?disabled=${option === "urgent" && draft.writing.original?.urgent}
    @click=${flip}
  >
    ${icon(symbol)}${label}
  </button>`;
}

/** @param {OpenConversation} open @param {Cited} cites */
function citing({ composer }, cites) {
  const { kind, sender } = cites;
  return html`
    <div class="extra">
      <p class="quote">
        <b
          >${kind === "correction" ? `Correcting ${numberAt(cites)}. The original stays visible.` : `Replying to ${nameOf(sender)}`}</b
        >
        ${quoted(upToDate(cites))}
      </p>
      ${iconButton("close", `Cancel the ${kind}`, () => composer.stopCiting())}
    </div>
  `;
}

/** @param {FileLabel} file @param {() => void} remove */
const attached = (file, remove) => html`
  <div class="extra">
    ${icon("file")}${fileLabel(file)}${iconButton("close", `Remove ${file.name}`, remove)}
  </div>
`;
