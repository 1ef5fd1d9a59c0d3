"""A cluster and its devices in a temporary folder, run through the launcher in $CM, on 100 ports from $PORT."""
import atexit, json, os, re, shutil, signal, subprocess, sys, tempfile, time, traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Thread

CM = os.path.abspath(os.environ.get("CM", "./chainmail"))
PORT = int(os.environ.get("PORT", "14000"))
CONTROL = os.environ.get("CONTROL") == "1"
W = Path(tempfile.mkdtemp()).resolve()
DIR = W / "cluster"
os.environ.update(CHAINMAIL_DIR=str(DIR), CHAINMAIL_ACCOUNT_KEY=str(W / "account-key"))
os.environ.setdefault("CHAINMAIL_SERVER_OPTS", "-Xmx1g")
NODES = ["n1", "n2", "n3"]
children, began = [], time.time()


def say(*words):
    print(f"[{time.time() - began:5.1f}]", *words, flush=True)


def cm(*args, must=True, stdin="", prefix=(), env={}, timeout=240):
    """Runs one command. With `must`, a failure is one of the set-up."""
    line = [*prefix, CM, *map(str, args)]
    done = subprocess.run(line, input=stdin, capture_output=True, text=True, timeout=timeout, env={**os.environ, **env})
    done.text = (done.stdout + done.stderr).strip()
    done.rows = [json.loads(l) for l in done.stdout.splitlines() if l.startswith("{")]
    if must and done.returncode:
        raise RuntimeError(f"{args} exited with {done.returncode}: {done.text}")
    return done


def dev(home, *args, **options):
    """A command on a device. One that must succeed gets time for a busy machine."""
    if options.get("must", True) and "--wait" not in args and args[0] in ("new", "send", "read", "add", "remove", "tag", "status", "records"):
        args += ("--wait", 90)
    return cm(*args, "--home", W / home, **options)


def each(action, items):
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(action, items))


def up(*options, users=("ada", "ben")):
    cm("up", "--detach", "--no-demo", "--port", PORT, *options)
    for user in users:
        dev(user, "enroll", user)


def pid(server):
    """Of a running server of this cluster, and never of anything else."""
    try:
        found = int((DIR / server / "pid").read_text().split()[0])
        return found if str(W).encode() in Path(f"/proc/{found}/cmdline").read_bytes() else None
    except (OSError, ValueError, IndexError):
        return None


def send_signal(number, *servers):
    for found in filter(None, map(pid, servers)):
        os.kill(found, number)


def kill(*servers):
    send_signal(signal.SIGKILL, *servers)
    until(lambda: not any(map(pid, servers)), 20)
    time.sleep(0.5)


def spawn(*args, **options):
    quiet = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    children.append(subprocess.Popen([*map(str, args)], **{**quiet, **options}))
    return children[-1]


def start(*servers):
    """Returns once they run, whether or not they serve."""
    for server in servers:
        spawn(CM, "cluster", "start", server)
    assert until(lambda: all(map(pid, servers)), 120), f"{servers} did not start"


def until(condition, seconds):
    end = time.time() + seconds
    while not (met := condition()) and time.time() < end:
        time.sleep(0.3)
    return met


def status():
    return cm("cluster", "status", "--json").rows[0]


def settled(seconds=180):
    return until(lambda: cm("cluster", "status", "--settled", 3, must=False).returncode == 0, seconds)


def backup(*nodes, tag="backup"):
    each(lambda node: cm("cluster", "backup", node, W / f"{tag}-{node}"), nodes)


def restore(*nodes, tag="backup"):
    """Each node loses its disk, and is given its backup if it has one. It is not started."""
    kill(*nodes)
    for node in nodes:
        shutil.rmtree(DIR / node / "data")
        if (W / f"{tag}-{node}").exists():
            shutil.copytree(W / f"{tag}-{node}", DIR / node / "data")


def lose_and_resume(*others, resume=True):
    """n1 to n3 lose their disks and get their backups, and any other servers start empty."""
    servers = ["n1", "n2", "n3", *others]
    restore(*servers)
    start(*servers)
    assert settled()
    if resume:
        say("resume:", cm("cluster", "resume", "--wait", 120).stderr.strip())


def bodies(home, conversation, *options):
    return [row["body"] for row in dev(home, "read", conversation, "--json", *options, must=False).rows
            if row.get("kind") == "message"]


def new_ward(by, members, title="Ward 7"):
    return dev(by, "new", title, "--with", members).stdout.split()[0]


def read(by, ward):
    return dev(by, "read", ward, "--json", must=False).rows


def online(user):
    """Keeps a device running, so that it hands out keys."""
    return spawn(CM, "pipe", "--home", W / user, stdin=subprocess.PIPE)


def verdict(right, expected, got, at_times=False):
    """Ends the script. `at_times` is for a bug that does not show in every run."""
    print(f"{'OK' if right else 'BUG'}: expected {expected}; got {got}", flush=True)
    sys.exit(1 if not right else 3 if at_times else 0)


@atexit.register
def clean_up():
    for child in children:
        child.kill()
    kill(*[folder.name for folder in DIR.glob("*/")])
    if os.environ.get("KEEP"):
        print("kept", W, file=sys.stderr)
    else:
        shutil.rmtree(W, ignore_errors=True)


def failed(*error):
    traceback.print_exception(*error)
    clean_up()
    print("SET-UP FAILED:", error[1], flush=True)
    os._exit(2)


sys.excepthook = failed
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


class Pipe:
    """A running device."""

    def __init__(self, home):
        self.process = subprocess.Popen([CM, "pipe", "--home", W / home], text=True, stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.events = []
        children.append(self.process)
        Thread(target=lambda: [self.events.append(json.loads(l)) for l in self.process.stdout], daemon=True).start()

    def ask(self, **request):
        print(json.dumps(request), file=self.process.stdin, flush=True)

    def send(self, conversation, text, wait=20, **more):
        self.ask(op="send", conversation=conversation, text=text, ref=text, **more)
        return self.outcome(text, wait)

    def outcome(self, ref, wait):
        return until(lambda: next((event for event in self.events if event.get("ref") == ref), None), wait)

    def stop(self):
        self.process.kill()
        self.process.wait()
