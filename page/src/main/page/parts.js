// Small pieces that many views share.

import { html, nothing, svg } from "./lit.js";

const SHAPES = {
  alarm: "M8 2.5h8L21.5 8v8L16 21.5H8L2.5 16V8zM12 7.5v5.5M12 16.5v.01",
  attach:
    "M20 11.5l-8 8a5 5 0 0 1-7-7l8.5-8.5a3.3 3.3 0 0 1 4.7 4.7L9.7 17.2a1.6 1.6 0 0 1-2.3-2.3L15 7.3",
  back: "M15 5l-7 7 7 7",
  bell: "M6 9a6 6 0 0 1 12 0c0 6 2 8 2 8H4s2-2 2-8M10.3 21h3.4",
  muted: "M8.7 4A6 6 0 0 1 18 9c0 2 .2 3.5.6 4.6M17 17H4s2-2 2-8c0-.8.2-1.6.5-2.4M10.3 21h3.4M3 3l18 18",
  moon: "M20 14.5A8.5 8.5 0 0 1 9.5 4 8.5 8.5 0 1 0 20 14.5z",
  patient: "M12 4a3.7 3.7 0 1 0 0 7.4A3.7 3.7 0 0 0 12 4M5 20.5a7 6 0 0 1 14 0",
  withdraw: "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18M5.7 5.7l12.6 12.6",
  check: "M5 12.5l4.5 4.5L19 7.5",
  clock: "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18M12 7.5V12l3 2",
  close: "M6 6l12 12M18 6L6 18",
  compose:
    "M11 4H6a2 2 0 0 0-2 2v12a2 2 0 0 0 2 2h12a2 2 0 0 0 2-2v-5M18 3l3 3-8.5 8.5L9 15l.5-3.5z",
  correct: "M16.5 4l3.5 3.5L8.5 19 4 20l1-4.5z",
  crossed: "M3 7h3.5l9 10H21M3 17h3.5l9-10H21M18 4l3 3-3 3M18 14l3 3-3 3",
  down: "M12 5v14M6 13l6 6 6-6",
  file: "M14 3H7a2 2 0 0 0-2 2v14a2 2 0 0 0 2 2h10a2 2 0 0 0 2-2V8zM14 3v5h5",
  info: "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18M12 11v5M12 8v.01",
  key: "M8 11a4.5 4.5 0 1 0 0 9 4.5 4.5 0 0 0 0-9M11.2 12.3L20 3.5M16.5 7l3 3",
  offline:
    "M3 3l18 18M8.5 16a5 5 0 0 1 7 0M5 12.5a10 10 0 0 1 4.5-2.6M19 12.5a10 10 0 0 0-3.5-2.3M2 9a15 15 0 0 1 3.5-2.5M22 9a15 15 0 0 0-11.5-4M12 19.5v.01",
  people:
    "M9 4.5a3.5 3.5 0 1 0 0 7 3.5 3.5 0 0 0 0-7M2.5 20a6.5 5.5 0 0 1 13 0M16 4.8a3.5 3.5 0 0 1 0 6.4M18 15a6 5.5 0 0 1 3.5 5",
  read: "M2 12.5L6.5 17 16 7.5M12 16.5l.5.500L22 7.5",
  reply: "M9 6l-5 5 5 5M4 11h10a6 6 0 0 1 6 6v2",
  save: "M12 4v11M7 10.5l5 5 5-5M5 20h14",
  search: "M11 4a7 7 0 1 0 0 14 7 7 0 0 0 0-14M16 16l5 5",
  send: "M12 19V5M6 11l6-6 6 6",
  shield: "M12 3l8 3v6c0 4.5-3.5 7.7-8 9-4.5-1.3-8-4.5-8-9V6z",
  shieldCheck: "M12 3l8 3v6c0 4.5-3.5 7.7-8 9-4.5-1.3-8-4.5-8-9V6zM8.7 12l2.4 2.4 4.3-4.6",
  urgent: "M13 2.5L4.5 13.5H11l-1 8 8.5-11H12z",
};

/** @typedef {keyof typeof SHAPES} IconName */

/** @param {IconName} name */
export const icon = (name) =>
  html`<svg class="icon" viewBox="0 0 24 24" aria-hidden="true">
    ${svg`<path d=${SHAPES[name]} />`}
  </svg>`;

/** @param {IconName} name @param {string} label @param {() => unknown} action */
export const iconButton = (name, label, action, tabindex = 0) =>
  html`<button
    type="button"
    class="icon-button"
    aria-label=${label}
    title=${label}
    tabindex=${tabindex}
    @click=${action}
  >
    ${icon(name)}
  </button>`;

const TINTS = 8;

/** @param {string} label @param {string} identity picks the colour */
export function avatar(label, identity, shape = "person") {
  const tint =
    [...identity].reduce((sum, letter) => (sum * 31 + letter.charCodeAt(0)) % 9973, 0) % TINTS;
  const letters = label.replace(/ \(.*/, "").match(/(?<![\p{L}\p{N}\p{M}'’])[\p{L}\p{N}]/gu) ?? [];
  // The last two for a person, which leaves out a title such as "Dr".
  const initials = (shape === "person" ? letters.slice(-2) : letters.slice(0, 2)).join("");
  return html`<span class="avatar ${shape} tint-${tint}" aria-hidden="true">${initials}</span>`;
}

/** @param {Person} person */
export const personAvatar = (person) => avatar(person.name, person.name);

/** @param {Summary} summary */
export const conversationAvatar = ({ title, direct }) =>
  avatar(title, title, direct ? "person" : "ward");

/** Two people may share a name, so the login, which is unique and plain ASCII, goes with it. @param {Person} person */
export const fullName = (person) =>
  html`<span class="full-name"
    ><bdi>${person.name}</bdi> ${namesLogin(person) ? nothing : html`<span class="login">@${person.user}</span>`}</span
  >`;

/** A namesake's name ends with their login already. @param {Person} person */
const namesLogin = ({ name, user }) => name === user || name.endsWith(` (${user})`) || name.endsWith(`, ${user})`);

/** With what helps to pick the right one. @param {Person} person */
export const introduction = (person) =>
  html`<span class="introduction"
    >${fullName(person)}<small><bdi>${[person.title, person.department].filter(Boolean).join(", ")}</bdi></small></span
  >`;

/** @param {Person} person @param {unknown} [extra] */
export const personLine = (person, extra = nothing) =>
  html`<li class="person-line">${personAvatar(person)}${introduction(person)}${extra}</li>`;

/** @param {Event} event */
export const inputOf = (event) => /** @type {HTMLInputElement} */ (event.target);

/** A form's submit handler. @param {() => unknown} action */
export const submitting = (action) => (/** @type {Event} */ event) => {
  event.preventDefault();
  action();
};
