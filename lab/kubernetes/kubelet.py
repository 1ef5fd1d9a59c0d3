"""Stands in for the kubelet and the container engine: kubelet.py FOLDER IMAGE.tar

It runs each scheduled pod as its spec says, from the image's own files, entry point and
environment, and reports its readiness. It knows only what the chart uses. All pods share one
network, and have no limits on memory. See the script 'trial', beside this.
"""

import base64
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tarfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

Json = dict[str, Any]
WORK = Path(sys.argv[1])
ROOT = WORK / "rootfs"
TLS = ssl.create_default_context(cafile=WORK / "certs/apiserver.crt")
TOKEN = (WORK / "tokens.csv").read_text().split(",")[0]
pods: dict[str, Json] = {}


def api(path: str, method: str = "GET", body: Json | None = None) -> Json:
    """Empty if there is no such object."""
    kind = "merge-patch+json" if method == "PATCH" else "json"
    request = urllib.request.Request(
        f"https://127.0.0.1:17443/api/v1/{path}",
        json.dumps(body).encode() if body else None,
        {"Authorization": f"Bearer {TOKEN}", "Content-Type": f"application/{kind}"},
        method=method,
    )
    try:
        with urllib.request.urlopen(request, context=TLS) as answer:
            return dict(json.load(answer))
    except urllib.error.HTTPError as error:
        if error.code != 404:
            raise
        return {}


def unpack(image: str) -> Json:
    ROOT.mkdir()
    with tarfile.open(image) as archive:
        archive.extractall(WORK / "image")
    manifest = json.loads((WORK / "image/manifest.json").read_text())[0]
    for layer in manifest["Layers"]:
        file = WORK / "image" / layer
        subprocess.run(["tar", "--warning=no-unknown-keyword", "-xpf", file, "-C", ROOT], check=True)
    (ROOT / "etc/hosts").touch()
    return dict(json.loads((WORK / "image" / manifest["Config"]).read_text())["config"])


IMAGE = unpack(sys.argv[2])


class Pod:
    def __init__(self, pod: Json) -> None:
        self.uid: str = pod["metadata"]["uid"]
        self.name: str = pod["metadata"]["name"]
        self.space = f"namespaces/{pod['metadata']['namespace']}"
        self.spec: Json = pod["spec"]

    def is_stopping(self) -> bool:
        return self.uid not in pods or "deletionTimestamp" in pods[self.uid]["metadata"]

    def secret(self, name: str) -> dict[str, bytes]:
        data = api(f"{self.space}/secrets/{name}").get("data", {})
        return {key: base64.b64decode(value) for key, value in data.items()}

    def files(self, source: Json) -> dict[str, bytes]:
        if "projected" in source:
            parts = source["projected"]["sources"]
            return {name: data for part in parts for name, data in self.files(part).items()}
        if "configMap" in source:
            texts = api(f"{self.space}/configmaps/{source['configMap']['name']}")["data"]
            return {name: text.encode() for name, text in texts.items()}
        secret = source["secret"]
        data = self.secret(secret.get("secretName") or secret["name"])
        paths = {item["key"]: item["path"] for item in secret.get("items", [])}
        return {paths.get(key, key): data[key] for key in paths or data if key in data}

    def volume(self, name: str) -> Path:
        source = next(it for it in self.spec["volumes"] if it["name"] == name)
        folder = WORK / "pods" / self.uid / name
        if "persistentVolumeClaim" in source:
            claim = source["persistentVolumeClaim"]["claimName"]
            uid = api(f"{self.space}/persistentvolumeclaims/{claim}")["metadata"]["uid"]
            folder = WORK / "volumes" / uid
        folder.mkdir(parents=True, exist_ok=True)
        if "secret" in source or "projected" in source:
            for old in folder.iterdir():
                old.unlink()
            for path, data in self.files(source).items():
                (folder / path).write_bytes(data)
        os.chown(folder, 0, self.spec["securityContext"]["fsGroup"])
        folder.chmod(0o2775)
        return folder

    def start(self, container: Json) -> tuple["subprocess.Popen[bytes]", int]:
        """Gives the sandbox, and the process that is number 1 in it."""
        environment = dict(line.split("=", 1) for line in IMAGE["Env"])
        for source in container.get("envFrom", []):
            secret = self.secret(source["secretRef"]["name"])
            environment |= {key: value.decode() for key, value in secret.items()}
        environment |= {it["name"]: it["value"] for it in container.get("env", [])}
        reading, writing = os.pipe()
        line = ["bwrap", "--info-fd", str(writing), "--die-with-parent", "--unshare-pid"]
        line += ["--as-pid-1", "--ro-bind", str(ROOT), "/", "--proc", "/proc", "--dev", "/dev"]
        line += ["--ro-bind", "/etc/hosts", "/etc/hosts", "--chdir", "/"]
        for mount in container["volumeMounts"]:
            (ROOT / mount["mountPath"].lstrip("/")).mkdir(parents=True, exist_ok=True)
            how = "--ro-bind" if mount.get("readOnly") else "--bind"
            line += [how, str(self.volume(mount["name"])), mount["mountPath"]]
        user = self.spec["securityContext"]
        line += ["setpriv", f"--reuid={user['runAsUser']}", f"--regid={user['runAsGroup']}"]
        line += ["--clear-groups", "--no-new-privs", "--inh-caps=-all", "--bounding-set=-all"]
        line += container.get("command", IMAGE["Entrypoint"]) + container.get("args", [])
        with open(WORK / f"{self.name}.log", "ab") as log, open(reading) as info:
            sandbox = subprocess.Popen(
                line, env=environment, stdout=log, stderr=log, pass_fds=[writing]
            )
            os.close(writing)
            return sandbox, json.load(info)["child-pid"]

    def report(self, is_ready: bool) -> None:
        print(time.strftime("%T"), self.name, "ready" if is_ready else "not ready", flush=True)
        ready = {"type": "Ready", "status": str(is_ready)}
        status = {"status": {"phase": "Running", "conditions": [ready]}}
        api(f"{self.space}/pods/{self.name}/status", "PATCH", status)

    def run(self, container: Json) -> int:
        sandbox, first = self.start(container)
        probe = container.get("readinessProbe")
        is_ready, streak = False, 0
        while sandbox.poll() is None and not self.is_stopping():
            time.sleep(probe["periodSeconds"] if probe else 0.5)
            if probe:
                streak = streak + 1 if passes(container, probe) != is_ready else 0
                if streak >= probe["failureThreshold" if is_ready else "successThreshold"]:
                    is_ready, streak = not is_ready, 0
                    self.report(is_ready)
        if sandbox.poll() is None:
            os.kill(first, signal.SIGTERM)
            try:
                sandbox.wait(self.spec["terminationGracePeriodSeconds"])
            except subprocess.TimeoutExpired:
                os.kill(first, signal.SIGKILL)
        print(time.strftime("%T"), self.name, container["name"], "exit", sandbox.wait(), flush=True)
        if is_ready:
            self.report(False)
        return sandbox.wait()

    def live(self) -> None:
        for container in self.spec["initContainers"]:
            while not self.is_stopping() and self.run(container) != 0:
                time.sleep(5)
        while not self.is_stopping():
            self.run(self.spec["containers"][0])
            time.sleep(1)
        shutil.rmtree(WORK / "pods" / self.uid, ignore_errors=True)
        api(f"{self.space}/pods/{self.name}?gracePeriodSeconds=0", "DELETE")


def passes(container: Json, probe: Json) -> bool:
    ports = {it["name"]: it["containerPort"] for it in container["ports"]}
    address = f"http://127.0.0.1:{ports[probe['httpGet']['port']]}{probe['httpGet']['path']}"
    try:
        urllib.request.urlopen(address, timeout=probe["timeoutSeconds"]).close()
        return True
    except OSError:
        return False


while True:
    known = pods
    listed = api("pods")["items"]
    pods = {it["metadata"]["uid"]: it for it in listed if "nodeName" in it["spec"]}
    for uid in pods.keys() - known.keys():
        threading.Thread(target=Pod(pods[uid]).live, daemon=True).start()
    time.sleep(0.5)
