import { device } from "../api.js";
import { html, nothing, ref } from "../lit.js";
import { state } from "../state.js";
import { icon, personLine } from "../views/parts.js";
import { moment } from "../words.js";
import { askToConfirm, bringIntoSight, showDialog, work } from "./dialog.js";

export function thisDevice() {
  /** @type {OwnDevices | undefined} */
  let own;
  let changed = false;
  /** @param {SubmitEvent} event */
  const setPassphrase = (event) => {
    event.preventDefault();
    const form = /** @type {HTMLFormElement} */ (event.target);
    const { current = "", next, again } = Object.fromEntries(new FormData(form));
    changed = false;
    return work(async () => {
      if (next !== again) throw new Error("The two passphrases are not the same.");
      await device.setPassphrase(`${current}`, `${next}`);
      form.reset();
      changed = true;
      if (own) own.locked = true;
    });
  };
  showDialog({
    title: "You and your devices",
    view: () => html`
      <ul class="people">
        ${personLine(state.me)}
      </ul>
      <h3>Devices that can read your messages</h3>
      <ul class="people">
        ${own?.devices.map(deviceLine)}
      </ul>
      <p class="hint">
        ${own?.problem ?? "If one is lost, or you do not know it, revoke it and tell IT."}
      </p>
      <h3>
        ${own?.locked ? "Change this device's passphrase" : "Lock this device with a passphrase"}
      </h3>
      <form @submit=${setPassphrase}>
        ${own?.locked ? secret("Current passphrase", "current") : nothing}
        ${secret("New passphrase", "next")} ${secret("New passphrase again", "again")}
        ${changed ? html`<p class="panel good" role="status" ${ref(bringIntoSight)}>Done. Chainmail will ask for it each time it starts.</p>` : nothing}
        <div class="buttons end"><button class="button primary">Set passphrase</button></div>
      </form>
    `,
  });
  void work(async () => (own = await device.devices()));
}

/** @param {OwnDevice} own */
const describe = ({ label, fingerprint, enrolledAt, lastUsedAt }) => html`
  <span class="device">
    <bdi>${label}</bdi> <span class="code">${fingerprint}</span>
    <small
      >${enrolledAt > 0 ? `Added ${moment(enrolledAt)}.` : ""}
      ${lastUsedAt > 0 ? `Last used ${moment(lastUsedAt)}.` : ""}</small
    >
  </span>
`;

/** @param {OwnDevice} own */
const deviceLine = (own) => html`
  <li class="person-line">
    ${icon("key")}${describe(own)}
    ${own.current ? html`<span class="tag">This device</span>` : html`<button class="link" @click=${() => revoke(own)}>Revoke</button>`}
  </li>
`;

/** @param {OwnDevice} own */
const revoke = (own) =>
  askToConfirm({
    title: "Revoke this device?",
    view: () =>
      html`<p>${describe(own)}</p>
        <p>
          It will get no new messages, and will not be able to send any. This cannot be undone.
        </p>`,
    verb: "Revoke",
    action: () => device.revoke(own.id),
  });

/** @param {string} label @param {string} name */
const secret = (label, name) =>
  html`<label class="field"
    >${label} <input type="password" name=${name} required autocomplete="off"
  /></label>`;
