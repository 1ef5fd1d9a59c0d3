import { post } from "./api.js";
import { bringIntoSight, work } from "./dialogs/dialog.js";
import { html, nothing, ref } from "./lit.js";

/** Sets the passphrase of the device's folder. @type {Host["settings"]} */
export function passphraseSettings() {
  let changed = false;
  /** @param {SubmitEvent} event @param {OwnDevices | undefined} own */
  const setPassphrase = (event, own) => {
    event.preventDefault();
    const form = /** @type {HTMLFormElement} */ (event.target);
    const { current = "", next, again } = Object.fromEntries(new FormData(form));
    changed = false;
    return work(async () => {
      if (next !== again) throw new Error("The two passphrases are not the same.");
      await post("passphrase", { current, next });
      form.reset();
      changed = true;
      if (own) own.locked = true;
    });
  };
  return (own) => html`
    <h3>
      ${own?.locked ? "Change this device's passphrase" : "Lock this device with a passphrase"}
    </h3>
    <form @submit=${(/** @type {SubmitEvent} */ event) => setPassphrase(event, own)}>
      ${own?.locked ? secret("Current passphrase", "current") : nothing}
      ${secret("New passphrase", "next")} ${secret("New passphrase again", "again")}
      ${changed ? html`<p class="panel good" role="status" ${ref(bringIntoSight)}>Done. Chainmail will ask for it each time it starts.</p>` : nothing}
      <div class="buttons end"><button class="button primary">Set passphrase</button></div>
    </form>
  `;
}

/** @param {string} label @param {string} name */
const secret = (label, name) =>
  html`<label class="field"
    >${label} <input type="password" name=${name} required autocomplete="off"
  /></label>`;
