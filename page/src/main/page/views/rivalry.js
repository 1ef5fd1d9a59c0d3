// What members can do about a ward that two admins have continued at once.

/** @import { OpenConversation } from "../open-conversation.js" */
import { askToConfirm } from "../dialogs/dialog.js";
import { html, nothing } from "../lit.js";
import { go } from "../navigation.js";

/** @param {OpenConversation} open */
const retire = (open) =>
  askToConfirm({
    title: "Retire this conversation?",
    view: () => html`
      <p>
        Its members will keep the messages so far, and go on in the other. Anyone who is only in
        this one must be added there.
      </p>
    `,
    verb: "Retire",
    action: () => open.api.retire(),
  });

/** @param {OpenConversation} open @param {string[]} rivals */
export function rivalry(open, [other]) {
  if (!other) return nothing;
  return html`<p class="before-writing">
    <button class="link" @click=${() => go(other)}>Go to the other</button>
    ${open.membership?.admin ? html`<button class="link" @click=${() => retire(open)}>Retire this one</button>` : nothing}
  </p>`;
}
