// Runs every test, and gives the test's JVM their failures, in order.

import { ready } from "#libraries";
import { run } from "#suite";

/** @param {string} question */
function ask(question) {
  const request = new XMLHttpRequest();
  request.open("POST", "/ask", false);
  request.send(question);
  return request.responseText;
}

await ready;
const failures = Array.from({ length: Number(ask("count")) }, (_, number) => run(number, ask));
await fetch("/failures", { method: "POST", body: JSON.stringify(failures) });
