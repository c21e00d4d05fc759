#!/usr/bin/env python3
"""Writes release-COMMIT.zip, the data that a released binary stores. released_data_test.go describes the content.

Usage: write_release.py COMMIT PATH_TO_ITS_BINARY
"""
import glob, os, shutil, socket, struct, subprocess, sys, tempfile, time, urllib.error, urllib.request, zipfile, zlib

COMMIT, BINARY = sys.argv[1], os.path.abspath(sys.argv[2])
OUTPUT_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), f"release-{COMMIT}.zip")
HAS_ARCHIVE = COMMIT not in ("680bb75", "af5d448")
HAS_RESERVATIONS = HAS_ARCHIVE and COMMIT != "ae93e62"
SERVERS = [f"{role}-{index}" for role in ("storage", "relay") for index in range(6)]
SCENARIO = """version = 1
description = "An incorrect encoding between two honest blocks"
require = ["P3"]
network = { storage = 6, relays = 6, light = 4, block_size = "4KiB", interval = "2s", retention = "365d" }
block = [{ behavior = "honest" }, { behavior = "bad-encoding" }, { behavior = "honest" }]
"""
processes, urls, port_holders = {}, {}, []


def format_block(height):
    if HAS_RESERVATIONS and height in (3, 7):  # The smallest length whose geometry depends on the header's version.
        return f"large block {height}".encode().ljust((12 << 20) + 1, b"\0")
    return f"released block {height}\n".encode() * 500


def allocate_address():
    port_holders.append(socket.create_server(("127.0.0.1", 0)))
    return f"127.0.0.1:{port_holders[-1].getsockname()[1]}"


def run_command(*arguments):
    subprocess.run([BINARY, *arguments], check=True, stdout=subprocess.DEVNULL)


def send_request(name, path, body=None, key=None):
    request = urllib.request.Request(urls[name] + path, body, {"Idempotency-Key": key} if key else {})
    try:
        with urllib.request.urlopen(request, timeout=60) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except OSError:
        return 0, b""


def require_reply(expected_status, *arguments):
    status, body = send_request(*arguments)
    assert status == expected_status, (arguments[:2], status, body)
    return body


def wait_until(is_done):
    deadline = time.monotonic() + 90
    while not is_done():
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.1)


def start_nodes(names, *flags):
    for name in names:
        role = name.split("-")[0]
        arguments = [BINARY, role, "--network", "network.toml", "--http", urls[name].removeprefix("http://"), "--log-level", "error", *flags]
        arguments += [] if role == "gateway" else ["--data-dir", name]
        arguments += [] if role in ("gateway", "light") else ["--key", f"keys/{name}"]
        processes[name] = subprocess.Popen(arguments)
    for name in names:
        wait_until(lambda: send_request(name, "/readyz")[0] == 200)


def stop_nodes(names, stop=subprocess.Popen.kill):
    for name in names:
        stop(processes[name])
        processes.pop(name).wait()


def write_file(path, content):
    with open(path, "wb") as output:
        output.write(content)


def add_failed_delivery(path):
    """Converts an unsent receipt to version 2, which a producer writes only if servers fail between two of its requests."""
    with open(path, "rb") as receipt:
        content = b"\2" + receipt.read()[1:-4] + struct.pack(">IQ", 1, int(time.time() * 1000))
    write_file(path, content + struct.pack(">I", zlib.crc32(content)))


def write_producer_state():
    # Blocks 5 and 6 are certified after their submitter has received a 503.
    stop_nodes(SERVERS[:3])
    for height in (5, 6):
        require_reply(503, "producer", "/v1/blocks", format_block(height), f"key-{height}")
    start_nodes(SERVERS[:3])
    wait_until(lambda: not glob.glob("producer/pending-v1/*.block"))
    wait_until(lambda: len(glob.glob("archive/*/0*/*")) == 6)
    stop_nodes(["gateway"], subprocess.Popen.terminate)
    stop_nodes(["producer"])
    (path,) = glob.glob(f"producer/receipts-v1/{6:020}-*")
    add_failed_delivery(path)
    start_nodes(["producer"], "--certify-timeout", "3s")
    assert os.path.exists(path), "the released producer refused the receipt of version 2"
    stop_nodes(SERVERS)
    for key in ("key-7", "joined-key-7"):
        require_reply(503, "producer", "/v1/blocks", format_block(7), key)
    assert glob.glob("producer/pending-v1/*.keys")


def write_network():
    os.makedirs("keys")
    for name in ["producer", *SERVERS]:
        role = name.split("-")[0]
        flags = ["--light-url", "ws://" + allocate_address()] if role == "relay" else []
        run_command("keygen", "--role", role, "--address", allocate_address(), "--output", f"keys/{name}", *flags)
    run_command("network", "create", "--name", "released", "--retention", "36500d", *sorted(glob.glob("keys/*.pub")))
    urls.update({name: "http://" + allocate_address() for name in ["producer", "gateway", "light", *SERVERS]})
    for holder in port_holders:
        holder.close()
    start_nodes(SERVERS)
    start_nodes(["producer"], "--certify-timeout", "3s")
    start_nodes(["gateway"], *(["--archive", "archive"] if HAS_ARCHIVE else []))
    start_nodes(["light"], "--retention", "876000h")
    for height in (1, 2, 3):
        commitment = require_reply(200, "producer", "/put", format_block(height))
        write_file(f"commitment-{height}", commitment)
        for name in ("producer", "gateway"):
            assert require_reply(200, name, "/get/0x" + commitment.hex()) == format_block(height)
    require_reply(200, "producer", "/v1/blocks", format_block(4), "key-4")
    for height in (1, 2, 3, 4):
        wait_until(lambda: b'"available"' in send_request("light", f"/v1/verdicts/{height}")[1])
    stop_nodes(["light"], subprocess.Popen.terminate)
    if HAS_ARCHIVE:
        run_command("get", "--network", "network.toml", "--height", "3", "--offset", "6", "--length", "5", "--proof", "range-proof")
        wait_until(lambda: len(glob.glob("archive/*/0*/*")) == 4)
    if HAS_RESERVATIONS:
        write_producer_state()


with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    write_file("scenario.toml", SCENARIO.encode())
    run_command("devnet", "--scenario", "scenario.toml", "--data-dir", "devnet")
    shutil.rmtree("devnet/logs")
    os.remove("devnet/nodes.json")
    try:
        write_network()
    finally:
        stop_nodes(list(processes))
    with zipfile.ZipFile(OUTPUT_PATH, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as output:
        for path in sorted(glob.glob("**", recursive=True)):
            output.write(path)
