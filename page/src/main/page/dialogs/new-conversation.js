import { device, needsConfirming } from "../api.js";
import { html } from "../lit.js";
import { goOnceCreated } from "../navigation.js";
import { redraw } from "../state.js";
import { inputOf, submitting } from "../parts.js";
import { finish, showDialog } from "./dialog.js";
import { PeoplePicker } from "./people-picker.js";

export function newConversation() {
  const picker = new PeoplePicker();
  let title = "";
  /** A title that the user has been told is in use. */
  let taken = "";
  /** @param {Event} event */
  const rename = (event) => {
    title = inputOf(event).value.trim();
    redraw();
  };
  const isTaken = () => title !== "" && title === taken;
  const create = () =>
    finish(async () => {
      try {
        await goOnceCreated(device.create(title, picker.users, isTaken()));
      } catch (error) {
        if (needsConfirming(error)) taken = title;
        throw error;
      }
    });
  showDialog({
    title: "New conversation",
    view() {
      const ward = picker.chosen.size > 1 || title !== "";
      return html`
        <form @submit=${submitting(create)}>
          ${picker.view()}
          <label class="field"
            >Name of the ward or group
            <input
              autocomplete="off"
              maxlength="100"
              placeholder="Optional with one person"
              ?required=${ward}
              @input=${rename}
          /></label>
          <div class="buttons end">
            <button class="button primary" ?disabled=${picker.chosen.size === 0}>
              ${isTaken() ? "Create another with this name" : ward ? "Create ward" : "Start chat"}
            </button>
          </div>
        </form>
      `;
    },
  });
}
