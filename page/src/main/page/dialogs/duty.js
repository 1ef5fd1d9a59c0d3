import { device } from "../api.js";
import { html, nothing } from "../lit.js";
import { icon, inputOf, submitting } from "../parts.js";
import { absenceOf } from "../off-duty.js";
import { attempt, isMe, now, state } from "../state.js";
import { moment } from "../words.js";
import { finish, showDialog } from "./dialog.js";
import { PeoplePicker } from "./people-picker.js";

const MORNING_HOUR = 8;

/** As a field for a local date and time holds it. */
function nextMorning() {
  const day = new Date(now());
  if (day.getHours() >= MORNING_HOUR) day.setDate(day.getDate() + 1);
  return new Date(Date.UTC(day.getFullYear(), day.getMonth(), day.getDate(), MORNING_HOUR))
    .toISOString()
    .slice(0, "yyyy-mm-ddThh:mm".length);
}

const rolesHeld = () =>
  state.roles
    .filter(({ holder }) => holder && isMe(holder))
    .map(({ name }) => html`<p class="panel caution">You hold <bdi>${name}</bdi> until you hand it over, under On call.</p>`);

export function goOffDuty() {
  const picker = new PeoplePicker(undefined, 1);
  let until = nextMorning();
  const confirm = () => finish(() => device.goOffDuty(new Date(until).getTime(), picker.users[0]));
  showDialog({
    title: "Go off duty",
    view: () => html`
      <form @submit=${submitting(confirm)}>
        <label class="field">
          Until
          <input
            type="datetime-local"
            required
            value=${until}
            @change=${(/** @type {Event} */ event) => (until = inputOf(event).value)}
          />
        </label>
        <h3>Who covers for you?</h3>
        ${picker.view()}
        ${rolesHeld()}
        <p class="hint">Colleagues see this before they write to you. Only urgent messages will sound.</p>
        <div class="buttons end">
          <button class="button primary">${picker.users.length > 0 ? "Go off duty" : "Go off duty with no cover"}</button>
        </div>
      </form>
    `,
  });
}

/** Under the list, for as long as it lasts. */
export function ownAbsence() {
  if (!state.offDuty) return nothing;
  const { until, cover } = state.offDuty;
  const covering = cover && absenceOf(cover.user) ? "is off duty too, so nobody covers" : "covers";
  return html`<p class="duty off" role="status">
    ${icon("moon")}
    <span>Off duty until ${moment(until)}.${cover ? html` <bdi>${cover.name}</bdi> ${covering}.` : nothing}</span>
    <button class="button small" @click=${() => attempt(() => device.goOffDuty(0))}>I am back</button>
  </p>`;
}
