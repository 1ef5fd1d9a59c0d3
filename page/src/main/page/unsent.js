// What the list and the banners say of what I have written and not got saved.

import { draftsIn, isSamePatient, patientOf } from "./draft.js";

/** Those on which Send was pressed, and that the device has not said it took. @param {string} id */
const untakenIn = (id) => draftsIn(id).filter(({ writing, delivery }) => writing.sent && !delivery);

/** @param {string} id */
const failedIn = (id) => untakenIn(id).filter(({ doubtful }) => !doubtful);

/** How many of my messages may or may not land. @param {Summary} summary */
export const unknownIn = ({ id, unknown }) => unknown + untakenIn(id).filter(({ doubtful }) => doubtful).length;

/** How many of my messages can never land, and wait for me to decide about them. @param {Summary} summary */
export const unsentIn = ({ id, refused }) => refused + failedIn(id).length;

/** @param {Summary} summary */
export const hasUrgentUnsent = ({ id, urgentUnsent }) =>
  urgentUnsent > 0 || failedIn(id).some(({ writing }) => writing.urgent);

/** Led by its patient, unless that is the conversation's. @param {import("./draft.js").Writing} writing @param {Patient} [ofConversation] */
export function previewOf(writing, ofConversation) {
  const { text, files, original } = writing;
  const patient = patientOf(writing, ofConversation);
  const lead = patient && !isSamePatient(patient, ofConversation) ? `[Patient: ${patient.name}, ${patient.number}] ` : "";
  return (lead + (text.trim() || (files[0] ?? original?.file)?.name || "")).trim() || (writing.patient?.name ?? "");
}

/** @param {Summary} summary */
export function draftPreview({ id, patient }) {
  const draft = draftsIn(id).findLast(({ writing }) => !writing.sent);
  return draft && previewOf(draft.writing, patient);
}
