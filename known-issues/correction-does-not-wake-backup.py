"""A call to a role goes unanswered, and its backup is woken. The caller corrects it. That must call the backup too, as it does the holder.
CONTROL=1: the role has no holder, so that both are called at first."""
from harness import *
import http.server

PATIENCE = 40
up(users=("ada", "ben", "cleo"))
woken, origin = [], f"http://127.0.0.1:{PORT + 15}"

class Push(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        woken.append(self.path[1:]), say("woken:", self.path[1:])
        self.send_response(201), self.send_header("Content-Length", "0"), self.end_headers()
    def log_message(self, *_): pass

Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 15), Push).serve_forever, daemon=True).start()
cm("cluster", "stop", "authority")
with open(DIR / "authority/authority.toml", "a") as settings:
    settings.write(f'\n[push]\nservices = ["{origin}"]\n')
cm("cluster", "start", "authority")
def subscribe(user):
    (source := W / f"{user}.java").write_text(f"""import org.chainmail.client.*;
        void main() throws Exception {{ try (Device d = Device.open(Path.of("{W / user}"))) {{ d.wakeThrough("{origin}/{user}").join(); }} System.exit(0); }}""")
    assert spawn(os.readlink(f"/proc/{pid('w1')}/exe"), "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
                 "-cp", os.pathsep.join(f"{os.path.dirname(CM)}/{lib}/*" for lib in ("lib", "dist/lib")), source).wait(120) == 0
each(subscribe, ("ben", "cleo"))
cm("authority", "role", "Cardio", "--people", "ben,cleo", "--patience", PATIENCE)
if not CONTROL:
    dev("ben", "oncall", "Cardio", "--take", "--backup", "cleo")
ada = Pipe("ada")
ada.ask(op="send", role="Cardio", text="Bed 1: chest pain", urgent=True, ref="call")
call = ada.outcome("call", 60)
assert until(lambda: "cleo" in woken, PATIENCE + 20)
def state():
    ada.events.clear(), ada.ask(op="follow", conversation=call["conversation"], ref="f"), time.sleep(2)
    return [(e["text"], e.get("escalated"), e.get("outstanding")) for e in ada.events if e["event"] == "message"]
assert CONTROL or until(lambda: any(escalated for _, escalated, _ in state()), 30)
time.sleep(5)  # Wakings of one phone are merged for 2 s.
woken.clear()
say("correcting:", ada.send(call["conversation"], "Bed 7: chest pain", correct=call["index"]))
assert until(lambda: "ben" in woken, 20)
until(lambda: "cleo" in woken, 20)
say(state())
verdict("cleo" in woken, "the correction wakes ben and cleo", f"within 20 s: {woken}")
