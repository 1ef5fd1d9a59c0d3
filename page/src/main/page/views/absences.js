// Says above the box that someone whom a message is for is off duty.

/** @import { OpenConversation } from "../open-conversation.js" */

import { device } from "../api.js";
import { mentionedIn } from "../draft.js";
import { html, nothing } from "../lit.js";
import { goOnceCreated } from "../navigation.js";
import { absenceOf } from "../off-duty.js";
import { icon } from "../parts.js";
import { attempt, isMe } from "../state.js";
import { moment } from "../words.js";

/**
 * The other person of a chat, or else a role's holder and those who are mentioned or answered.
 * @param {OpenConversation} open @param {Detail} detail
 */
export function absences(open, { members, role }) {
  const { writing } = open.composer.draft;
  const meant = open.summary.direct
    ? members.filter(({ keeper, admin }) => admin || !keeper).map(({ person }) => person)
    : [role?.holder, writing.cites?.sender, ...mentionedIn(writing)];
  const users = new Set(meant.flatMap((person) => (person && !isMe(person) ? [person.user] : [])));
  return [...users].flatMap((user) => absenceOf(user) ?? []).map(absence);
}

/** @param {Absence} absence */
const absence = ({ person, until, cover }) =>
  html`<p class="before-writing off-duty" role="status">
    ${icon("moon")}<span>
      <bdi>${person.name}</bdi> is off duty until ${moment(until)}.
      ${cover ? (isMe(cover) ? "You cover." : html`<bdi>${cover.name}</bdi> covers.`) : "Nobody on duty is named to cover."}
      ${cover && !isMe(cover) ? turnTo(cover) : nothing}
    </span>
  </p>`;

/** @param {Person} cover */
const turnTo = ({ user, name }) =>
  html`<button class="link" @click=${() => attempt(() => goOnceCreated(device.create("", [user], false)))}>
    Write to <bdi>${name}</bdi>
  </button>`;
