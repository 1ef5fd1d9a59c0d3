// My messages that are not on the chain. They have no place in the timeline, and stay in sight
// below it wherever it is scrolled to.

/** @import { OpenConversation } from "../open-conversation.js" */
import * as api from "../api.js";
import { patientTag } from "../dialogs/patient.js";
import { Draft, draftsIn, inheritedFile, isBlank, patientOf, pickAll } from "../draft.js";
import { host } from "../host.js";
import { focusComposer } from "../keyboard.js";
import { html, nothing, repeat } from "../lit.js";
import { storeFiles } from "../picked-files.js";
import { attempt, state } from "../state.js";
import { fileLabel } from "./attachment.js";
import { urgentLabel, words } from "./message.js";
import { icon, inputOf } from "../parts.js";

const VIEWS = { uploading: pending, doubtful, pending, stopping, refused, unknown, went };

/** Keyed, so that a button never comes to stand for another message. @param {OpenConversation} open */
export function outbox(open) {
  const outgoing = open.detail?.outgoing ?? [];
  const untaken = draftsIn(open.id).filter(
    ({ writing, delivery }) =>
      writing.sent && delivery !== "quick" && !outgoing.some(({ id }) => id === writing.id),
  );
  if (outgoing.length + untaken.length === 0) return nothing;
  return html`<section class="outbox" aria-label="Not saved yet">
    <div>
      ${repeat(
        outgoing,
        ({ id }) => id,
        (send) => VIEWS[send.state](open, send),
      )}
      ${repeat(
        untaken,
        ({ key }) => key,
        (draft) => (draft.delivery ? delivering(draft) : failed(open, draft)),
      )}
    </div>
  </section>`;
}

/** @param {string} label @param {() => Promise<unknown> | void} action */
const choice = (label, action) =>
  html`<button class="link" @click=${() => attempt(async () => action())}>${label}</button>`;

/** @type {Map<string | undefined, string>} */
const ANSWERS = new Map([
  ["taken", "Offering to take"],
  ["given-back", "Giving back"],
]);

/** @param {string} look @param {{ text: string, urgent?: boolean, patient?: Patient, file?: FileLabel, acknowledges?: number, cites?: string }} send @param {unknown} status */
const unsaved = (look, { text, urgent, patient, file, acknowledges, cites }, status) => html`
  <article class="message mine unsaved ${look}">
    <div class="column">
      <div class="bubble">
        ${urgent ? urgentLabel() : nothing}
        ${cites === "correction" ? html`<p class="label correction">Correction</p>` : nothing}
        ${patient ? patientTag(patient) : nothing}
        ${file ? html`<p class="file">${icon("file")}${fileLabel(file)}</p>` : nothing}
        ${words(acknowledges === undefined ? text : `${ANSWERS.get(cites) ?? "Acknowledgement of"} #${acknowledges}`)}
        <footer>${status}</footer>
      </div>
    </div>
  </article>
`;

/** @param {OpenConversation} _ @param {Outgoing} send */
function stopping(_, send) {
  return unsaved(
    "pending",
    send,
    html`${icon("clock")} Stopping. It may still turn out to have been sent.`,
  );
}

/** @param {OpenConversation} _ @param {Outgoing} send */
function doubtful(_, send) {
  return unsaved("pending", send, html`${icon("clock")} Checking whether this was sent…`);
}

/** @param {OpenConversation} open @param {Outgoing} send */
function went(open, send) {
  const { id, conversation = open.id, index = 0, reason } = send;
  const correct = async () => {
    focusComposer();
    await open.correct(conversation, index);
    await open.api.discard(id);
  };
  return unsaved(
    "refused",
    send,
    html`<span role="alert"><b>This was sent after all, as #${index}.</b> ${reason}</span>
      ${open.canWrite && send.acknowledges === undefined ? choice("Correct it", correct) : nothing}
      ${choice("Let it stand", () => open.api.discard(id))}`,
  );
}

/** @param {OpenConversation} open @param {Outgoing} send */
function pending(open, send) {
  return unsaved(
    "pending",
    send,
    html`${icon("clock")}
    ${send.state === "uploading" && send.cites === "correction" ? html`<b>Not sent yet: readers still see the earlier version.</b>` : nothing}
    ${progress(send, open.detail?.waitingFor ?? [])}
    ${choice("Cancel", () => open.api.cancel(send.id))}`,
  );
}

/** @param {Outgoing} send @param {Detail["waitingFor"]} waitingFor */
function progress(send, waitingFor) {
  if (state.trouble === "revoked") return "This device can no longer send";
  if (state.trouble === "suspended") return "Not sent: your account is suspended";
  if (state.trouble === "outdated") return "Waiting for Chainmail to be updated";
  if (!state.online) return "Waiting for a connection";
  if (send.state === "uploading") return send.lacksFile ? "Preparing the file…" : `Uploading…${send.percentSaved > 0 ? ` ${send.percentSaved}%` : ""}`;
  if (waitingFor.includes("SUCCESSOR")) return "The servers will not take it";
  if (waitingFor.includes("BACKLOG")) return "Catching up first";
  if (waitingFor.includes("CONFIRMATION") || waitingFor.includes("REVOCATION_LIST"))
    return "Waiting for the check above";
  if (waitingFor.includes("ADMIN")) return "Waiting for an admin to confirm you";
  if (waitingFor.includes("DISK_SPACE")) return "Waiting for room on the servers";
  if (waitingFor.includes("REMOVAL")) return "Waiting for an admin to repeat a removal";
  if (waitingFor.includes("WITNESS")) return "Checking with the witness who the members are";
  if (waitingFor.includes("RECORD")) return "Waiting for the witness to record a change";
  if (waitingFor.includes("DECREE")) return "Waiting for the new rota or records policy";
  if (waitingFor.includes("ROSTER")) return "Checking who the members are";
  return waitingFor.includes("KEY") ? "Waiting for the key" : "Sending…";
}

/** @param {OpenConversation} open @param {Outgoing} send */
function unknown(open, send) {
  const anew = choice("Send anew", () => open.api.resend(send.id, open.testify()));
  return unsaved(
    "refused",
    send,
    html`<span role="alert">
        <b>This may or may not have been sent.</b> It can still turn up among the earlier messages,
        and sending it anew would then show it twice.
      </span>
      ${open.canWrite ? anew : nothing} ${choice("Discard", () => open.api.discard(send.id))}`,
  );
}

/** @param {OpenConversation} open @param {Outgoing} send */
function refused(open, send) {
  const again = send.lacksFile
    ? attachAgain(open, send)
    : choice("Send again", () => open.api.resend(send.id, open.testify()));
  // The words need not wait for a file that was not saved.
  const withoutFile = choice("Send without the file", () => open.api.resend(send.id, open.testify(), { dropsFile: true }));
  return unsaved(
    "refused",
    send,
    html`<span role="alert"><b>Not sent.</b> ${send.reason}</span>
      ${open.canWrite ? again : nothing}
      ${open.canWrite && send.awaitsFile && send.text ? withoutFile : nothing}
      ${open.canWrite && send.editable ? choice("Edit", () => edit(open, send)) : nothing}
      ${choice("Discard", () => open.api.discard(send.id))}`,
  );
}

/** @param {OpenConversation} open @param {Outgoing} send */
async function edit(open, { id, text, urgent, patient, cites, file, awaitsFile }) {
  const { strict, mentions, alert, conversation = "", index = 0 } = await open.api.unsent(id);
  const answered = cites === "reply" ? await api.conversation(conversation).excerpt(index) : undefined;
  const draft = new Draft(open.id);
  const dropsFile = !file || awaitsFile;
  draft.change({ text, urgent, alert: cites === "correction" ? undefined : alert, strict, patient, mentions, dropsFile, cites: answered && { ...answered, kind: "reply" } });
  await open.composer.edit(draft, cites === "correction" ? { conversation, index } : undefined);
  if (file && !awaitsFile && JSON.stringify(inheritedFile(draft.writing)) !== JSON.stringify(file)) {
    draft.change({ dropsFile: true });
    state.problem ||= `${file.name} is no longer attached. Attach it again.`;
  }
  focusComposer();
  await draft.saveNow();
  await open.api.discard(id);
}

/** @param {OpenConversation} open @param {Outgoing} send */
function attachAgain(open, send) {
  /** @param {Event} event */
  const onPicked = (event) =>
    attempt(async () => {
      const [file] = pickAll(inputOf(event).files ?? []);
      inputOf(event).value = "";
      if (!file) return;
      await open.api
        .resend(send.id, open.testify(), { file })
        .finally(() => void storeFiles([file]));
    });
  return html`<label class="link">
    Attach it again and send<input class="unseen" type="file" @change=${onPicked} />
  </label>`;
}

/** @param {Draft} draft */
const contentsOf = ({ writing }) => ({
  ...writing,
  patient: patientOf(writing),
  file: writing.files[0] ?? inheritedFile(writing),
  cites: writing.cites?.kind,
});

/** @param {Draft} draft */
const delivering = (draft) => unsaved("pending", contentsOf(draft), html`${icon("clock")} Not stored yet. Keep this page open.`);

/** @param {Draft} draft @param {string} problem */
const verdict = ({ doubtful }, problem) =>
  doubtful
    ? html`<b>Not confirmed.</b> ${problem} It may still arrive, so do not write it anew. Sending it again cannot post it twice.`
    : html`<b>Not sent.</b> ${problem}`;

/** A shared PC forgets what it has sent when its page closes. @param {Draft} draft */
const verdictOnRemnant = ({ doubtful, writing }) => html`
  ${doubtful || host.isShared?.() ? html`<b>Not sent, unless it is above.</b>` : html`<b>Not sent.</b>`}
  The page closed before your message was stored,
  ${isBlank(writing) ? "so write it again." : "so this may not be all that you wrote."}
`;

/** @param {OpenConversation} open @param {Draft} draft */
function failed(open, draft) {
  const { problem = "The page closed before it could go.", cites, cutShort } = draft.writing;
  const corrected = cites?.kind === "correction" ? cites : undefined;
  return unsaved(
    "refused",
    contentsOf(draft),
    html`<span role="alert">${cutShort ? verdictOnRemnant(draft) : verdict(draft, problem)}</span>
      ${open.canWrite && !cutShort ? choice("Send again", () => draft.send(open.id, open.testify())) : nothing}
      ${open.canWrite && !draft.doubtful ? choice("Edit", () => open.composer.edit(draft, corrected)) : nothing}
      ${draft.doubtful ? nothing : choice("Discard", () => draft.discard())}`,
  );
}
