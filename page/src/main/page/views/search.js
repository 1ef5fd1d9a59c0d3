import * as api from "../api.js";
import { whoHolds } from "../dialogs/on-call.js";
import { html, nothing } from "../lit.js";
import { seek } from "../finding.js";
import { go, goOnceCreated } from "../navigation.js";
import { upToDate } from "../quotes.js";
import { followSearch, isSearchingFurther, roleSearch, search, searchFor, searchFurther } from "../search.js";
import { attempt, state } from "../state.js";
import { newestPart } from "../wards.js";
import { counted, timeOrDate } from "../words.js";
import { avatar, conversationAvatar, icon, inputOf } from "../parts.js";
import { quoted } from "./quotation.js";
import { directed } from "./text.js";

export const searchBox = () => html`
  <label class="search">
    ${icon("search")}
    <input
      type="search"
      placeholder="Search"
      aria-label="Search"
      autocomplete="off"
      @input=${(/** @type {Event} */ event) => searchFor(inputOf(event).value)}
    />
  </label>
`;

export const searchResults = () => html`${roles()}${messages()}`;

function roles() {
  const found = (roleSearch.current && roleSearch.answer) || [];
  if (found.length === 0) return nothing;
  return html`<div><h2>On call</h2></div>
    <ul>
      ${found.map(role)}
    </ul>`;
}

/** @param {Role} found */
function role(found) {
  const write = () => attempt(() => goOnceCreated(api.device.writeToRole(found.id)));
  return html`<li>
    <button class="line hit" @click=${write}>
      ${avatar(found.name, found.name, "ward")}
      <bdi class="title">${found.name}</bdi>
      <time></time>
      <span class="preview">${whoHolds(found)}</span>
    </button>
  </li>`;
}

function messages() {
  const { answer, problem, current } = search;
  if (!answer) return html`<p class="hint" role="status">${problem || "Searching…"}</p>`;
  void followSearch();
  const none = answer.complete ? "No messages found" : "Nothing found so far";
  return html`
    <div role="status">
      <h2>${!current ? "Searching…" : answer.hits.length > 0 ? "Messages" : none}</h2>
    </div>
    <ul>
      ${answer.hits.map(hit)}
    </ul>
    ${answer.complete || !current ? nothing : html`<p class="hint rest" role="status">${problem} ${rest(answer)}</p>`}
  `;
}

/** @param {SearchResults} results */
function rest({ unsearched, offline, behind, next }) {
  if (isSearchingFurther()) return "Searching further back…";
  if (behind && !next)
    return html`Some messages had not reached this device, and were not searched.
      <button class="link" @click=${() => searchFor(search.text)}>Search again</button>`;
  const left =
    unsearched > 0
      ? `About ${counted(unsearched, "older message")} not searched yet.`
      : "More messages match.";
  return html`${left} ${offline ? "That needs a connection." : nothing}
  ${next ? html`<button class="link" @click=${searchFurther}>Search further back</button>` : nothing}`;
}

/** @param {Hit} found */
function hit({ conversation, excerpt, marks, sought }) {
  const summary = state.conversations.get(newestPart(conversation));
  if (!summary) return nothing;
  const shown = upToDate(/** @type {Excerpt & Partial<Hit>} */ (excerpt), async () => {
    const again = await api.conversation(conversation).hit(excerpt.index, search.text);
    return { ...again.excerpt, marks: again.marks, sought: again.sought };
  });
  const isUnquoted = (shown.marks ?? marks).length === 0 && (shown.sought ?? sought) !== "";
  const open = () => {
    seek(excerpt.index, sought);
    go(conversation, excerpt.index);
  };
  return html`
    <li>
      <button class="line hit" @click=${open}>
        ${conversationAvatar(summary)}
        <bdi class="title">${summary.name}</bdi>
        <time>${timeOrDate(excerpt.at)}</time>
        <span class="preview"
          ><bdi>${excerpt.sender.name}</bdi>:
          <bdi>${quoted(shown, directed(shown.text, marking(shown.marks ?? marks)))}</bdi>
          ${isUnquoted ? html`<b class="further">The words are in this message.</b>` : nothing}</span
        >
      </button>
    </li>
  `;
}

/** Draws a text that it is given stretch by stretch, in order. @param {Hit["marks"]} marks */
function marking(marks) {
  let drawn = 0;
  return (/** @type {string} */ stretch) => {
    const offset = drawn;
    drawn += stretch.length;
    const cuts = marks
      .flatMap(({ start, end }) => [start, end])
      .map((at) => Math.max(0, at - offset));
    return [0, ...cuts].map((from, position) => {
      const part = stretch.slice(from, cuts[position]);
      return position % 2 === 1 && part ? html`<mark>${part}</mark>` : part;
    });
  };
}
