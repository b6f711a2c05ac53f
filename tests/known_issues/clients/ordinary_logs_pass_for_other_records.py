"""Flow logs are left out whole, with exit 0, because the file's name or one column now passes for Zeek's, Suricata's or AWS's.

Promise: I1, I5. A regression: 0.4.0 sends every row.
Trigger: a plain CSV named open_connections.csv; Zeek's conn as JSON, cut down by jq to ts, uid and id.*; a firewall's CSV with
event_type and in_iface; a two-way CSV of NFS calls with src_addr and instance_id.
Cause: repeats_connections (src/tools/ingest/flow.cc) matches any name that holds "open_conn"; is_bare_zeek_record
(json_format.cc); the new two-column marks in exporters.cc.
Control: another name, a proto member, and other names for the two columns.
"""

from kit import CONTROL, HEADER, START, Bug, run


def play(scene):
    scene.start()
    logs = scene.dir / "logs"
    logs.mkdir()
    lines = lambda src, form: "".join(form % (START + i, src, f"172.16.0.{i}") + "\n" for i in range(100))
    x, proto = ("x", ',"proto":"tcp"') if CONTROL else ("", "")
    files = {
        f"open{x}_connections.csv": (HEADER, "%d,%s,%s,443"),
        "conn.json": (
            "",
            '{"ts":%d,"uid":"C1","id.orig_h":"%s","id.orig_p":50000,"id.resp_h":"%s","id.resp_p":443' + proto + "}",
        ),
        "firewall.csv": (f"ts,src,dst,port,event_type,in_iface{x}\n", "%d,%s,%s,443,allow,eth0"),
        "nfs.csv": (
            f"timestamp,src_addr,dst_addr,src_port,dst_port,protocol,instance_id{x}\n",
            "%d,%s,%s,900,2049,tcp,i-1",
        ),
        "plain.csv": (HEADER, "%d,%s,%s,443"),
    }
    for i, (name, (header, form)) in enumerate(files.items(), 1):
        (logs / name).write_text(header + lines(f"10.0.0.{i}", form))
    done = scene.ingest(logs)
    sources = [cell[0] for cell in scene.cells()]
    if lost := [name for i, name in enumerate(files, 1) if sources.count(f"10.0.0.{i}") != 100]:
        raise Bug(f"the rows of {lost} are not stored. Exit {done.returncode}: {done.said()}")
    return "all 500 rows are stored"


run(play)
