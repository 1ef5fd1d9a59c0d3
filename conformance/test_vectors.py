"""Runs the published vectors, as the last section of docs/protocol.md describes them."""

import json
import unittest
from pathlib import Path
from typing import Any, Callable

from verifier import levels, merkle, signatures
from verifier.chain import Chain, Fault
from verifier.encoding import Invalid, Malformed, parse
from verifier.entry import Entry
from verifier.identity import Authority, Revocation, describes, read_revocation_head
from verifier.posts import read_post
from verifier.receipts import Receipt, Trust
from verifier.state import State

Case = dict[str, Any]
unhex = bytes.fromhex


class VectorsTest(unittest.TestCase):
    def for_each(self, name: str, check: Callable[[Case, Authority], None]) -> None:
        file = json.loads((Path(__file__).parent / "vectors" / f"{name}.json").read_text())
        self.assertTrue(file["cases"])
        for case in file["cases"]:
            with self.subTest(case["name"]):
                check(case, Authority(unhex(file.get("authority_key", ""))))

    def judge(self, chain: Chain, case: Case) -> None:
        try:
            chain.extend(parse(unhex(case["entry"]), Entry.read), case.get("erased_before", 0))
        except Fault as fault:
            self.assertEqual(case["verdict"], str(fault))
            return
        self.assertEqual(case["verdict"], "VALID")
        self.assertEqual(case["hash"], chain.state.head.hash.hex())
        self.assertEqual(case["root"], merkle.root_of(chain.state.peaks).hex())
        self.assertEqual(case["state"], chain.state.encode().hex())

    def test_chains(self) -> None:
        def check(case: Case, authority: Authority) -> None:
            chain = Chain(authority, State(unhex(case["conversation"])))
            for entry in case["chain"]:
                chain.extend(parse(unhex(entry), Entry.read))
            self.judge(chain, case)

        self.for_each("chains", check)
        self.for_each("chains-version-1", check)

    def test_checkpoints(self) -> None:
        def check(case: Case, authority: Authority) -> None:
            state = State.from_snapshot(unhex(case["snapshot"]))
            self.assertEqual(case["checkpoint"], state.checkpoints[-1].hex())
            self.judge(Chain(authority, state), case)

        self.for_each("checkpoints", check)

    def test_malformed_entries(self) -> None:
        def check(case: Case, _: Authority) -> None:
            self.assertRaises(Malformed, parse, unhex(case["entry"]), Entry.read)

        self.for_each("malformed-entries", check)

    def test_later_forms(self) -> None:
        def check(case: Case, authority: Authority) -> None:
            with self.assertRaises(Malformed) as raised:
                parse(unhex(case["entry"]), Entry.read)
            self.assertEqual(case["too_new"], levels.is_too_new(raised.exception, authority, supported=2))

        self.for_each("later-forms", check)

    def test_posts(self) -> None:
        def check(case: Case, _: Authority) -> None:
            post = read_post(case["type"], unhex(case["post"]))
            self.assertEqual((case["shown"], case["incomplete"]), (post.shown, post.incomplete))

        self.for_each("posts", check)

    def test_signatures(self) -> None:
        def check(case: Case, _: Authority) -> None:
            fields = (unhex(case[name]) for name in ("key", "message", "signature"))
            self.assertEqual(case["valid"], signatures.is_valid(*fields))

        self.for_each("signatures", check)

    def test_receipts(self) -> None:
        def check(case: Case, authority: Authority) -> None:
            receipt = parse(unhex(case["receipt"]), Receipt.read)
            if case["valid"]:
                receipt.verify(Trust(authority))
            else:
                self.assertRaises(Invalid, receipt.verify, Trust(authority))

        self.for_each("receipts", check)

    def test_revocations(self) -> None:
        def check(case: Case, authority: Authority) -> None:
            head = parse(unhex(case["head"]), read_revocation_head)
            listed = [parse(unhex(item), Revocation.read) for item in case["revocations"]]
            self.assertEqual(case["valid"], head.is_from(authority) and describes(head, listed))

        self.for_each("revocations", check)
