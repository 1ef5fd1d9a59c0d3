import { conversation, device } from "../api.js";
import { download } from "../download.js";
import { html, live, nothing } from "../lit.js";
import { Lookup } from "../lookup.js";
import { redraw } from "../state.js";
import { icon, inputOf, submitting } from "../parts.js";
import { counted } from "../words.js";
import { finish, showDialog, work } from "./dialog.js";

/** For the records keeper: finds a conversation by title or person. */
export function records() {
  /** @type {Person | undefined} */
  let person;
  const people = new Lookup(async (text) => (text ? device.people(text) : []));
  const lookup = new Lookup((text) => device.records(text, person?.user));
  /** @param {Person | undefined} who */
  const choose = (who) => {
    person = who;
    void people.ask("");
    void lookup.ask(lookup.text);
  };
  /** @param {string} label @param {Lookup<unknown>} what */
  const box = (label, what) =>
    html`<label class="search">
      ${icon("search")}
      <input
        autocomplete="off"
        type="search"
        placeholder=${label}
        aria-label=${label}
        .value=${live(what.text)}
        @input=${(/** @type {Event} */ event) => what.ask(inputOf(event).value)}
      />
    </label>`;
  /** @param {Findings["found"][number]} kept */
  const line = ({ id, title, members, memberCount, held }) => {
    const hold = () => work(() => conversation(id).hold(!held).then(() => lookup.ask(lookup.text)));
    return html`<li>
      <span>
        <b><bdi>${title}</bdi></b> ${held ? html`<span class="tag">Legal hold</span>` : nothing}
        <small>${counted(memberCount, "member")}: ${members.map(({ name }) => name).join(", ")}${memberCount > members.length ? "…" : ""}</small>
      </span>
      <span class="buttons">
        <button class="button small" @click=${hold}>${held ? "Lift the hold" : "Place a hold"}</button>
        <button class="button small" @click=${() => extract(id, title)}>Extract</button>
      </span>
    </li>`;
  };
  void lookup.ask("");
  showDialog({
    title: "Records",
    view() {
      const { found, more } = lookup.answer ?? { found: [], more: 0 };
      return html`
        ${box("Words of a title", lookup)} ${person ? nothing : box("A member, now or earlier", people)}
        <div class="chips">
          ${person ? html`<button class="chip" title="Anyone" @click=${() => choose(undefined)}>${person.name}${icon("close")}</button>` : nothing}
          ${people.answer?.slice(0, 5).map((who) => html`<button class="button small" @click=${() => choose(who)}>${who.name}</button>`)}
        </div>
        <ul class="findings">
          ${found.map(line)}
          ${more > 0 ? html`<li class="hint">${more} more match.</li>` : nothing}
          ${found.length > 0 ? nothing : html`<li class="hint" role="status">${lookup.answer ? "No conversation matches." : lookup.problem || "Looking…"}</li>`}
        </ul>
        <p class="hint">A conversation is missing here until one of its members has been online since the keeper was named.</p>
      `;
    },
  });
}

/** @param {string} id @param {string} title */
function extract(id, title) {
  const today = new Date().toLocaleDateString("sv");
  const days = { from: today, to: today };
  /** @param {"from" | "to"} end @param {string} label */
  const field = (end, label) =>
    html`<label class="field">
      ${label}
      <input
        autocomplete="off"
        type="date"
        required
        min=${end === "to" ? days.from : nothing}
        .value=${days[end]}
        @change=${(/** @type {Event} */ event) => {
          days[end] = inputOf(event).value;
          redraw();
        }}
      />
    </label>`;
  const save = () =>
    finish(async () => {
      const [from, until] = [Date.parse(`${days.from}T00:00`), Date.parse(`${days.to}T24:00`)];
      download(await conversation(id).extract(from, until), `${title} ${days.from} ${days.to}.record`);
    });
  showDialog({
    title: `Extract from ${title}`,
    view: () => html`
      <form @submit=${submitting(save)}>
        ${field("from", "First day")} ${field("to", "Last day")}
        <p class="hint">
          Whoever holds the file can read these days' messages and attachments, and can verify it
          with chainmail audit.
        </p>
        <div class="buttons end"><button class="button primary">Save the extract</button></div>
      </form>
    `,
  });
}
