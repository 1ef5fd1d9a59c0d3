// The only place that names the template library. Templates escape every value put into them, and
// the directives that could undo that are left out.
export { html, svg, nothing, render } from "/lib/lit-html.js";
export { guard } from "/lib/directives/guard.js";
export { keyed } from "/lib/directives/keyed.js";
export { live } from "/lib/directives/live.js";
export { ref } from "/lib/directives/ref.js";
export { repeat } from "/lib/directives/repeat.js";
