import { device } from "../api.js";
import { newId } from "../ids.js";
import { html, live, nothing, repeat } from "../lit.js";
import { Lookup } from "../lookup.js";
import { go } from "../navigation.js";
import { icon, inputOf, submitting } from "../parts.js";
import { redraw, state } from "../state.js";
import { counted, moment, names } from "../words.js";
import { closeDialog, showDialog, work } from "./dialog.js";

const POLL_MS = 700;

/** Sends one urgent message to several roles. */
export function teamCall() {
  const id = newId();
  const lookup = new Lookup((text) => device.roles(text));
  /** @type {Map<string, Role>} */
  const chosen = new Map();
  /** @type {TeamCall[]} */
  let earlier = [];
  let text = "";
  /** @param {Role} role */
  const flip = (role) => {
    if (!chosen.delete(role.id)) chosen.set(role.id, role);
    redraw();
  };
  const call = () =>
    work(async () => {
      await device.callTeam(id, text, [...chosen.values()]);
      whoIsComing(id);
    });
  void lookup.ask("");
  device.teamCalls().then(
    (all) => {
      earlier = all.filter(({ legs }, age) => age === 0 || legs.some(({ called }) => called.length > 0));
      redraw();
    },
    () => {},
  );
  showDialog({
    title: "Team call",
    view() {
      const found = lookup.answer ?? [];
      const listed = [...[...chosen.values()].filter((role) => !found.some((each) => each.id === role.id)), ...found];
      return html`
        <form @submit=${submitting(call)}>
          <label class="field">
            What and where
            <input
              required
              autofocus
              autocomplete="off"
              spellcheck="false"
              placeholder="Cardiac arrest, Ward 7"
              @input=${(/** @type {Event} */ event) => (text = inputOf(event).value)}
            />
          </label>
          <label class="search">
            ${icon("search")}
            <input
              autocomplete="off"
              type="search"
              placeholder="Find a role"
              aria-label="Find a role"
              @input=${(/** @type {Event} */ event) => lookup.ask(inputOf(event).value)}
              @keydown=${(/** @type {KeyboardEvent} */ event) => event.key === "Enter" && event.preventDefault()}
            />
          </label>
          <ul class="people choices">
            ${repeat(
              listed,
              (role) => role.id,
              (role) =>
                html`<li>
                  <label class="person-line">
                    <span class="introduction">
                      <b><bdi>${role.name}</bdi></b><small><bdi>${role.holder?.name ?? "Nobody holds it"}</bdi></small>
                    </span>
                    <input type="checkbox" .checked=${live(chosen.has(role.id))} @change=${() => flip(role)} />
                  </label>
                </li>`,
            )}
            ${listed.length > 0 ? nothing : html`<li class="hint" role="status">${lookup.answer ? "No role by that name." : lookup.problem || "Looking…"}</li>`}
          </ul>
          ${earlier.length > 0 ? html`<div class="stack">${earlier.map(earlierCall)}</div>` : nothing}
          <div class="buttons end">
            <button class="button primary" ?disabled=${chosen.size === 0}>Call ${counted(chosen.size, "role")}</button>
          </div>
        </form>
      `;
    },
  });
}

/** @param {TeamCall} call */
const earlierCall = ({ id, at }) =>
  html`<button type="button" class="button" @click=${() => whoIsComing(id)}>My call of ${moment(at)}</button>`;

/** @param {string} id */
function whoIsComing(id) {
  /** @type {TeamCall | undefined} */
  let call;
  const dialog = {
    title: "Who is coming",
    view: () =>
      call &&
      html`<p>${call.text ? html`<b><bdi>${call.text}</bdi></b> · ` : nothing}${moment(call.at)}</p>
        ${state.online ? nothing : html`<p class="problem" role="alert">There is no connection, so this may be out of date. Phone them.</p>`}
        <p role="status">${call.legs.filter(({ coming }) => coming.length > 0).length} of ${call.legs.length} coming</p>
        <ul class="findings">
          ${call.legs.map((each) => leg(each, call?.text))}
        </ul>`,
  };
  const look = async () => {
    call = (await device.teamCalls().catch(() => [])).find((each) => each.id === id) ?? call;
    redraw();
    if (state.dialog === dialog) setTimeout(look, POLL_MS);
  };
  showDialog(dialog);
  void look();
}

/** @param {Leg} leg @param {string} [heading] the words that all roles have, unless only some were corrected */
function leg(leg, heading) {
  const { role, conversation, text } = leg;
  const open = () => {
    closeDialog();
    if (conversation) go(conversation);
  };
  return html`<li>
    <span><b><bdi>${role}</bdi></b>${text && text !== heading ? html`<small><bdi>${text}</bdi></small>` : nothing}${standing(leg)}</span>
    ${conversation ? html`<span class="buttons"><button class="button small" aria-label="Open ${role}" @click=${open}>Open</button></span>` : nothing}
  </li>`;
}

/** @param {Leg} leg */
function standing({ conversation, called, coming, unwoken, withdrawn, failure }) {
  const toPhone =
    unwoken.length > 0
      ? html`<small class="reach not-woken" role="alert">Not woken: ${names(unwoken)}. Phone them.</small>`
      : nothing;
  const waiting = called.length > 0 ? `Waiting for ${names(called)} to acknowledge.` : nothing;
  if (withdrawn) return html`<small>Withdrawn. ${waiting}</small>${toPhone}`;
  if (failure)
    return html`<small class="reach not-woken">Not called: ${failure}.${conversation ? "" : " Phone them."}</small>`;
  if (!conversation) return html`<small>Sending…</small>`;
  if (coming.length > 0)
    return html`<small class="coming">${icon("check")} Coming: ${names(coming)}</small><small>${waiting}</small>${toPhone}`;
  return called.length > 0 ? html`<small>Calling ${names(called)}</small>${toPhone}` : html`<small>You have reached them.</small>`;
}
