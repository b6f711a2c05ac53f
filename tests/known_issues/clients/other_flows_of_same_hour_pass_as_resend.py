"""Other flows under a used id get 200 and are not stored, if they fall into the same cells as the first batch's.

Promises: C7 (an id takes one content for ever; other content gets 409), C1.
Trigger: a small collector restarts, has lost its count, and sends seq 0 again. Its hosts call the same services as half an hour
before. The manual says that 409 tells it so. It gets 200, and the new flows are lost.
Cause: the digest (Entries::digest, in make_batch of src/intake/batch.cc) is taken after times are rounded down to their bin. It
is also linear, and the number of entries is not compared, so three rows pass for the first batch's two.
Control: the new flows are an hour later.
"""

from kit import CONTROL, START, Bug, Setup, call, run


def play(scene):
    scene.start()
    later = START + (3600 if CONTROL else 1800)
    first = f"src,dst,port,ts,count\n10.0.0.1,192.0.2.1,443,{START},2\n10.0.0.2,192.0.2.1,53,{START + 1},1\n"
    second = f"src,dst,port,ts\n10.0.0.2,192.0.2.1,53,{later}\n10.0.0.1,192.0.2.1,443,{later + 5}\n10.0.0.1,192.0.2.1,443,{later + 9}\n"
    if call(scene.port, "PUT", "/v1/batches/probe/0", first)[0] != 200:
        raise Setup("the first batch was refused")
    status, body = call(scene.port, "PUT", "/v1/batches/probe/0", second)
    if status != 409:
        raise Bug(
            f"expected 409 for 3 other flows; got {status} {body.decode().strip()}, and {sum(scene.cells().values())} flows of 6 are stored"
        )
    return "other flows get 409"


run(play)
