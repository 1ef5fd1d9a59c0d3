// Whom the message in the box is about.

/** @import { OpenConversation } from "../open-conversation.js" */
import { patientTag } from "../dialogs/patient.js";
import { isSamePatient, patientIn, patientOf } from "../draft.js";
import { html, nothing } from "../lit.js";
import { iconButton } from "../parts.js";
import { isMe } from "../state.js";

/** @param {OpenConversation} open */
export function patientLine({ summary, composer: { draft } }) {
  const { patient: chosen, original } = draft.writing;
  const patient = patientOf(draft.writing, summary.patient);
  if (!patient) return nothing;
  // A message that names nobody would be read as the conversation's patient's.
  const canBeNobodys = original || !summary.patient;
  const remove = () => draft.change({ patient: canBeNobodys ? null : undefined });
  return html`<div class="extra about">
    ${patientTag(patient)}${chosen || canBeNobodys ? iconButton("close", "Remove the patient", remove) : nothing}
  </div>`;
}

/** @param {OpenConversation} open */
export function patientCautions(open) {
  const { draft } = open.composer;
  const { patient: chosen, under, original, cites } = draft.writing;
  const patient = patientOf(draft.writing);
  const now = open.summary.patient;
  const goesByTitle = chosen === undefined && !original && !patientIn(cites);
  if (goesByTitle && under !== undefined && !isSamePatient(patient, now))
    return html`<p class="extra caution" role="alert">
      ${
        patient
          ? html`<span>This conversation is not about <bdi>${patient.name}</bdi> now, but your message still is.</span>`
          : html`<span>This conversation now has a patient, but your message names nobody.</span>`
      }
      <button type="button" class="link" @click=${() => draft.change({ under: now ?? null })}>
        ${now ? html`Change it to <bdi>${now.name}</bdi>` : "Remove the patient"}
      </button>
    </p>`;
  if (goesByTitle && cites && now)
    return html`<p class="extra caution" role="alert">
      <span>The message that you answer names no patient. Check that it is about <bdi>${now.name}</bdi>.</span>
    </p>`;
  const others = original?.patient && cites && !isSamePatient(patient, original.patient) ? otherFiles(open, cites, original.patient) : [];
  if (others.length === 0) return nothing;
  return html`<p class="extra caution" role="alert">
    <span>
      Each file is a message of its own. These stay with <bdi>${original?.patient?.name}</bdi> until you correct them too:
      <bdi>${others.join(", ")}</bdi>
    </span>
  </p>`;
}

/** Those of mine, saved or on their way, that name a patient. @param {OpenConversation} open @param {Excerpt} but @param {Patient} [patient] */
export const otherFiles = (open, but, patient) => [
  ...(patient ? savedFiles(open, but, patient) : []),
  ...(open.detail?.outgoing ?? []).filter((send) => isSamePatient(send.patient, patient)).flatMap(({ file }) => file?.name ?? []),
];

/** @param {OpenConversation} open @param {Excerpt} corrected @param {Patient} patient */
const savedFiles = (open, corrected, patient) =>
  [...open.earlier, open].flatMap(({ id, rows }) =>
    rows
      .filter((row) => isMe(row.sender) && !row.current && isSamePatient(row.patient, patient))
      .filter((row) => id !== corrected.conversation || row.index !== corrected.index)
      .flatMap((row) => row.file?.name ?? []),
  );
