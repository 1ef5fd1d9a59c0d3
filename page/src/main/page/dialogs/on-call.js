import { device } from "../api.js";
import { html, live, nothing } from "../lit.js";
import { Lookup } from "../lookup.js";
import { goOnceCreated } from "../navigation.js";
import { absenceOf } from "../off-duty.js";
import { isMe, redraw, state } from "../state.js";
import { icon, inputOf, submitting } from "../parts.js";
import { duration, moment } from "../words.js";
import { finish, showDialog, work } from "./dialog.js";
import { teamCall } from "./team-call.js";

/** @param {Person} person */
const named = (person) => html`<bdi>${isMe(person) ? "you" : person.name}</bdi>`;

/** @param {Person} person */
const withDuty = (person) => html`${named(person)}${absenceOf(person.user) ? " (off duty)" : nothing}`;

/** @param {Role} role */
export const whoHolds = ({ holder, backup }) =>
  holder
    ? html`Held by ${withDuty(holder)}${backup ? html`, backup ${withDuty(backup)}` : nothing}`
    : "Nobody holds this role, so everyone on its rota is called";

/** Finds a role to write to, and lets those on its rota hand it over. */
export function onCall() {
  const lookup = new Lookup((text) => device.roles(text));
  void lookup.ask("");
  showDialog({
    title: "On call",
    view() {
      const own = lookup.text ? [] : state.roles;
      const others = lookup.answer?.filter(({ id }) => !own.some((role) => role.id === id));
      const found = [...own, ...(others ?? [])];
      return html`
        <div class="stack"><button class="button" @click=${teamCall}>${icon("urgent")} Call a team</button></div>
        <label class="search">
          ${icon("search")}
          <input
            autocomplete="off"
            type="search"
            autofocus
            placeholder="Find a role"
            aria-label="Find a role"
            .value=${live(lookup.text)}
            @input=${(/** @type {Event} */ event) => lookup.ask(inputOf(event).value)}
          />
        </label>
        <ul class="findings">
          ${found.map(line)}
          ${found.length > 0 ? nothing : html`<li class="hint" role="status">${others ? "No role by that name." : lookup.problem || "Looking…"}</li>`}
        </ul>
      `;
    },
  });
}

/** @param {Role} role */
function line(role) {
  const own = state.roles.find(({ id }) => id === role.id);
  const write = () => finish(() => goOnceCreated(device.writeToRole(role.id)));
  return html`<li>
    <span><b><bdi>${role.name}</bdi></b><small>${whoHolds(own ?? role)}</small></span>
    <span class="buttons">
      <button class="button small" @click=${() => record(role)}>Record</button>
      ${own ? html`<button class="button small" @click=${() => handOver(own)}>Hand over</button>` : nothing}
      <button class="button small primary" aria-label="Write to ${role.name}" @click=${write}>
        Write
      </button>
    </span>
  </li>`;
}

/** @param {Role} role as the user was shown it */
function handOver(role) {
  /** A named backup stays, unless it is they who now take the role. */
  const keptBackup = () => (role.backup && role.backup.user !== chosen.holder ? role.backup.user : "");
  const chosen = { holder: state.me.user, backup: "" };
  chosen.backup = keptBackup();
  /** @param {"holder" | "backup"} what @param {Person[]} people @param {unknown} [first] */
  const choice = (what, people, first = nothing) =>
    html`<select
      @change=${(/** @type {Event} */ event) => {
        chosen[what] = inputOf(event).value;
        if (chosen.backup === chosen.holder) chosen.backup = "";
        redraw();
      }}
    >
      ${first}
      ${people.map(({ user, name }) => html`<option value=${user} .selected=${live(user === chosen[what])}>${name}</option>`)}
    </select>`;
  const confirm = () =>
    finish(async () => {
      try {
        await device.handOver(role, chosen.holder, chosen.backup || undefined);
      } catch (refusal) {
        const now = state.roles.find(({ id }) => id === role.id) ?? role;
        const backupChanged = now.backup?.user !== role.backup?.user;
        role = now;
        if (backupChanged) chosen.backup = keptBackup();
        throw refusal;
      }
    });
  showDialog({
    title: role.name,
    view: () => html`
      <form @submit=${submitting(confirm)}>
        <p>${whoHolds(role)}.</p>
        <label class="field">On call from now ${choice("holder", role.people)}</label>
        <label class="field">
          Backup
          ${choice(
            "backup",
            role.people.filter(({ user }) => user !== chosen.holder),
            html`<option value="" .selected=${live(!chosen.backup)}>Everyone else on the rota</option>`,
          )}
        </label>
        <p class="hint">
          An urgent message goes on to the backup if it is not acknowledged within
          ${role.patience < 60 ? `${role.patience} s` : duration(1000 * role.patience)}.
        </p>
        <div class="buttons end"><button class="button primary">Sign the handover</button></div>
      </form>
    `,
  });
}

/** The most handovers that are shown. */
const RECORD_PAGE = 100;

/** As after a restore. @param {number} number @param {Handover | undefined} before @param {number} shown */
const followsAGap = (number, before, shown) =>
  before ? before.number < number - 1 : number > 1 && shown < RECORD_PAGE;

/** @param {Role} role */
function record(role) {
  /** @type {Handover[] | undefined} */
  let handovers;
  showDialog({
    title: `Who held ${role.name}`,
    view: () =>
      html`<ul class="findings">
        ${handovers?.map(
          ({ number, at, holder, backup, signer }, place, all) =>
            html`<li>
              <span>
                <b><bdi>${holder?.name ?? "Nobody"}</bdi></b>
                <small>
                  ${backup ? html`Backup ${named(backup)}.` : nothing} Signed by ${named(signer)}.
                  ${followsAGap(number, all[place + 1], all.length) ? "The handover before this one is missing." : nothing}
                </small>
              </span>
              <time>${moment(at)}</time>
            </li>`,
        )}
        ${handovers?.length === RECORD_PAGE ? html`<li class="hint">These are the last ${RECORD_PAGE} handovers.</li>` : nothing}
        ${handovers?.length === 0 ? html`<li class="hint">Nobody has held it yet.</li>` : nothing}
      </ul>`,
  });
  void work(async () => (handovers = await device.handovers(role.id)));
}
