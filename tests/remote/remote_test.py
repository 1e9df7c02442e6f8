#!/usr/bin/python3
"""The remote API, with two hosts that each have a server. Usage: remote_test.py BUILD [TEST...]"""
import json
import os
import queue
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE

SOURCE = Path(__file__).resolve().parents[2]
BUILD = Path(sys.argv.pop(1)).resolve()
GRACETREE = BUILD / "gracetree"
os.environ.update(PYTHONPATH=str(SOURCE / "python"), PYTHONDONTWRITEBYTECODE="1")
sys.dont_write_bytecode = True
sys.path.insert(0, os.environ["PYTHONPATH"])
import gracetree  # noqa: E402
from gracetree.link import Link, message  # noqa: E402


def run(*words, text=None):
    """The output, or the exit code and the error."""
    done = subprocess.run([GRACETREE, *words], input=text, capture_output=True, text=True, timeout=200)
    return done.stdout if done.returncode == 0 else f"exit {done.returncode}: {done.stdout}{done.stderr}"


def switch(link, **step):
    """Calls Switch as a client in another language would, and returns the receipt."""
    requests = queue.SimpleQueue()
    requests.put(message("SwitchRequest", **step))
    for reply in link.call("Switch", iter(requests.get, None)):
        requests.put(None if reply.HasField("loaded") else message("SwitchRequest", answer=reply.question))
    return reply.loaded.receipt


class Fleet(unittest.TestCase):
    def setUp(self):
        os.chdir(self.enterContext(tempfile.TemporaryDirectory()))
        os.environ["GRACETREE_CLUSTER"] = os.path.abspath("cluster.toml")
        self.addCleanup(run, "down", "--erase")
        self.assertRegex(run("up", "--hosts", "2", "--heap", "1GiB"), "^2 hosts")
        run("tables", "create", "ddos")
        run("certificates", "client", "detector", "--write", "ddos", "--out", "detector")
        run("certificates", "client", "boss", "--admin", "--out", "boss")
        self.servers = [self.start(GRACETREE, "serve", "--listen", "127.0.0.1:0", "--host", host)
                        for host in ("host0", "host1")]
        self.addresses = ",".join(server.stdout.readline().split()[2].rstrip(",") for server in self.servers)

    def start(self, *words, stderr=None):
        process = self.enterContext(subprocess.Popen(words, stdin=PIPE, stdout=PIPE, stderr=stderr, text=True, bufsize=1))
        self.addCleanup(process.kill)
        return process

    def as_client(self, name):
        return "--server", self.addresses, "--credentials", name

    def remote(self, *words, client="detector", text=None):
        return run("rules", *words, "--table", "ddos", *self.as_client(client), text=text)

    def connect(self, client="detector", table="ddos"):
        return self.enterContext(gracetree.Client(self.addresses, client, table, timeout=60))

    def await_that(self, condition):
        deadline = time.monotonic() + 60
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.05)


class Commands(Fleet):
    def test_they_do_what_local_ones_do(self):
        Path("rules").write_text(run("rules", "generate", "--count", "20000"))
        Path("trace").write_text(run("rules", "generate", "--count", "20000", "--trace"))
        self.assertRegex(self.remote("load", "rules", "--wait", "--step", "2"), "^loaded 20000 rules: in force")
        wide = "dst 2001:db8::/48 proto udp sport 53,123 length 400-1500 dscp 0 interface 0 counter comment 'é'"
        self.assertRegex(self.remote("insert", "1", wide, "--wait-healthy", "--emergency"), "on the healthy hosts")
        packet = "dst 2001:db8::1 proto udp sport 53 length 400 dscp 0 interface 0"
        self.assertEqual(self.remote("lookup", packet), "1\n")
        for words in (["list"], ["revision"], ["lookup", "trace"], ["lookup", "-v", packet], ["counters", "--json"],
                      ["load", "rules", "--dry-run"], ["load", "rules", "--if-revision", "0"], ["delete", "3"],
                      ["insert", "1", wide], ["watch", "--from-revision", "9"]):
            self.assertEqual(self.remote(*words), run("rules", *words, "--table", "ddos"), words)
        edits = "delete 1\nnonsense 1\nbegin\ndelete 2\ndelete 1\ncommit\ndelete 2\n"
        self.assertRegex(self.remote("apply", "-", "--wait", text=edits),
                         "^exit 1: ok 3\nrefused .*\nrefused edit 2: there is no such rule\nok 4\n$")
        self.assertRegex(self.remote("rollback", "--allow-empty"), "^rolled back the last load, discarding 3 later edits")

        boss = self.as_client("boss")
        self.assertRegex(run("tables", "create", "more", *boss), "^created")
        self.assertRegex(run("tables", "delete", "ddos", *boss), "^deleted")
        self.assertEqual(run("tables", "list", "--json", *boss), run("tables", "list", "--json"))
        self.assertRegex(self.remote("list"), "^exit 2: .*there is no table")
        self.assertEqual(run("settings", "set", "reclaim", "host", *boss), "reclaim = host\n")
        self.assertEqual(run("settings", "get", *boss), run("settings", "get"))
        self.assertRegex(run("host", "add", "new", "--address", "127.0.0.1", "--out", "new", *boss), "^added new")
        self.start(GRACETREE, "agent", "--cluster", "new/cluster.toml", "--name", "new")
        self.assertEqual(run("rules", "revision", "--table", "more", "--host", "new", "--timeout", "60"), "0\n")
        run("down", "--erase")

    def test_a_capture_with_cut_ipv6_headers_is_read_as_locally(self):
        packet = ipv6_packet(17, bytes(8))
        Path("cut.pcap").write_bytes(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 30, 101) +
                                     struct.pack("<IIII", 0, 0, 30, len(packet)) + packet[:30])
        for rule, answer in (("dst 10.0.0.0/8", "^0\n$"), ("dst 2001:db8::/32", "^exit 2")):
            self.remote("load", "-", "--wait", text=rule + "\n")
            self.assertRegex(run("rules", "lookup", "cut.pcap", "--table", "ddos"), answer)
            self.assertRegex(self.remote("lookup", "cut.pcap"), answer)

    def test_an_edit_can_ask_that_its_rule_is_unchanged(self):
        local = lambda *words, **more: run("rules", *words, "--table", "ddos", **more)
        for rules in local, self.remote:
            rules("load", "-", text="1 dport 1\n2 dport 2\n")
            seen = rules("revision").strip()
            self.assertRegex(rules("replace", "1", "--action", "5", "--if-unchanged-since", seen), "^replaced")
            self.assertRegex(rules("delete", "1", "--if-unchanged-since", seen), "^exit 1: .*the rule has changed since")
            self.assertRegex(rules("insert", "3", "any", "--if-unchanged-since", "99"), "^exit 1: .*is at revision")
            self.assertRegex(rules("delete", "2", "if-unchanged-since", seen, "--if-unchanged-since", seen), "^exit 2: .*twice")
            edits = f"begin\ndelete 2\ndelete 1\ncommit\ndelete 2\ndelete 1 if-unchanged-since {int(seen) + 1}\n"
            self.assertRegex(rules("apply", "-", "--if-unchanged-since", seen, text=edits),
                             r"^exit 1: refused edit 2: the rule has changed.*\nok \d+\nok \d+\n$")
        client = self.connect()
        self.assertEqual(next(client.watch(2)).edits, ["delete 2"])
        self.assertEqual(client.change('insert 1 any comment "#" # again\n', if_unchanged_since=7).rejection, "changed")
        self.assertTrue(client.change('insert 1 any comment "#" # again\n', if_unchanged_since=8))

    def test_a_policy_is_staged_widened_and_ended(self):
        answers = lambda: [run("rules", "lookup", "dst 10.0.0.1", "--table", "ddos", "--host", host) for host in ("host0", "host1")]
        self.assertRegex(run("host", "label", "host1", "a=b", *self.as_client("detector")), "^exit 2: .*is not an administrator")
        self.assertRegex(run("host", "label", "host1", "ring=canary", *self.as_client("boss")), "^labelled host1")
        self.assertIn("ring=canary", run("host", "list", *self.as_client("boss")))
        Path("rules").write_text("".join(f"{number} dst 10.0.0.1 comment {'c' * 200}\n" for number in range(20, 9000)))
        self.assertRegex(self.remote("load", "rules", "--stage", "ring=canry"), "^exit 2: .*no host has ring=canry")
        self.assertRegex(self.remote("load", "rules", "--stage", "ring=canary", "--wait"), "^staged 8980 rules")
        self.assertEqual(answers(), ["0\n", "20\n"])
        for words in (["rollout", "status"], ["rollout", "status", "--json"], ["delete", "20"], ["list", "--side", "staged"],
                      ["history"], ["rollout", "promote", "--if-revision", "0"]):
            self.assertEqual(self.remote(*words), run("rules", *words, "--table", "ddos"), words)
        self.assertRegex(self.remote("rollout", "abort", "--wait"), "^aborted the rollout: in force")
        self.assertEqual(answers(), ["0\n", "0\n"])

        client = self.connect("boss")
        self.assertFalse(client.rollout_status())
        self.assertTrue(client.label_host("host0", "ring=early", "rack=7"))
        self.assertEqual(client.hosts()[0].labels, {"ring": "early", "rack": "7"})
        self.assertTrue(client.wait(client.load("30 dst 10.0.0.1 counter", stage="ring=early").position))
        status = client.rollout_status()
        self.assertEqual((status.staged, status.stable.hosts), (gracetree.RolloutSide(1, ["host0"], [gracetree.Count(30, 0, 0)]), ["host1"]))
        refused = client.change("delete 30")
        self.assertEqual((refused.rejection, refused.side), ("absent", "stable"))
        self.assertEqual([len(client.list_rules(side=side).rules) for side in ("stable", "staged")], [0, 1])
        self.assertEqual(client.widen_rollout("rack=8").rejection, "no_host")
        self.assertTrue(client.wait(client.widen_rollout("all").position))
        self.assertEqual((answers(), client.tables()[1].staged_on), (["30\n", "30\n"], ["all"]))
        self.assertTrue(client.promote_rollout())
        self.assertEqual(client.abort_rollout().rejection, "no_rollout")
        self.assertEqual([change.rollout for change in client.history()][-3:], ["staged on ring=early", "widened to all", "promoted"])

    def test_a_client_finds_the_server_that_holds_a_placed_table(self):
        way = self.as_client("boss")
        self.assertRegex(run("tables", "create", "edge", "--on", "name=host9", *way), "^exit 2: .*no host has name=host9")
        self.assertRegex(run("tables", "create", "edge", "--on", "name=host1", *way), "^created")
        boss = self.connect("boss", "edge")
        for number, holder in enumerate(("host1", "host0", "host1"), 1):
            self.assertTrue(boss.place_table("edge", f"name={holder}"))
            self.assertRegex(run("rules", "insert", str(number), "any", "--table", "edge", "--wait", *way), "^inserted")
            self.assertEqual(len(boss.list_rules().rules), number)
            self.assertTrue(boss.change(f"replace {number} action 7") or boss.change(f"replace {number} action 7"))
            self.assertIn(f"edge            {number} rules at revision {2 * number}, placed on name={holder}\n", run("tables", "list", *way))
        self.assertEqual([table.placed_on for table in boss.tables()], [[], [], ["name=host1"]])
        self.assertTrue(boss.delete_table("edge"))
        self.assertTrue(boss.create_table("edge2", on="all"))
        self.assertTrue(boss.delete_table("edge2"))

    def test_a_table_keeps_to_its_quota(self):
        for way in (), self.as_client("boss"):
            tables = lambda *words: run("tables", *words, *way)
            rules = lambda *words, **more: run("rules", *words, "--table", "team", *way, **more)
            self.assertRegex(tables("create", "team", "--quota", "1kB"), "^created")
            policy = [f"dst 10.0.0.{host}\n" for host in range(7)]
            self.assertRegex(rules("load", "-", text="".join(policy)), "^exit 2: .*a size of 1120 bytes, and the table's quota is 1000")
            self.assertRegex(rules("load", "-", text="".join(policy[:6])), "^loaded 6 rules")
            self.assertRegex(rules("insert", "9", "dst 10.0.0.9", "--emergency"), "^exit 2: .*would pass its quota of 1 kB")
            self.assertIn("team            6 rules at revision 1, 960 bytes of a quota of 1 kB\n", tables("list"))
            self.assertRegex(run("metrics", "--host", "host0"), r'(?s)table_quota_bytes{table="team"} 1000\n.*table_size_bytes{table="team"} \d')
            self.assertRegex(tables("set", "team", "--quota", "959"), "^exit 2: .*larger than that quota, at 960 bytes")
            for wrong in ("team", "--quota", "much"), ("team", "--quota", "-1"), ("team",), ("absent", "--quota", "1"):
                self.assertRegex(tables("set", *wrong), "^exit 2", wrong)
            self.assertRegex(tables("set", "team", "--quota", "none"), "^set table team")
            self.assertRegex(rules("insert", "9", "dst 10.0.0.9"), "^inserted")
            listed = json.loads(tables("list", "--json"))["tables"][-1]
            self.assertEqual((listed["size_bytes"], listed["quota_bytes"]), (1120, None))
            tables("delete", "team")
        boss = self.connect("boss", "team")
        self.assertTrue(boss.create_table("team", quota_bytes=0))
        self.assertEqual([table.quota_bytes for table in boss.tables()], [None, None, 0])
        self.assertEqual(boss.change("insert 1 any").rejection, "over_quota")
        self.assertTrue(boss.set_table("team", quota_bytes=None))
        self.assertTrue(boss.change("insert 1 any"))

    def test_a_diff_gives_the_edits_that_make_the_table_equal_to_a_file(self):
        local = lambda *words, **more: run("rules", *words, "--table", "ddos", **more)
        client = self.connect()
        for seed, rules in enumerate((local, self.remote), 1):
            policy = run("rules", "generate", "--count", "30000", "--seed", str(seed), "--actions")
            edits = rules("diff", "-", text=policy).removeprefix("exit 1: ")
            difference = client.diff(policy)
            self.assertEqual(edits.splitlines(), difference.edits)
            self.assertEqual(json.loads(rules("diff", "-", "--json", text=policy).removeprefix("exit 1: ")), vars(difference))
            self.assertEqual(len(difference.edits), 30000)
            self.assertRegex(rules("apply", "-", text=f"begin\n{edits}commit\n"), "^ok")
            self.assertEqual(rules("diff", "-", text=policy), "")
            self.assertRegex(rules("diff", "-", text="any\nnonsense\n"), "^exit 2: .*:2: ")

            words = rules("list", "--words")
            self.assertEqual(words.splitlines()[1], f"# revision {seed}")
            self.assertNotIn("@", words)
            self.assertEqual(rules("diff", "-", text=words), "")
            self.assertEqual(json.loads(rules("list", "--words", "--json")), vars(client.list_rules(words=True)))
        self.assertEqual(run("rules", "diff", "-", *self.as_client("detector"), text=""), "", "reading is enough")

    def test_text_that_is_not_utf8_is_a_mistake(self):
        self.assertRegex(self.remote("insert", "1", "any", "--author", b"\xe9"), "^exit 2: .*an author is")
        self.assertRegex(run("tables", "create", b"\xe9", *self.as_client("boss")), "^exit 2: .*a table's name")


class Rights(Fleet):
    def test_a_client_changes_only_its_tables_until_it_is_revoked(self):
        detector = self.as_client("detector")
        Path("rules").write_text("any\n")
        for words in ("rules insert 1 any", "rules load rules", "rules rollback"):
            self.assertRegex(run(*words.split(), *detector), '^exit 2: .*detector may not change the table "main"', words)
        for words in ("tables create a", "tables create a --quota 1MB", "tables set ddos --quota none", "tables delete ddos",
                      "settings set reclaim host",
                      "host add a --address 127.0.0.1 --out a"):
            self.assertRegex(run(*words.split(), *detector), "^exit 2: .*client detector is not an administrator", words)
        self.assertRegex(self.connect(table="main").create_table("a").reason, "is not an administrator")
        client = self.connect()
        self.assertRegex(client.delete_table("ddos").reason, "is not an administrator")
        self.assertEqual(run("rules", "revision", *detector), "0\n")

        shutil.copytree("detector", "member")
        for kind in ("crt", "key"):
            shutil.copy(next(Path().rglob(f"host0.{kind}")), f"member/client.{kind}")
        self.assertRegex(self.remote("list", client="member"), "^exit 2: .*not a client's")

        watcher = client.watch()
        self.assertTrue(client.change("insert 1 any"))
        self.assertRegex(run("certificates", "revoke", "detector"), "^revoked")
        self.assertRaisesRegex(gracetree.Error, "revoked", list, watcher)
        for self.addresses in self.addresses.split(","):
            self.await_that(lambda: "revoked" in self.remote("revision"))
            self.assertRegex(self.remote("delete", "1"), "^exit 2: .*revoked")
        run("certificates", "client", "detector", "--write", "ddos", "--out", "detector")
        self.assertRegex(self.remote("delete", "1"), "^deleted")

    def test_a_revocation_needs_no_disk_on_the_servers_host(self):
        self.addresses = self.addresses.split(",")[0]
        Path("state/host0/revoked").symlink_to("nowhere/at/all")
        self.assertRegex(run("certificates", "revoke", "detector", "--host", "host1"), "^revoked")
        self.await_that(lambda: "cannot keep its revocations" in run("status", "--host", "host0"))
        self.assertRegex(self.remote("insert", "1", "any"), "^exit 2: .*revoked")

    def test_a_wait_ends_with_its_client_or_its_server(self):
        pool = ThreadPoolExecutor()
        self.addCleanup(pool.shutdown, wait=False)
        waits = {}
        for name in ("detector", "boss"):
            client = self.enterContext(gracetree.Client(self.addresses, name, timeout=3600))
            client.tables()
            waits[name] = pool.submit(client.wait, 1 << 62)
        self.assertRegex(run("certificates", "revoke", "detector"), "^revoked")
        self.assertRaisesRegex(gracetree.Error, "revoked", waits["detector"].result, 60)
        self.assertFalse(waits["boss"].done())
        self.servers[0].terminate()
        self.assertEqual(self.servers[0].wait(60), 0)


class Failover(Fleet):
    def link(self, client):
        link = Link(self.addresses.split(","), Path(client), "ddos", "", 60)
        self.addCleanup(link.close)
        return link

    def test_clients_reach_a_server_that_starts_after_them(self):
        self.addresses = self.addresses.split(",")[0]
        self.servers[0].kill()
        self.servers[0].wait()
        with ThreadPoolExecutor() as pool:
            command = pool.submit(self.remote, "insert", "1", "any", "--timeout", "60")
            change = pool.submit(self.connect().change, "insert 2 any")
            time.sleep(1)
            self.start(GRACETREE, "serve", "--listen", self.addresses, "--host", "host0")
        self.assertRegex(command.result(), "^inserted")
        self.assertTrue(change.result())

    def test_a_change_in_a_paused_server_cannot_follow_a_later_one(self):
        writer = self.start(GRACETREE, "rules", "apply", "-", "--table", "ddos", "--timeout", "60",
                            *self.as_client("detector"))
        watcher = self.start(GRACETREE, "rules", "watch", "--from-revision", "0", "--json", "--table", "ddos",
                             *self.as_client("detector"))

        def send(edit):
            writer.stdin.write(edit + "\n")
            return writer.stdout.readline()
        self.assertEqual(send("insert 1 any action 1"), "ok 1\n")
        seen = [watcher.stdout.readline()]
        self.servers[0].send_signal(signal.SIGSTOP)
        os.waitpid(self.servers[0].pid, os.WUNTRACED)
        self.assertEqual(send("replace 1 action 2"), "unknown\n")
        self.assertEqual(send("replace 1 action 3"), "ok 2\n")
        seen.append(watcher.stdout.readline())
        self.servers[0].send_signal(signal.SIGCONT)
        self.servers[1].kill()
        self.assertRegex(self.remote("insert", "2", "any"), "revision 3")
        seen.append(watcher.stdout.readline())
        self.assertEqual([json.loads(line)["edits"] for line in seen],
                         [["insert 1 any action 1"], ["replace 1 action 3"], ["insert 2 any"]])

        self.servers[0].terminate()
        self.assertEqual(self.servers[0].wait(), 0)
        self.assertRegex(self.remote("delete", "1", "--timeout", "0.2"), "^exit 1: .*cannot delete rule 1: no server")
        self.assertEqual(run("rules", "revision", "--table", "ddos"), "3\n")

    def test_only_an_administrator_moves_the_root(self):
        boss = self.connect("boss")
        first = boss.hand_over()
        self.assertNotEqual(boss.hand_over(), first)
        self.assertEqual(run("coordinators", "hand-over", first, *self.as_client("boss")), f"{first} is the root\n")
        self.assertRegex(run("coordinators", "hand-over", "host0", *self.as_client("boss")), "^exit 2: .*not a coordinator")
        self.assertRegex(run("coordinators", "hand-over", *self.as_client("detector")), "^exit ")
        self.assertEqual(json.loads(run("status", "--json"))["cluster"]["root"]["name"], first)

    def test_only_an_administrator_adds_and_removes_a_coordinator(self):
        boss = self.connect("boss")
        voters = [each.name for each in boss.coordinators()]
        with self.assertRaises(gracetree.Error):
            self.connect("detector").add_coordinator("extra", "127.0.0.1")
        self.assertIn('name = "extra"', boss.add_coordinator("extra", "127.0.0.1")["cluster.toml"])
        self.assertRegex(run("coordinators", "add", "extra", "--address", "127.0.0.1", "--out", "extra", *self.as_client("boss")),
                         "^added extra")
        self.assertRegex(run("coordinators", "list", *self.as_client("detector")), r"\nextra +silent +no ")
        self.assertRegex(run("coordinators", "remove", "extra", *self.as_client("detector")), "^exit ")
        self.assertRegex(run("coordinators", "remove", voters[0], *self.as_client("boss")), "^exit 1: .*could not spare one")
        boss.remove_coordinators("extra")
        self.assertEqual(run("coordinators", "remove", "extra", *self.as_client("boss")), "removed extra\n")
        self.assertEqual([each.name for each in boss.coordinators()], voters)

    def test_a_delayed_setting_cannot_follow_a_later_one(self):
        link = self.link("boss")
        for later in ("9", "9"):  # The second changes no value.
            version = link.call("GetSettings", message("Scope", **link.scope)).version
            delayed = message("SettingRequest", scope=link.scope, key="fanout", value="5", version=version)
            self.assertEqual(run("settings", "set", "fanout", later, *self.as_client("boss")), "fanout = 9\n")
            self.assertRaisesRegex(Exception, "another version", link.call, "SetSetting", delayed)
            self.assertEqual(link.call("GetSettings", message("Scope", **link.scope)).values["fanout"], "9")

    def test_a_delayed_setting_cannot_follow_a_local_one_that_changes_no_value(self):
        link = self.link("boss")
        version = link.call("GetSettings", message("Scope", **link.scope)).version
        self.assertEqual(run("settings", "set", "reclaim", "cluster"), "reclaim = cluster\n")
        delayed = message("SettingRequest", scope=link.scope, key="reclaim", value="host", version=version)
        self.assertRaisesRegex(Exception, "another version", link.call, "SetSetting", delayed)

    def test_an_ended_session_changes_nothing_through_any_server(self):
        link = self.link("boss")
        old = {**link.scope, "session": link.call("Begin", message("Scope", **link.scope)).id}
        load = {"options": {"scope": old}, "text": b"any\n", "last": True}
        self.assertEqual(switch(link, piece=load).revision, 1)
        link.move()
        link.call("Begin", message("Scope", **old))
        link.move()
        changes = message("Changes", scope=old, changes=[{"edits": ["delete 1"]}])
        for receipt in (next(link.call("Apply", iter([changes]))).receipts[0], switch(link, piece=load),
                        switch(link, roll_back={"scope": old, "allow_empty": True}), switch(link, delete_table=old)):
            self.assertEqual(receipt.rejection, receipt.SESSION_ENDED)
        cut_short = message("SwitchRequest", piece={"options": {"scope": link.scope}, "text": b"any\n"})
        self.assertRaisesRegex(Exception, "before its last piece", list, link.call("Switch", iter([cut_short])))
        self.assertEqual(self.remote("revision"), "1\n")

    def test_a_client_cannot_end_anothers_session(self):
        boss, detector = self.link("boss"), self.link("detector")
        scope = {**boss.scope, "session": boss.call("Begin", message("Scope", **boss.scope)).id}
        for author in ("", "boss"):
            detector.call("Begin", message("Scope", **{**scope, "author": author}))
        changes = message("Changes", scope={**scope, "table": "main"}, changes=[{"edits": ["insert 1 any"]}])
        self.assertEqual(next(boss.call("Apply", iter([changes]))).receipts[0].reason, "")


def ipv6_packet(next_header, payload):
    addresses = b"".join(socket.inet_pton(socket.AF_INET6, each) for each in ("2001:db8:53::1", "2001:db8::7"))
    return struct.pack("!IHBB", 6 << 28, len(payload), next_header, 64) + addresses + payload


class Python(Fleet):
    def forward(self, packets):
        domain = tomllib.loads(Path("cluster.toml").read_text())["host"][1]["domain"]
        text = "".join(packet.hex() + "\n" for packet in packets)
        return subprocess.check_output([BUILD / "remote_test_forwarder", domain], input=text, text=True).split()

    def test_a_detector_stops_an_attack_while_the_policy_is_reloaded(self):
        first = ipv6_packet(44, struct.pack("!BBHIHHHH", 17, 0, 1, 7, 53, 4000, 2008, 0) + bytes(1200))
        later = ipv6_packet(44, struct.pack("!BBHI", 17, 0, 1208, 7) + bytes(800))
        traffic = [first, later, ipv6_packet(6, struct.pack("!HH", 4000, 443) + bytes(16))] * 100
        detector, policy = self.connect(), self.connect("boss", "main")
        events = detector.watch()
        self.assertTrue(policy.load("any action 1"))
        self.assertTrue(detector.change("insert 10 dst 2001:db8::7 proto udp sport 53 expires-in 10m counter",
                                        "insert 11 dst 2001:db8::7 proto udp fragment later expires-in 10m counter"))
        self.assertTrue(policy.wait(policy.load(["any action 2"], if_revision=1).position))
        self.assertEqual(self.forward(traffic), ["0", "0", "2"] * 100)
        self.assertEqual(detector.counters(), gracetree.Counters(
            [gracetree.Count(10, 100, 100 * len(first)), gracetree.Count(11, 100, 100 * len(later))], []))
        self.assertEqual(detector.look_up("dst 2001:db8::7 proto udp fragment later", "dst ::1"), [11, 0])

        receipts = detector.apply([["replace 10 expires-in 1s", "replace 11 expires-in 1s"], "delete 9", "delete"])
        self.assertEqual([each.rejection for each in receipts], ["not_judged", "absent", "malformed"])
        self.assertEqual([(event.kind, event.author.split("@")[0]) for _, event in zip(range(3), events)],
                         [("edits", "detector"), ("edits", "detector"), ("expiry", "expiry")])
        self.assertEqual(detector.list_rules(), gracetree.Listing(3, []))
        self.assertTrue(policy.wait(policy.roll_back().position))
        self.assertEqual(self.forward(traffic), ["1"] * 300)
        self.servers[0].kill()
        self.servers[0].wait()
        self.assertEqual(policy.tables(), [gracetree.Table("main", 3, 1), gracetree.Table("ddos", 3, 0)])
        self.assertTrue(policy.create_table("more"))

    def test_a_newcomers_slips_are_named_and_change_nothing(self):
        spaced = "127.0.0.1:1, " + self.addresses.split(",")[0]
        self.assertRegex(run("rules", "revision", "--server", spaced, "--credentials", "boss"), "^exit 2: .*no space")
        client = self.enterContext(gracetree.Client(spaced, "boss", timeout=60))
        self.assertRegex(client.load(["1 any\n", "2 any\r\n", "bad\n"]).reason, "^rules:3:")
        self.assertRaises(ValueError, client.apply, ["begin", "insert 1 any", "bad", "commit"])
        self.assertRaises(ValueError, client.apply, "insert 1 any")
        self.assertEqual(client.list_rules(), gracetree.Listing(0, []))

    def test_the_package_installs_and_has_the_published_api(self):
        shutil.copytree(SOURCE / "python", "package")
        subprocess.check_call([sys.executable, "-m", "pip", "install", "--quiet", "--no-index", "--no-deps",
                               "--no-build-isolation", "--target", "installed", "./package"])
        subprocess.check_call(["protoc", "-I", SOURCE / "src/remote", "--descriptor_set_out=api", "gracetree.proto"])
        self.assertEqual(Path("installed/gracetree/api.binpb").read_bytes(), Path("api").read_bytes())
        program = f"import gracetree; assert gracetree.Client({self.addresses!r}, 'boss').change('insert 1 any')"
        subprocess.check_call([sys.executable, "-c", program], env={"PYTHONPATH": "installed"})


class FlowSpec(Fleet):
    def test_routes_become_rules_that_expire_without_the_example(self):
        api = f"unix://{os.getcwd()}/bgp"
        command = (sys.executable, SOURCE / "examples/flowspec_rules.py", *self.as_client("detector"),
                   "--life", "3", "--gobgp", f"gobgp --target {api}")
        self.start("gobgpd", "--api-hosts", api, "--pprof-disable")
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]

        def gobgp(words):
            return subprocess.run(["gobgp", "--target", api, "global", *words.split()]).returncode == 0
        self.await_that(lambda: gobgp(f"as 65000 router-id 192.0.2.1 listen-port {port} listen-addresses 127.0.0.1"))
        reflectors = "match destination 10.0.0.0/24 source-port ==53 ==123 packet-length >=400&<=1500"
        for route in (f"ipv4-flowspec add {reflectors} then discard",
                      "ipv4-flowspec add match destination 10.0.0.9/32 then accept",
                      "ipv4-flowspec add match destination 10.0.1.0/24 tcp-flags =S &!A port !=80 then discard",
                      "ipv4-flowspec add match destination 10.0.2.0/24 then rate-limit 100",
                      "ipv4-flowspec add match destination 10.0.3.0/24 protocol udp tcp-flags =S then discard",
                      "ipv4-flowspec add match destination 10.0.4.0/24 protocol icmp tcp port <1024 then discard",
                      "ipv4-flowspec add match destination 10.0.5.0/24 port <5&>9 then discard",
                      "ipv6-flowspec add match destination 2001:db8::/48 fragment is-fragment then discard"):
            self.assertTrue(gobgp(f"rib -a {route}"))
        refused = subprocess.run(command, capture_output=True, text=True, timeout=200)
        self.assertRegex(refused.stderr, '(?m)^client detector may not change the table "flowspec"')
        with open("complaints", "w") as complaints:
            example = self.start(*command, "--table", "ddos", stderr=complaints)
        client = self.connect()

        def actions(*packets):
            rules = {int(rule.split()[0]): int(rule.split("action ")[1][0]) for rule in client.list_rules().rules}
            return [rules.get(number) for number in client.look_up(*packets)]
        packets = ("dst 10.0.0.1 proto udp sport 123 length 400", "dst 10.0.0.1 proto udp sport 123 length 399",
                   "dst 10.0.0.9 proto udp sport 123 length 400", "dst 10.0.1.1 sport 80 dport 22 tcp-flags syn",
                   "dst 10.0.1.1 sport 80 dport 80 tcp-flags syn", "dst 10.0.1.1 dport 22 tcp-flags syn,ack",
                   "dst 10.0.2.1", "dst 2001:db8::1 fragment later")
        self.await_that(lambda: actions(*packets) == [0, None, 1, 0, None, None, None, 0])
        self.await_that(lambda: actions("dst 10.0.4.1 proto tcp dport 22", "dst 10.0.4.1 proto icmp") == [0, None])
        self.assertRegex(Path("complaints").read_text(), "left out .*10.0.5.0/24.*: no packet meets it")
        self.assertTrue(gobgp(f"rib -a ipv4-flowspec del {reflectors}"))
        self.await_that(lambda: actions(*packets[:3]) == [None, None, 1])
        example.kill()
        self.await_that(lambda: not client.list_rules().rules)


unittest.main()
