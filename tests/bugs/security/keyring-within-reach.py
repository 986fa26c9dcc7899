#!/usr/bin/env python3
# Bug X641.
"""A job neither reads nor plants keys in the kernel's keyrings, where Kerberos may keep its user's tickets."""
import sys; sys.dont_write_bytecode = True
import ctypes
from lab import *

ADD_KEY, KEYCTL, JOIN, READ, SESSION = 248, 250, 1, 11, -3
STEAL = f"""import ctypes, sys
call, text = ctypes.CDLL(None).syscall, ctypes.create_string_buffer(64)
call({KEYCTL}, {READ}, int(sys.argv[1]), text, 64)
print("tried", text.value, "planted" * (call({ADD_KEY}, b"user", b"other", b"x", 1, {SESSION}) > 0))
"""


def test(lab):
    need(Path("/usr/bin/python3").exists(), "it needs /usr/bin/python3")
    # A new, nameless keyring, which only this script and its children have.
    call = ctypes.CDLL(None).syscall
    skip_unless(call(KEYCTL, JOIN, None) > 0, "it needs keyrings")
    key = call(ADD_KEY, b"user", b"ticket", lab.canary.encode(), len(lab.canary), SESSION)
    steal = f"python3 {lab.file('home/run/steal.py', STEAL)} {key}"
    control = subprocess.run([*as_user(lab.uid), "sh", "-c", steal], env=lab.env, capture_output=True, text=True).stdout
    skip_unless(lab.canary in control and "planted" in control, "it needs room for keys")
    text = lab.run("run", "-n", 1, lab.probe, "system", steal, "child", steal)
    need(text.count("tried b'") == 2, "the job did not try: " + text[-300:])
    return ["the job read a key"] * (lab.canary in text) + ["it planted one"] * ("planted" in text)


main(test, "the keyrings are closed to jobs")
